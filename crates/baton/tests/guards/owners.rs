//! Root changes a file's owner or privileges on one node, while a user has it open on another.

use crate::{common::Cluster, run};

/// `trial(take, call)` has the user open a file of theirs on node 0, root `take` it on node 1, and
/// the user then `call` on the descriptor. It gives the call's error and the file's path on node 1.
const TRIAL: &str = r#"
import ctypes, errno, itertools, os, struct
USER, numbers = 4321, itertools.count()
def trial(take, call, prepare=lambda fd: None, keeps_capabilities=False, group=USER):
    name = next(numbers)
    there = f"mnt/1/{name}"
    open(there, "w").close(); os.chown(there, USER, group)
    (ready, say_ready), (go, say_go) = os.pipe(), os.pipe()
    if os.fork() == 0:
        status = 255
        try:
            if keeps_capabilities:
                assert ctypes.CDLL(None).prctl(28, 4, 0, 0, 0) == 0  # SECBIT_NO_SETUID_FIXUP
            os.setgroups([]); os.setgid(USER); os.setuid(USER)
            fd = os.open(f"mnt/0/{name}", os.O_RDWR); prepare(fd); os.fstat(fd)
            os.write(say_ready, b"."); os.read(go, 1)
            call(fd); os.close(fd); status = 0
        except OSError as error:
            status = error.errno
        finally:
            os._exit(status)
    os.close(say_ready); assert os.read(ready, 1); take(there); os.write(say_go, b".")
    return os.waitstatus_to_exitcode(os.wait()[1]), there
"#;

fn python(program: &str) {
    run(&Cluster::up(), &format!("python3 - <<'END'\n{TRIAL}{program}\nEND"));
}

#[test]
fn a_former_owner_can_change_nothing() {
    python(
        r#"
rules = [(1, 7, -1), (2, 7, USER), (4, 0, -1), (0x10, 7, -1), (0x20, 0, -1)]
acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *rule) for rule in rules)
def take(it): os.chown(it, 0, 0); os.chmod(it, 0o600); os.utime(it, (7, 7))
def in_own_namespace(fd):
    ctypes.CDLL(None).unshare(0x10000000)  # CLONE_NEWUSER. Where users may not, this is a plain chmod.
    os.chmod(fd, 0o777)
calls = [
    lambda fd: os.chmod(fd, 0o777), lambda fd: os.chown(fd, USER, -1), lambda fd: os.chown(fd, -1, USER),
    lambda fd: os.utime(fd, (1, 1)), lambda fd: os.setxattr(fd, "system.posix_acl_access", acl),
]
for index, call in enumerate(calls + [os.utime, in_own_namespace]):
    error, path = trial(take, call)
    it = os.stat(path)
    assert error in (errno.EPERM, errno.EACCES), (index, error)
    assert (it.st_uid, it.st_gid, it.st_mode, it.st_mtime) == (0, 0, 0o100600, 7), (index, it)
for index, call in enumerate(calls + [os.utime]):
    assert trial(lambda it: None, call)[0] == 0, index
    assert trial(take, call, keeps_capabilities=True)[0] == 0, index

# A plain `touch` is for whoever may write.
def touch(group, mode, *rules):
    def take(it):
        os.chown(it, 0, group); os.chmod(it, mode)
        if rules: assert os.system(f"setfacl -m {','.join(rules)} {it}") == 0
    return trial(take, os.utime)[0]
assert [touch(0, 0o664), touch(USER, 0o646), touch(0, 0o666, f"u:{USER}:r"), touch(0, 0o660, f"g:{USER}:rw", "m:r")] == [errno.EACCES] * 4
assert [touch(USER, 0o660), touch(0, 0o606), touch(0, 0o600, f"u:{USER}:rw"), touch(USER, 0o640, f"g:{USER}:rw")] == [0] * 4

error, path = trial(lambda it: os.chown(it, -1, 0), lambda fd: os.chmod(fd, 0o2755))
assert (error, os.stat(path).st_mode) == (0, 0o100755)
"#,
    );
}

#[test]
fn an_owner_gets_nothing_from_the_files_former_group() {
    python(
        r#"
def garble_name(fd): ctypes.CDLL(None).prctl(15, b"\xff", 0, 0, 0)  # PR_SET_NAME
error, path = trial(lambda it: os.chown(it, -1, 0), lambda fd: os.chmod(fd, 0o2755), garble_name)
assert (error, os.stat(path).st_mode) == (0, 0o100755)

def regroup(old, new, wanted, **how):
    error, path = trial(lambda it: os.chown(it, -1, new), lambda fd: os.chown(fd, -1, wanted), group=old, **how)
    return error, os.stat(path).st_gid
assert regroup(77, USER, 77) == (errno.EPERM, USER)
assert regroup(77, USER, 77, keeps_capabilities=True) == (0, 77)
assert regroup(77, 77, 77) == (0, 77)
assert regroup(77, 88, USER) == (0, USER)
"#,
    );
}

#[test]
fn an_owner_gets_nothing_by_taking_the_name_of_a_rings_worker() {
    python(
        r#"
def pose(fd): ctypes.CDLL(None).prctl(15, b"iou-wrk-1", 0, 0, 0)  # PR_SET_NAME
error, path = trial(lambda it: os.chown(it, -1, 0), lambda fd: os.chmod(fd, 0o2755), pose)
assert (error, os.stat(path).st_mode) == (0, 0o100755)
"#,
    );
}

#[test]
fn a_write_takes_away_privileges_that_another_node_gave_and_no_later_ones() {
    python(
        r#"
import fcntl
NAME, SETUID = "security.capability", struct.pack("<5I", 0x02000001, 1 << 7, 0, 0, 0)
def give(it): os.chmod(it, 0o6777); os.setxattr(it, NAME, SETUID)
def has(it): return (os.stat(it).st_mode & 0o6000, NAME in os.listxattr(it))
def write(fd): os.pwrite(fd, b"program", 0)
def saved(fd): os.setxattr(fd, "user.note", b"x"); write(fd); os.fsync(fd)
def appending(fd): saved(fd); fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND)
def locked(fd): saved(fd); fcntl.lockf(fd, fcntl.LOCK_EX)
def read_and_give(it): open(it).read(); give(it)
changes = [
    (saved, write), (write, write), (appending, write), (locked, write),
    (saved, lambda fd: os.ftruncate(fd, 1)), (saved, lambda fd: os.posix_fallocate(fd, 0, 99)),
]
for index, (prepare, call) in enumerate(changes):
    error, path = trial(read_and_give, call, prepare)
    assert (error, has(path), has(path.replace("mnt/1", "mnt/0"))) == (0, (0, False), (0, False)), (index, error, has(path))

# The write is still buffered when they are given, by another node or by the writer's own.
assert has(trial(give, lambda fd: None, write)[1]) == (0o6000, True)
assert has(trial(lambda it: None, lambda fd: (write(fd), os.chmod(fd, 0o4755)))[1]) == (0o4000, False)
fd = os.open("mnt/0/installed", os.O_CREAT | os.O_WRONLY); write(fd); os.setxattr(fd, NAME, SETUID); os.close(fd)
assert has("mnt/1/installed") == (0, True)
"#,
    );
}
