//! A node's log cannot be written.

use std::{fs::File, io::Write, os::unix::fs::OpenOptionsExt, process::Command};

use crate::{
    assert_works,
    common::{BATON, Cluster},
    daemon::Daemon,
};

/// Restarts node 0 with a named pipe for its log, and gives both ends of that.
fn log_to_pipe(cluster: &Cluster) -> (Daemon, File) {
    cluster.sh("mkfifo pipe");
    let (path, mut options) = (cluster.dir().join("pipe"), File::options());
    let pipe = options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open(&path).unwrap();
    let daemon = Daemon::start(cluster, Command::new(BATON).stderr(File::create(&path).unwrap()));
    (daemon, pipe)
}

/// A reload that is refused is logged.
fn make_it_log(cluster: &Cluster) {
    cluster.sh("timeout 60 baton reload -c conf/0/node.toml --binary /bin/false || test $? = 1");
}

#[test]
fn a_node_outlives_a_log_that_fails() {
    let cluster = Cluster::up();
    let (_daemon, pipe) = log_to_pipe(&cluster);
    drop(pipe);
    make_it_log(&cluster);
    assert_works(&cluster, 0, 1, "frame");
}

#[test]
fn a_node_outlives_a_log_that_is_stuck() {
    let cluster = Cluster::up();
    let (_daemon, mut pipe) = log_to_pipe(&cluster);
    while pipe.write(b"\n").is_ok() {}
    make_it_log(&cluster);
    assert_works(&cluster, 0, 1, "frame");
}
