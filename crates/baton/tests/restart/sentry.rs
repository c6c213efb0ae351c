//! What programs see when neither the daemon nor its supervisor can run.

use crate::farm::Farm;

/// Maps a file on node 0, runs its first argument, has node 1 change the file, and runs the second.
/// With a third, the new bytes must then come.
const READER: &str = r#"
echo old >mnt/1/file
cat >reader <<'END'
import mmap, os, sys, threading, time
fd = os.open("mnt/0/file", os.O_RDONLY)
pages, sink, seen = mmap.mmap(fd, 0, prot=mmap.PROT_READ), os.memfd_create("sink"), []
def run(command):
    # A child would close its copy of the descriptor, which can wait for the daemon.
    print(command, flush=True)
    assert input() == "done"
def load():
    os.pwrite(sink, pages, 0)
    return os.pread(sink, 3, 0)
def look(call):
    try:
        seen.append(call())
    except OSError:
        pass
assert load() == b"old"
run(sys.argv[1] + "; echo newer 1<>mnt/1/file")
send = lambda: os.sendfile(os.memfd_create("sink"), fd, 4, 2)
lookers = [threading.Thread(target=look, args=[it]) for it in [load, send]]
[it.start() for it in lookers]
time.sleep(0.5)
run(sys.argv[2])
[it.join() for it in lookers]
assert set(seen) <= {b"new", 2} and (len(seen) == 2 or not sys.argv[3:]), seen
END
read_across() {
    mkfifo done
    python3 reader "$@" <done | while read -r command; do eval "$command" >&2; echo done; done >done
}
"#;

/// Runs node 0 as systemd would, in a control group below the test's own.
const SERVICE: &str = r#"
own=$(findmnt -nft cgroup2 -o TARGET)$(sed -n 's/^0:://p' /proc/self/cgroup) &&
    slice=$(mktemp -d $own/baton-test-XXXXXX) || { echo "NOT TESTED: no control group" >&2; exit; }
unit=$slice/baton.service
mkdir $unit
trap 'echo 0 >$unit/cgroup.freeze; baton dev kill . 0
    for try in {1..100}; do find $slice -depth -type d -delete && break; sleep 0.1; done' EXIT
(echo 0 >$unit/cgroup.procs; BATON_UNIT=baton.service baton dev restart . 0)
for try in {1..100}; do grep -qs . $slice/*sentry/cgroup.procs && break; sleep 0.1; done
"#;

#[test]
fn nothing_is_old_while_the_service_is_frozen() {
    let check = "read_across 'echo 1 >$unit/cgroup.freeze' 'echo 0 >$unit/cgroup.freeze' new";
    Farm::up().run(&[SERVICE, READER, check].concat());
}

#[test]
fn nothing_is_old_after_the_whole_service_has_been_killed() {
    let check = "read_across 'echo 1 >$unit/cgroup.kill' true";
    Farm::up().run(&[SERVICE, READER, check].concat());
}

#[test]
fn nothing_is_old_while_a_stopped_daemon_has_no_supervisor() {
    let check = "read_across 'baton dev pause . 0; kill -9 $(<pid/supervisor-0.pid)' \
        'baton dev resume . 0' new";
    Farm::up().run(&[READER, check].concat());
}

/// An open bug: nothing runs that could drop the page.
#[test]
fn nothing_is_old_after_the_sentry_has_been_killed_too() {
    let check = "read_across 'baton dev pause . 0; kill -9 $(<pid/supervisor-0.mount-sentry); \
        baton dev kill . 0' true";
    Farm::up().run(&[READER, check].concat());
}

#[test]
fn a_reload_leaves_no_sentry_behind() {
    Farm::up().run(
        "old=$(<pid/supervisor-0.mount-sentry)
        baton dev reload . 0
        for try in {1..300}; do [ -e /proc/$old ] || exit 0; sleep 0.1; done
        false",
    );
}
