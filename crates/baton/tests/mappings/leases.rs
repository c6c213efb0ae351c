//! Read leases (`F_SETLEASE`) on files that other nodes change.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
};

use rustix::fs::{FallocateFlags, fallocate, inotify};

use crate::{
    Mapping,
    common::{Cluster, is_linux_before},
    crash,
    lapses::{NODE, look_after},
    sent, truncate, updater, writer,
};

/// Makes a file, and gives its paths on the holder's node and on another.
fn make(cluster: &Cluster, name: &str) -> [PathBuf; 2] {
    let paths = [NODE, 0].map(|node| cluster.mount(node).join(name));
    fs::write(&paths[1], [0; 8]).unwrap();
    paths
}

fn control(file: &File, command: i32, with: i32) -> i32 {
    // SAFETY: these commands take only numbers.
    let answer = unsafe { libc::fcntl(file.as_raw_fd(), command, with) };
    assert!(answer >= 0, "{}", std::io::Error::last_os_error());
    answer
}

fn take_lease(file: &File) {
    const SET_SIGNAL: i32 = 10;
    // The signal for a broken lease would end the tests. This one is ignored.
    control(file, SET_SIGNAL, libc::SIGURG);
    control(file, libc::F_SETLEASE, libc::F_RDLCK);
}

fn leased(path: &Path) -> File {
    let file = File::open(path).unwrap();
    take_lease(&file);
    file
}

fn has_lease(file: &File) -> bool {
    control(file, libc::F_GETLEASE, 0) == libc::F_RDLCK
}

/// A read waits until its node has caught up with the file.
fn has_lease_after_a_read(file: &File) -> bool {
    sent(file, 0, 1).unwrap();
    has_lease(file)
}

#[test]
fn each_kind_of_change_on_another_node_breaks_a_read_lease_before_it_returns() {
    let cluster = Cluster::up();
    let changes: [fn(&Path); 4] = [
        |path| writer(path).write_all_at(b"new", 0).unwrap(),
        |path| File::options().append(true).open(path).unwrap().write_all(b"new").unwrap(),
        |path| truncate(path, 1).unwrap(),
        |path| {
            let file = writer(path);
            fs::remove_file(path).unwrap();
            file.write_all_at(b"new", 0).unwrap();
        },
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let [here, there] = make(&cluster, &number.to_string());
        cluster.sh(&format!("chown 1234 mnt/0/{number}; chmod 440 mnt/0/{number}"));
        let file = leased(&here);
        // The holder never gives the lease up, and the change succeeds all the same.
        change(&there);
        assert!(!has_lease(&file), "change {number}");
    }
}

#[test]
fn each_kind_of_change_on_another_node_breaks_a_read_lease_before_its_syncfs_returns() {
    let cluster = Cluster::up();
    let write = |mut file: File, len| file.write_all(&vec![1; len]).map(|()| file).unwrap();
    type Change<'a> = &'a dyn Fn(&Path) -> File;
    let changes: [(&str, Change); 5] = [
        ("buffered", &|path| write(writer(path), 100_000)),
        ("patched", &|path| write(writer(path), 1)),
        ("appended", &|path| write(File::options().append(true).open(path).unwrap(), 1)),
        ("emptied", &|path| File::create(path).unwrap()),
        ("lengthened", &|path| {
            let file = writer(path);
            fallocate(&file, FallocateFlags::empty(), 0, 100).map(|()| file).unwrap()
        }),
    ];
    let outlasting = changes.into_iter().filter_map(|(name, change)| {
        let [here, there] = make(&cluster, name);
        let file = leased(&here);
        let still_open = change(&there);
        rustix::fs::syncfs(&still_open).unwrap();
        has_lease(&file).then_some(name)
    });
    assert_eq!(Vec::from_iter(outlasting), [""; 0]);
}

#[test]
fn a_munmap_that_follows_the_close_breaks_a_read_lease_on_another_node_before_it_returns() {
    let cluster = Cluster::up();
    for round in 0..10 {
        let [here, there] = make(&cluster, &round.to_string());
        let mapping = Mapping::to_write(&updater(&there), 8);
        let file = leased(&here);
        mapping.store(0, 1);
        drop(mapping);
        assert!(!has_lease(&file), "round {round}");
    }
}

