//! Node 0, started by hand.

use std::{
    ffi::CString,
    fs,
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    process::{Child, Command},
};

use crate::{
    PATIENCE,
    common::{Cluster, within},
};

/// It is killed and unmounted when this is dropped, whatever it is stuck in.
pub struct Daemon(Child, PathBuf);

impl Daemon {
    /// Takes the place of the node's own daemon. `baton` gets the arguments.
    pub fn start(cluster: &Cluster, baton: &mut Command) -> Self {
        cluster.dev("kill", &["0"]);
        baton.args(["node", "--config", "conf/0/node.toml"]).current_dir(cluster.dir());
        let daemon = Self(baton.spawn().unwrap(), cluster.mount(0));
        fs::write(cluster.mount(1).join("sign"), "").unwrap();
        within(PATIENCE, || cluster.mount(0).join("sign").exists().then_some(()));
        daemon
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let path = CString::new(self.1.as_os_str().as_bytes()).unwrap();
        // SAFETY: the path outlives the call. `umount` itself would first ask the mount about it.
        unsafe { libc::umount2(path.as_ptr(), libc::MNT_FORCE | libc::MNT_DETACH) };
        let _ = self.0.wait();
    }
}
