//! Sequences of calls that Samba makes for one request. A program of its name makes them, with no race to win.

use crate::common::Cluster;

/// Gives the program's output. `served` is its descriptor of `scene`, and `updated` is another node's.
#[track_caller]
fn as_samba(program: &str) -> String {
    Cluster::up().sh(&format!(
        r#"mkdir mnt/1/share; echo -n aa >mnt/1/share/scene
        timeout 150 python3 -c 'import fcntl, os, struct, subprocess, time
with open("/proc/self/comm", "w") as name: name.write("smbd")
whole = lambda kind: struct.pack("hhqqq", kind, 0, 0, 0, 0)
served, updated = os.open("mnt/0/share/scene", os.O_RDONLY), os.open("mnt/2/share/scene", os.O_WRONLY)
assert fcntl.fcntl(served, fcntl.F_OFD_GETLK, whole(fcntl.F_RDLCK)) == whole(fcntl.F_UNLCK)
{program}'"#
    ))
}

/// After a short `pread`, Samba asks for the rest.
#[test]
fn a_read_past_the_end_does_not_join_two_locked_versions() {
    let reply = as_samba(
        r#"first = os.pread(served, 4096, 0)
fcntl.lockf(updated, fcntl.LOCK_EX); os.pwrite(updated, b"bbbb", 0); fcntl.lockf(updated, fcntl.LOCK_UN)
try: print((first + os.pread(served, 4096 - len(first), len(first))).decode())
except OSError: print("refused")"#,
    );
    assert!(matches!(reply.trim(), "aa" | "refused"), "one reply has two versions: {reply}");
}

/// If `copy_file_range` fails, Samba reads.
#[test]
fn a_copy_on_the_server_does_not_read_half_of_a_locked_update() {
    let copy = as_samba(
        r#"copy = os.open("mnt/0/share/copy", os.O_RDWR | os.O_CREAT)
fcntl.lockf(updated, fcntl.LOCK_EX); os.pwrite(updated, b"b", 0)
try: os.copy_file_range(served, copy, 2, 0, 0); print(os.pread(copy, 2, 0).decode())
except OSError: print("refused")"#,
    );
    assert!(matches!(copy.trim(), "aa" | "refused"), "the copy has half of an update: {copy}");
}

/// Samba changes to the share's directory before it serves a request, even a close.
#[test]
fn a_lost_lock_can_be_closed_in_a_share_below_the_root() {
    let complaint = as_samba(
        r#"fcntl.fcntl(served, fcntl.F_OFD_SETLK, whole(fcntl.F_RDLCK))
subprocess.run(["baton", "evict", "0"], check=True, stdout=2)
while "the lease ran out" not in open("log/0.log").read(): time.sleep(.1)
share, complaint = os.getcwd() + "/mnt/0/share", ""
for _ in range(50):
    try: os.chdir(share); os.stat("."); complaint = ""; break
    except OSError as error: complaint = error; time.sleep(.1)
print(complaint, end="")"#,
    );
    assert!(complaint.is_empty(), "Samba cannot enter its share: {complaint}");
}
