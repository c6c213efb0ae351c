//! Nodes that lack a system call, as on an older kernel.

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
