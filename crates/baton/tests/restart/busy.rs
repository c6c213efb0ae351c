//! A node winds down although its programs never rest, and other nodes keep changing their files.

use crate::common::Cluster;

/// Node 1's programs end at their first error. Each logger then leaves a count of the bytes that were accepted.
const LOAD: &str = r#"
python3 - <<'END' &
import os, threading, time
def repeat(step, finish=lambda: None):
    def run():
        try:
            while os.path.exists("wanted"): step(); time.sleep(0.02)
        except OSError: pass
        finish()
    threading.Thread(target=run).start()
def save(path):
    with open(path, "wb") as scene: scene.write(b"x" * 9000)
def log(n):
    fd, accepted = os.open(f"mnt/1/log{n}", os.O_WRONLY | os.O_CREAT), []
    repeat(lambda: accepted.append(os.write(fd, b"frame done\n")), lambda: print(sum(accepted), file=open(f"accepted{n}", "w", 1)))
open("wanted", "w").close()
for n in range(24): save(f"mnt/0/scene{n}")
for n in range(24):
    repeat(lambda fd=os.open(f"mnt/1/scene{n}", os.O_RDONLY): os.pread(fd, 65536, 0))
    for node in (1, 2 + n % 3): repeat(lambda path=f"mnt/{node}/scene{n}": save(path))
for n in range(6): log(n)
time.sleep(3); open("busy", "w").close()
END
load=$!; trap 'rm -f wanted' EXIT
until [ -e busy ]; do kill -0 $load; sleep 0.1; done
logs_are_whole() {
    rm wanted; wait $load
    for n in {0..5}; do [ $(stat -c %s mnt/2/log$n) -ge $(<accepted$n) ]; done
}
"#;

fn under_load(script: &str) -> Cluster {
    let cluster = Cluster::up_with(&["--round-trip-ms", "40"]);
    cluster.sh(&format!("{LOAD}{script}; logs_are_whole"));
    cluster
}

#[test]
fn a_busy_node_is_reloaded() {
    under_load("baton dev reload . 1");
}

#[test]
fn a_busy_nodes_stop_saves_every_write_that_has_returned() {
    let cluster = under_load(
        "pid=$(<pid/node-1.pid); kill $pid
        while grep -qs 'State:.[^Z]' /proc/$pid/task/*/status; do sleep 0.1; done",
    );
    assert_eq!(cluster.times_logged("may be lost"), 0);
}

/// Each program checks that its own word of every page is as it left it. Node 2's has some of node 1's pages too.
const PAINTERS: &str = r#"
truncate -s 16M mnt/0/canvas
paint() { python3 - $@ <<'END'
import mmap, os, random, sys
node, word, pages = map(int, sys.argv[1:])
fd = os.open(f"mnt/{node}/canvas", os.O_RDWR)
canvas, counts = memoryview(mmap.mmap(fd, 0)).cast("Q"), [0] * pages
open(f"painting{word}", "w").close()
while os.path.exists("wanted"):
    page = random.randrange(pages)
    assert canvas[page * 512 + word] == counts[page]
    canvas[page * 512 + word] = counts[page] = counts[page] + 1
os.fsync(fd)
assert list(memoryview(open("mnt/0/canvas", "rb").read()).cast("Q")[word::512][:pages]) == counts
END
}
touch wanted; trap 'rm -f wanted' EXIT
paint 1 0 4096 & painters=$!
paint 1 1 4096 & painters+=" $!"
until [ -e painting0 -a -e painting1 ]; do kill -0 $painters; sleep 0.1; done
baton dev reload . 1
paint 2 2 8 & painters+=" $!"
until [ -e painting2 ]; do kill -0 $painters; sleep 0.1; done
baton dev reload . 1; baton dev reload . 2
rm wanted
for painter in $painters; do wait $painter; done
"#;

#[test]
fn nodes_are_reloaded_while_programs_keep_storing_into_one_file() {
    Cluster::up().sh(PAINTERS);
}
