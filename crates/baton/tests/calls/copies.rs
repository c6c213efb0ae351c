//! The times and owner that a copier sets before `close` are durable, and every node sees them at once.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::{MetadataExt, OpenOptionsExt, fchown},
    path::Path,
    time::{Duration, SystemTime},
};

use rustix::process::{Pid, Signal, kill_process};

use crate::Cluster;

const OWNER: u32 = 1234;
const MTIME: i64 = 1_000_000;

/// What `tar` does to a file before its `chmod`.
fn unpack(path: &Path) -> File {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path).unwrap();
    file.write_all(b"data").unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(MTIME as u64)).unwrap();
    fchown(&file, Some(OWNER), Some(OWNER)).unwrap();
    file
}

fn assert_unpacked(path: &Path, mode: u32) {
    let seen = fs::metadata(path).unwrap();
    assert_eq!((seen.uid(), seen.gid(), seen.mtime()), (OWNER, OWNER, MTIME), "{path:?}");
    assert_eq!((seen.len(), seen.mode() & 0o7777), (4, mode), "{path:?}");
}

#[test]
fn every_node_sees_the_owner_and_time_of_a_file_that_is_still_open() {
    let cluster = Cluster::up();
    for name in (0..20).map(|number| format!("f{number}")) {
        let file = unpack(&cluster.mount(1).join(&name));
        let ctime = file.metadata().map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
        [1, 2]
            .into_iter()
            .for_each(|node| assert_unpacked(&cluster.mount(node).join(&name), 0o600));
        assert_eq!(file.metadata().map(|it| (it.ctime(), it.ctime_nsec())).unwrap(), ctime);
    }
}

#[test]
fn the_owner_and_time_of_a_file_that_is_still_open_outlive_the_node() {
    let cluster = Cluster::up();
    let daemon = Pid::from_raw(cluster.pid(0) as i32).unwrap();
    drop(unpack(&cluster.mount(0).join("first")));
    let _open = unpack(&cluster.mount(0).join("second"));
    kill_process(daemon, Signal::KILL).unwrap();
    assert_unpacked(&cluster.mount(2).join("second"), 0o600);
}

#[test]
fn tar_and_cp_keep_every_attribute() {
    let cluster = Cluster::up();
    let (here, there) = (cluster.mount(1), cluster.mount(2));
    let script = format!(
        r#"cd "$(mktemp -d)"; mkdir tree
        for n in $(seq 40); do head -c $((n % 5 * 9000)) /dev/urandom >tree/$n; chown $n:$((n % 3)) tree/$n
            chmod $((n % 4 * 2))7$((n % 8))$((n % 5)) tree/$n; touch -d @$((n * 1000)) tree/$n; done
        mkdir {here:?}/tar; tar c tree | tar x -C {here:?}/tar; mkdir {here:?}/cp; cp -a tree {here:?}/cp
        list() {{ (cd "$1"/tree; stat -c '%n %a %u %g %Y %s' *; cat * | cksum) | cksum; }}
        for at in . {here:?}/tar {here:?}/cp {there:?}/tar {there:?}/cp; do list $at; done | uniq | wc -l; rm -r "$PWD""#
    );
    assert_eq!(cluster.sh(&script).trim(), "1");
}