#[test]
fn the_holder_of_a_read_lease_is_signalled_for_another_nodes_change() {
    let cluster = Cluster::up();
    let [here, there] = make(&cluster, "file");
    let script = "
import fcntl, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
file = open(sys.argv[1])
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
print(flush=True)
sys.stdin.read()
assert signal.SIGIO in signal.sigpending()";
    let mut holder = Command::new("python3");
    holder.args(["-c", script]).arg(here).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut holder = holder.spawn().unwrap();
    BufReader::new(holder.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
    writer(&there).write_all_at(b"new", 0).unwrap();
    assert!(holder.wait().unwrap().success());
}

#[test]
fn a_cache_that_is_filled_from_a_mapping_under_each_new_read_lease_misses_no_change() {
    let cluster = Cluster::up();
    let [here, there] = make(&cluster, "file");
    let file = leased(&here);
    let mapping = Mapping::to_read(&file, 8);
    for word in 1..=20_u64 {
        let (mut cached, mut breaks) = (mapping.load(0), 0);
        thread::scope(|scope| {
            let change = scope.spawn(|| writer(&there).write_all(&word.to_le_bytes()).unwrap());
            while !(change.is_finished() && has_lease(&file)) {
                if !has_lease(&file) {
                    control(&file, libc::F_SETLEASE, libc::F_UNLCK);
                    take_lease(&file);
                    (cached, breaks) = (mapping.load(0), breaks + 1);
                }
                thread::yield_now();
            }
        });
        assert_eq!(cached, word);
        assert!(breaks < 10, "one change has broken {breaks} leases in a row");
    }
}

#[test]
fn a_lapse_breaks_only_the_read_leases_on_files_that_other_nodes_have_changed() {
    let cluster = Cluster::up();
    let [changed, quiet, own] = ["changed", "quiet", "own"].map(|name| make(&cluster, name));
    let _open_throughout = File::open(&own[0]).unwrap();
    fs::write(&own[0], "own").unwrap();
    let files = [&changed, &quiet, &own].map(|[here, _]| leased(here));
    let change = || writer(&changed[1]).write_all(b"new").unwrap();
    let look = || files.each_ref().map(has_lease_after_a_read);
    assert_eq!(look_after(&[cluster.pid(NODE)], change, look), [false, true, true]);
}

#[test]
fn a_read_lease_is_broken_while_its_daemon_is_stopped() {
    let cluster = Cluster::up();
    let [here, there] = make(&cluster, "file");
    let file = leased(&here);
    let change = || writer(&there).write_all(b"new").unwrap();
    assert!(!look_after(&[cluster.pid(NODE)], change, || has_lease(&file)));
}

#[test]
fn a_read_lease_outlasts_its_daemon_and_is_broken_by_the_next() {
    let cluster = Cluster::up();
    let start = format!("BATON_SURVIVE_CRASHES=true baton dev restart . {NODE}");
    cluster.sh(&start);
    let [here, there] = make(&cluster, "file");
    let file = leased(&here);
    cluster.dev("reload", &[&NODE.to_string()]);
    assert!(has_lease_after_a_read(&file));
    if !is_linux_before([6, 9]) {
        crash(cluster.pid(NODE));
        cluster.sh(&start);
        assert!(has_lease_after_a_read(&file));
    }
    writer(&there).write_all(b"new").unwrap();
    assert!(!has_lease_after_a_read(&file));
}

#[test]
fn looking_for_read_leases_to_break_shows_nothing_to_inotify() {
    let cluster = Cluster::up();
    let [with, without] = ["with", "without"].map(|name| make(&cluster, name));
    let (file, _other) = (leased(&with[0]), File::open(&without[0]).unwrap());
    let events = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
    for [here, there] in [&with, &without] {
        inotify::add_watch(&events, here, inotify::WatchFlags::ALL_EVENTS).unwrap();
        writer(there).write_all(b"new").unwrap();
    }
    assert!(!has_lease(&file));
    assert_eq!(rustix::io::read(&events, &mut [0; 1024]), Err(rustix::io::Errno::AGAIN));
}

#[test]
fn a_read_lease_on_a_read_only_mount_is_broken_by_another_nodes_change() {
    let cluster = Cluster::up();
    cluster.sh(&format!(
        r#"baton dev down .
        sed -i 's/^# mount_options/mount_options/' conf/{NODE}/node.toml
        baton dev up ."#
    ));
    let [here, there] = make(&cluster, "file");
    assert_eq!(fs::write(&here, "").unwrap_err().raw_os_error(), Some(libc::EROFS));
    let file = leased(&here);
    writer(&there).write_all(b"new").unwrap();
    assert!(!has_lease_after_a_read(&file));
}
