//! Restarts that go wrong.

use std::{
    fs,
    io::{Read, Write},
    os::unix::fs::FileExt,
    process::{Command, Stdio},
    thread,
};

use crate::{
    LEASE, SOON,
    common::within,
    farm::Farm,
    frame::{Frame, lock, open},
};

/// Makes a program that is `baton` but for what the line does first.
pub fn fake_release(farm: &Farm, name: &str, line: &str) -> String {
    let script = format!("#!/bin/bash\n{line}\nexec {} \"$@\"\n", crate::common::BATON);
    fs::write(farm.dir().join("script"), script).unwrap();
    // A child writes it, since a file that any process has open for writing cannot be run.
    farm.run(&format!("install script {name}"));
    farm.dir().join(name).display().to_string()
}

fn failed_reload(farm: &Farm, binary: &str) -> String {
    farm.run(&format!("! baton dev reload . 0 --binary {binary} 2>&1"))
}

#[test]
fn a_release_or_settings_that_would_not_do_are_refused_beforehand() {
    let farm = Farm::up();
    let mut frame = Frame::begin(&farm, 0);
    let refusal = |binary: &str| failed_reload(&farm, binary);
    assert!(refusal("/no/such/baton").contains("cannot find"));
    assert!(refusal("/bin/true").contains("cannot take over"));
    for fact in ["wire version", "disk format", "handover format"] {
        let line = format!(r#"set -- "${{@/'{fact}":"'/'{fact}":"9'}}""#);
        let complaint = refusal(&fake_release(&farm, "other", &line));
        assert!(complaint.contains(&format!("the {fact} would change from 9")), "{complaint}");
    }
    farm.run(
        "sed -i 's/^listen/lisen/' conf/0/node.toml; kill -HUP $(cat pid/node-0.pid)
        until grep -q 'unknown field `lisen`' log/0.log; do sleep 0.05; done",
    );
    frame.go_on();
    frame.finish();
}

#[test]
fn a_refusal_names_the_wire_version_although_the_handover_format_differs_too() {
    let farm = Farm::up();
    let lines = ["wire version", "handover format"]
        .map(|fact| format!(r#"set -- "${{@/'{fact}":"'/'{fact}":"9'}}""#));
    let complaint = failed_reload(&farm, &fake_release(&farm, "other", &lines.join("; ")));
    for words in ["the wire version would", "the handover format would", "all nodes at once"] {
        assert!(complaint.contains(words), "{complaint}");
    }
}

#[test]
fn the_old_binary_stands_in_for_one_that_dies_after_all() {
    let farm = Farm::up();
    let mut frame = Frame::begin(&farm, 0);
    // It passes its trial, then spoils the settings and crashes.
    let line = r#"[[ $* = *could-succeed* ]] || { sed -i.good 1iTYPO "$3"; kill -KILL $$; }"#;
    let broken = fake_release(&farm, "broken", line);
    let complaint = failed_reload(&farm, &broken);
    assert!(complaint.contains("standing in"), "{complaint}");
    frame.go_on();

    farm.run(
        "mv conf/0/node.toml.good conf/0/node.toml; baton dev restart . 0
        until [ $(grep -c 'took over' log/0.log) = 2 ]; do sleep 0.05; done",
    );
    frame.go_on();
    frame.finish();
}

#[test]
fn a_stand_in_stops_with_its_unit_and_not_after_a_failure() {
    let farm = Farm::up();
    farm.run(
        r#"mkdir bin; printf '#!/bin/sh\ncat %s/"$4"; echo >>%s/"$4".asked' $PWD $PWD >script
        install script bin/systemctl
        printf 'ActiveState=inactive\nJob=7\n' >unit0; printf 'ActiveState=failed\nJob=\n' >unit1"#,
    );
    for node in [1, 0] {
        farm.end(node, "USR2");
        farm.run(&format!("PATH=$PWD/bin:$PATH BATON_UNIT=unit{node} baton dev restart . {node}"));
        farm.end(node, "USR2");
        within(3 * SOON, || farm.run("ls").find(&format!("unit{node}.asked")));
    }
    farm.run(
        r"sleep 2; mkdir mnt/0/during-a-restart
        printf 'ActiveState=inactive\nJob=\n' | tee unit0 unit1",
    );
    within(3 * SOON, || farm.run("grep -c \" $PWD/mnt/0 \" /proc/mounts || true").find('0'));
    farm.run("sleep 2; mkdir mnt/1/after-reset-failed; baton dev restart . 1");
}

/// Nothing then stands in, until the result is called. They would wake from a mere stop.
fn hold_supervisors(farm: &Farm, nodes: &str) -> impl FnOnce() + use<> {
    let keepers = farm.run(&format!("cat pid/supervisor-{nodes}.pid"));
    let debug = move |request| {
        for keeper in keepers.lines().map(|pid| pid.parse::<libc::pid_t>().unwrap()) {
            // SAFETY: these requests touch no memory. A detach needs the stop to have been reached.
            within(SOON, || (unsafe { libc::ptrace(request, keeper, 0, 0) } == 0).then_some(()));
        }
    };
    [libc::PTRACE_SEIZE, libc::PTRACE_INTERRUPT].into_iter().for_each(&debug);
    move || debug(libc::PTRACE_DETACH)
}

#[test]
fn a_lease_that_runs_out_during_a_restart_fails_writers_only_if_a_lock_was_lost() {
    let farm = Farm::up();
    let path = |node, name| farm.mount(node).join(name);
    let (mut locked, mut guarded) = (open(&path(0, "locked")), open(&path(0, "guarded")));
    let mut plain = open(&path(2, "plain"));
    lock(&locked, libc::F_OFD_SETLK).unwrap();
    plain.write_all(b"before").unwrap();

    let release = hold_supervisors(&farm, "[02]");
    [2, 0].into_iter().for_each(|node| farm.end(node, "USR2"));
    let rival = open(&path(1, "locked"));
    within(LEASE + SOON, || lock(&rival, libc::F_OFD_SETLK).ok());
    farm.run("baton evict 2");
    thread::scope(|scope| {
        scope.spawn(|| plain.write_all(b" and after").and_then(|()| plain.sync_all()).unwrap());
        release();
        farm.run("baton dev restart . 0 2");
    });
    assert_eq!(fs::read(path(1, "plain")).unwrap(), b"before and after");
    for file in [&mut locked, &mut guarded] {
        assert_eq!(file.write_all(b"late").unwrap_err().raw_os_error(), Some(libc::EIO));
    }
}

/// It stores until its input ends. A thread of ours would hold up our other mappings while its fault waited.
const PAINTER: &str = "
import mmap, os, random, select, sys
fd = os.open(sys.argv[1], os.O_RDWR)
canvas = mmap.mmap(fd, 0)
canvas[0] = 1
os.write(1, b'!')
while not select.select([0], [], [], 0)[0]:
    canvas[random.randrange(64) * 4096] = random.randrange(256)
os.fsync(fd)
";

#[test]
fn stores_outlast_a_lease_that_runs_out_during_a_restart() {
    let farm = Farm::up();
    let [here, there] = [0, 1].map(|node| farm.mount(node).join("canvas"));
    fs::write(&there, vec![0; 64 * 4096]).unwrap();
    let mut painter = Command::new("python3");
    painter.args(["-c", PAINTER]).arg(here).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut painter = painter.spawn().unwrap();
    painter.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let release = hold_supervisors(&farm, "0");
    farm.end(0, "USR2");
    drop(painter.stdin.take());
    farm.run("baton evict 0 -c conf/1");
    open(&there).write_all_at(b"!", 1).unwrap();
    release();
    farm.run("baton dev restart . 0");
    assert!(painter.wait().unwrap().success());
}

/// It counts up in each of many pages by turns, and then in a file on the local disk.
const COUNTER: &str = "
import itertools, mmap, os, sys
canvas, copy = [memoryview(mmap.mmap(os.open(it, os.O_RDWR), 0)).cast('Q') for it in sys.argv[1:]]
for count in itertools.count(1):
    place = count * 389 % 1024 * 512
    canvas[place] = count
    copy[place] = count
    count == 1024 and os.write(1, b'!')
";

#[test]
fn a_syncfs_between_two_daemons_misses_no_store() {
    let farm = Farm::up();
    let [here, there] = [0, 1].map(|node| farm.mount(node).join("canvas"));
    let copy = farm.dir().join("copy");
    [&there, &copy].into_iter().for_each(|it| fs::write(it, vec![0; 1024 * 4096]).unwrap());
    let counts = |path| {
        let pages = fs::read(path).unwrap();
        Vec::from_iter(pages.chunks(4096).map(|it| u64::from_ne_bytes(*it.first_chunk().unwrap())))
    };
    let root = fs::File::open(farm.mount(0)).unwrap();
    let mut counter = Command::new("python3");
    counter.args(["-c", COUNTER]).args([&here, &copy]).stdout(Stdio::piped());
    let mut counter = counter.spawn().unwrap();
    counter.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let release = hold_supervisors(&farm, "0");
    farm.end(0, "USR2");
    let stored = counts(&copy);
    rustix::fs::syncfs(&root).unwrap();
    farm.run("baton evict 0 -c conf/1");
    let saved = counts(&there);
    counter.kill().unwrap();
    release();
    farm.run("baton dev restart . 0");
    counter.wait().unwrap();
    assert_eq!(stored.iter().zip(saved).filter(|(stored, saved)| *stored > saved).count(), 0);
}
