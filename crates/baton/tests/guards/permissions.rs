//! A change that the kernel has allowed, and that another node's `chmod` then overtakes.

use crate::{common::Cluster, run};

/// `as_user(call)` gives a child that makes the call, and `outcome(child)` its error or 0.
const USERS: &str = r#"
import ctypes, errno, os, struct, time
USER, CREW = 4321, 77
def as_user(call, user=USER, capabilities=0):
    if child := os.fork(): return child
    status = 255
    try:
        libc = ctypes.CDLL(None); assert libc.prctl(8, 1, 0, 0, 0) == 0  # PR_SET_KEEPCAPS
        os.setgroups([CREW]); os.setgid(user); os.setuid(user)
        assert libc.capset(struct.pack("Ii", 0x20080522, 0), struct.pack("6I", capabilities, capabilities, 0, 0, 0, 0)) == 0
        call(); status = 0
    except OSError as error:
        status = error.errno
    finally:
        os._exit(status)
def outcome(child): return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
"#;

fn python(program: &str) {
    run(&Cluster::up(), &format!("python3 - <<'END'\n{USERS}{program}\nEND"));
}

#[test]
fn nothing_that_a_change_of_permissions_forbids_is_applied_after_it_has_returned() {
    python(
        r#"
import itertools
rules = [(1, 7, -1), (2, 5, USER), (4, 7, -1), (0x10, 7, -1), (0x20, 5, -1)]
acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *rule) for rule in rules)
bars = [lambda it: os.chmod(it, 0o755), lambda it: os.chown(it, 0, 0), lambda it: os.setxattr(it, "system.posix_acl_access", acl)]
def move_in(dir, n): os.mknod(f"{dir}-own/{n}"); os.rename(f"{dir}-own/{n}", f"{dir}/{n}")
def come_and_go(dir, n): os.mkdir(f"{dir}/{n}"); os.rmdir(f"{dir}/{n}")
def names(dir): return sorted(os.listdir(dir))
kinds = [
    (os.mkdir, lambda dir, n: open(f"{dir}/{n}", "x").close(), names), (os.mkdir, move_in, names), (os.mkdir, come_and_go, names),
    (os.mknod, lambda file, n: os.truncate(file, n), os.path.getsize),
    (os.mknod, lambda file, n: os.setxattr(file, "user.n", b"%d" % n), lambda file: os.getxattr(file, "user.n")),
]
for round, (bar, (make, change, look), _) in enumerate(itertools.product(bars, kinds, range(10))):
    here, there = f"mnt/0/{round}", f"mnt/1/{round}"
    make(here); os.chown(here, 0, CREW); os.chmod(here, 0o775); os.mkdir(here + "-own"); os.chown(here + "-own", USER, 0)
    busy, say_busy = os.pipe()
    def work():
        for n in itertools.count():
            change(there, n)
            if n == 2: os.write(say_busy, b".")
    user = as_user(work); os.close(say_busy); assert os.read(busy, 1), round
    bar(here); seen = look(here)
    assert outcome(user) == errno.EACCES, round
    assert look(here) == seen, round
"#,
    );
}

#[test]
fn changes_of_permissions_that_forbid_nothing_fail_no_call() {
    python(
        r#"
os.mkdir("mnt/0/out"); os.chown("mnt/0/out", 0, CREW); os.chmod("mnt/0/out", 0o770)
def work():
    for n in range(100):
        name = f"mnt/1/out/{os.getpid()}-{n}"
        open(name, "x").close(); os.rename(name, name + ".exr"); os.unlink(name + ".exr")
users = [as_user(work) for _ in range(3)]
for user in users:
    while not os.waitid(os.P_PID, user, os.WEXITED | os.WNOHANG | os.WNOWAIT):
        for mode in (0o775, 0o770): os.chmod("mnt/0/out", mode); time.sleep(0.02)
    assert outcome(user) == 0
"#,
    );
}

