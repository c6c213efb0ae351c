//! Nodes that lack a system call, as on an older kernel.

use std::{fs, path::PathBuf};

use crate::farm::Farm;

/// Runs a command under a seccomp filter: load the call's number, and if it matches, fail with `EINVAL`.
const WITHOUT: &str = "import ctypes, os, struct, sys
steps = [(0x20, 0, 0, 0), (0x15, 0, 1, int(sys.argv[1])), (6, 0, 0, 0x50016), (6, 0, 0, 0x7fff0000)]
code = ctypes.create_string_buffer(b''.join(struct.pack('HBBI', *step) for step in steps))
assert ctypes.CDLL(None).prctl(22, 2, struct.pack('HP', len(steps), ctypes.addressof(code))) == 0
os.execvp(sys.argv[2], sys.argv[2:])";

pub fn restart_without(farm: &Farm, call: libc::c_long) {
    farm.run(&format!("python3 -c \"{WITHOUT}\" {call} baton dev restart . 0"));
}

/// Whether this kernel can say who has made a process with `CLONE_PARENT`.
pub fn names_creators() -> bool {
    !crate::common::is_linux_before([6, 10])
}

/// A control group below the test's own. Its members go back when it is dropped.
pub struct Cgroup(PathBuf);

impl Cgroup {
    /// `None` where the machine lends out no group of the unified hierarchy.
    pub fn unified() -> Option<Self> {
        let own = fs::read_to_string("/proc/self/cgroup").unwrap();
        let own = own.lines().find_map(|line| line.strip_prefix("0::"))?;
        let places =
            ["/sys/fs/cgroup", "/sys/fs/cgroup/unified"].map(|root| format!("{root}{own}"));
        let place =
            places.into_iter().map(PathBuf::from).find(|it| it.join("cgroup.procs").exists());
        let path = place?.join(format!("baton-test-{}", fastrand::u64(..)));
        fs::create_dir(&path).ok().map(|()| Self(path))
    }

    /// Moves the shell that runs it into the group.
    pub fn enter(&self) -> String {
        format!("echo $$ >{}/cgroup.procs", self.0.display())
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        for pid in fs::read_to_string(self.0.join("cgroup.procs")).unwrap_or_default().lines() {
            let _ = fs::write(self.0.with_file_name("cgroup.procs"), pid);
        }
        let _ = fs::remove_dir(&self.0);
    }
}

/// Before Linux 6.5 `move_mount` cannot put a mount beneath another.
#[test]
fn a_killed_node_mounts_again_on_a_kernel_that_cannot_mount_beneath_the_dead_mount() {
    let farm = Farm::up();
    farm.run("echo saved >mnt/1/frame");
    for _ in 0..3 {
        restart_without(&farm, libc::SYS_move_mount);
        farm.run("grep saved mnt/0/frame; [ $(grep -c \" $PWD/mnt/0 \" /proc/mounts) = 2 ]");
    }
}

/// Other programs may have taken the last of the machine's fanotify groups since the node mounted.
#[test]
fn a_reload_keeps_the_mounts_gate_and_needs_no_other() {
    let farm = Farm::up();
    farm.run(&format!(
        r#"printf %s "{WITHOUT}" >without.py
        printf '#!/bin/sh\nexec python3 %s/without.py {} %s "$@"\n' $PWD $(which baton) |
            install /dev/stdin successor
        echo saved >mnt/1/frame; baton dev reload . 0 --binary successor; grep saved mnt/0/frame
        # A node that was itself refused a group has said so twice by now.
        test $(grep -c 'has no gate' log/0.log) != 1"#,
        libc::SYS_fanotify_init
    ));
}
