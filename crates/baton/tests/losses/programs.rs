//! Real programs that meet a fault on node 0, or run out of room. What they were told is compared with what node 1 then finds.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    thread,
};

use crate::{
    common::{Cluster, small::Small},
    faults::Fault,
};

/// The job exits without calling `close`, as most programs do with their standard output.
const SHELL: &str = r#"
    head -c 2000000 /dev/urandom > expected
    job='import os, sys
assert sys.stdout.buffer.write(open("expected", "rb").read()) == 2000000; sys.stdout.flush()
os.write(8, b"fault\n"); os.read(9, 1); os._exit(0)'
    if python3 -c "$job" > mnt/0/work/frame && sync mnt/0/work/frame; then
        cmp expected mnt/1/work/frame
    fi"#;

/// The fault comes in the middle of a transaction that has outgrown SQLite's cache.
const SQLITE: &str = r#"
    python3 - > confirmed <<'END' || true
import os, sqlite3
db = sqlite3.connect("mnt/0/work/db")
db.executescript("pragma cache_size = 10; create table frames (n, pixels); create index by_n on frames (n)")
for n in range(1, 1 + int(os.environ.get("TRANSACTIONS", 20))):
    with db:
        db.executemany("insert into frames values (?, randomblob(5000))", [[n]] * 50)
        if n == 10:
            os.write(8, b"fault\n"); os.read(9, 1)
    print(n, flush=True)
END
    last=$(tail -1 confirmed)
    found=$(sqlite3 -cmd '.timeout 30000' mnt/1/work/db \
        "pragma integrity_check; select count(*) filter (where n <= $last), count(*) % 50 from frames")
    diff <(echo "$found") <(echo ok; echo "$((last * 50))|0")"#;

/// A backend writes a table and exits, and the checkpointer syncs it through a descriptor of its own. If that
/// fails, PostgreSQL restarts and replays its log, which is on the local disk.
const POSTGRESQL: &str = concat!(
    "cp -r '",
    env!("CARGO_MANIFEST_DIR"),
    r#"/../../target/postgresql/usr' usr
    chmod -R a+rX usr
    bin=$(echo "$PWD"/usr/lib/postgresql/*/bin)
    pg() { setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups "$bin/$1" "${@:2}"; }
    sql() { pg psql -h "$PWD/pg" -d postgres -qAtX -v ON_ERROR_STOP=1 "$@"; }
    install -d -o nobody -m 700 pg mnt/0/work/tables
    pg initdb --no-sync --no-locale -D pg/data
    trap 'pg pg_ctl -D pg/data -m immediate stop; tail -20 pg/log; rm -r usr pg' EXIT
    pg pg_ctl -D pg/data -l pg/log -w -o "-k $PWD/pg -c listen_addresses= -c jit=off" start
    sql -c "create tablespace farm location '$PWD/mnt/0/work/tables'" \
        -c 'create table frames (n int) tablespace farm' -c checkpoint
    committed=$(sql -c "copy frames from program 'seq 1000000'" -c '\echo 1000000' \
        -c '\! echo fault >&8; read _ <&9') || true
    rm -f data/*/filler
    for _ in {1..60}; do sql -c checkpoint && break; sleep 1; done
    diff <(sql -c 'select count(*) from frames') <(echo "${committed:-0}")"#
);

/// Runs a script that works in `mnt/0/work`, and fails if a program has been told a lie. When it writes a
/// line to descriptor 8, `fault` is called, and descriptor 9 then gives a line. True if it got that far.
pub fn run(farm: &Cluster, script: &str, fault: impl FnOnce()) -> bool {
    fs::create_dir_all(farm.mount(0).join("work")).unwrap();
    farm.sh("mkfifo asked answered");
    let [asked, mut answered] = ["asked", "answered"]
        .map(|name| File::options().read(true).write(true).open(farm.dir().join(name)).unwrap());
    let script = format!("exec 8> asked 9< answered; trap 'echo ended >&8' EXIT; ({script}\n)");
    thread::scope(|scope| {
        scope.spawn(|| farm.sh(&script));
        let is_asked = BufReader::new(&asked).lines().next().unwrap().unwrap() == "fault";
        if is_asked {
            fault();
            writeln!(answered).unwrap();
        }
        is_asked
    })
}

fn meets(script: &str, fault: Fault) {
    let farm = fault.farm();
    assert!(run(&farm, script, || fault.strike(&farm)), "the program failed before the fault");
}

fn outgrows(cluster: &Cluster, script: &str) {
    run(cluster, &format!("export TRANSACTIONS=400; {script}"), || ());
}

macro_rules! through_each_fault {
    ($($program:ident: $script:expr, $room_mib:expr);*) => {$(
        mod $program {
            use super::*;

            #[test]
            fn is_told_the_truth_after_a_long_pause() {
                meets($script, Fault::Pause);
            }

            #[test]
            fn is_told_the_truth_after_a_crash() {
                meets($script, Fault::Crash);
            }

            #[test]
            fn is_told_the_truth_after_the_death_of_its_mount() {
                meets($script, Fault::Death);
            }

            #[test]
            fn is_told_the_truth_at_a_quota() {
                let cluster = Cluster::up();
                cluster.sh(&format!("mkdir mnt/0/work; baton quota set /work --bytes {}M", $room_mib));
                outgrows(&cluster, $script);
            }

            #[test]
            fn is_told_the_truth_in_a_full_cluster() {
                outgrows(&Small::with_room($room_mib / 2), $script);
            }
        }
    )*};
}

// Each is given fewer MiB than it needs.
through_each_fault!(shell: SHELL, 1; sqlite: SQLITE, 24; postgresql: POSTGRESQL, 30);