#[test]
fn a_capability_lets_a_user_remove_anothers_file_from_a_sticky_directory() {
    python(
        r#"
ACT_AS_OWNER = 1 << 3
os.mkdir("mnt/0/tmp"); os.chown("mnt/0/tmp", 1, 1); os.chmod("mnt/0/tmp", 0o1777)
for call in (lambda: os.unlink("mnt/0/tmp/theirs"), lambda: os.rename("mnt/0/tmp/theirs", "mnt/0/tmp/moved")):
    os.mknod("mnt/1/tmp/theirs"); os.chown("mnt/1/tmp/theirs", 2, 2)
    assert outcome(as_user(call)) == errno.EPERM
    assert outcome(as_user(call, capabilities=ACT_AS_OWNER)) == 0
os.mknod("mnt/1/tmp/third"); os.chown("mnt/1/tmp/third", 3, 3)
assert outcome(as_user(lambda: os.rename("mnt/0/tmp/moved", "mnt/0/tmp/third"), capabilities=ACT_AS_OWNER)) == 0
"#,
    );
}

#[test]
fn a_member_of_the_new_group_can_set_its_id_through_an_old_descriptor() {
    python(
        r#"
os.mkdir("mnt/0/shot"); os.chown("mnt/0/shot", USER, 5)
shot = os.open("mnt/0/shot", os.O_RDONLY); os.chown("mnt/1/shot", -1, CREW)
assert outcome(as_user(lambda: os.chmod(shot, 0o2775))) == 0
assert os.stat("mnt/2/shot").st_mode & 0o7777 == 0o2775
"#,
    );
}

#[test]
fn a_chown_that_changes_nothing_clears_set_id_bits() {
    python(
        r#"
os.mknod("mnt/0/tool"); os.chown("mnt/0/tool", USER, USER); os.chmod("mnt/0/tool", 0o6777)
assert outcome(as_user(lambda: os.chown("mnt/0/tool", -1, -1))) == 0
assert os.stat("mnt/0/tool").st_mode & 0o7777 == 0o777, "the bits have stayed"
"#,
    );
}

/// Whichever of the two calls comes second takes the bit away.
#[test]
fn a_race_with_chgrp_gives_no_user_a_program_with_another_groups_id() {
    python(
        r#"
rules = (1, 7, -1), (2, 5, 7), (4, 5, -1), (16, 5, -1), (32, 5, -1)
acl = struct.pack("I", 2) + b"".join(struct.pack("HHi", *rule) for rule in rules)
for round in range(200):
    here, there = (f"mnt/{node}/{round}" for node in (0, 1))
    os.mknod(there); os.chown(there, USER, USER); os.chmod(there, 0o2644); os.stat(here)
    start = time.time() + 0.02
    def make_executable():
        time.sleep(max(0, start - time.time()))
        os.chmod(here, 0o2755) if round % 2 else os.setxattr(here, "system.posix_acl_access", acl)
    child = as_user(make_executable)
    time.sleep(max(0, start - time.time() + (round % 11 - 5) * 0.0002)); os.chown(there, -1, 50)
    assert outcome(child) == 0
    assert os.stat(there).st_mode & 0o7777 == 0o755, f"the bit has stayed in round {round}"
"#,
    );
}

#[test]
fn set_id_bits_go_and_stay_as_on_a_local_file_system() {
    python(
        r#"
import itertools
CHOWN, ACT_AS_OWNER, KEEP_SET_ID = 1, 1 << 3, 1 << 4
calls = {
    "chown": lambda it: os.chown(it, -1, -1), "chgrp": lambda it: os.chown(it, -1, CREW),
    "truncate": lambda it: os.truncate(it, 1), "ftruncate": lambda it: os.truncate(os.open(it, os.O_WRONLY), 1),
    "open": lambda it: open(it, "w"), "fallocate": lambda it: os.posix_fallocate(os.open(it, os.O_WRONLY), 0, 9),
}
local = os.memfd_create("local")
cases = itertools.product(calls, (0o6777, 0o2666), ((USER, 5), (1, 5), (1, CREW)), (0, CHOWN, CHOWN | ACT_AS_OWNER, KEEP_SET_ID))
for number, (call, mode, owners, capabilities) in enumerate(cases):
    def result(file):
        os.chown(file, *owners); os.chmod(file, mode)
        return outcome(as_user(lambda: calls[call](file), capabilities=capabilities)), oct(os.stat(file).st_mode)
    os.mknod(f"mnt/0/{number}")
    ours, linux = result(f"mnt/0/{number}"), result(f"/proc/self/fd/{local}")
    assert ours == linux, (call, oct(mode), owners, capabilities, ours, linux)
"#,
    );
}
