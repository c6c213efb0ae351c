//! A node's log cannot be written.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    process::{Child, Command},
    thread,
    time::Duration,
};

use crate::{
    PATIENCE, assert_works,
    common::{BATON, Cluster, within},
};

/// Node 0, started by hand. It is stopped when this is dropped.
struct Daemon(Child);

impl Drop for Daemon {
    fn drop(&mut self) {
        // SAFETY: it only sends a signal, to a child that has not been waited for.
        unsafe { libc::kill(self.0.id() as i32, libc::SIGQUIT) };
        thread::sleep(Duration::from_secs(1));
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Restarts node 0 with a named pipe for its log, and gives both ends of that.
fn log_to_pipe(cluster: &Cluster) -> (Daemon, File) {
    cluster.dev("kill", &["0"]);
    cluster.sh("mkfifo pipe");
    let (path, mut options) = (cluster.dir().join("pipe"), File::options());
    let pipe = options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open(&path).unwrap();
    let mut node = Command::new(BATON);
    node.args(["node", "--config", "conf/0/node.toml"]).current_dir(cluster.dir());
    let daemon = Daemon(node.stderr(File::create(&path).unwrap()).spawn().unwrap());
    fs::write(cluster.mount(1).join("sign"), "").unwrap();
    within(PATIENCE, || cluster.mount(0).join("sign").exists().then_some(()));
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
