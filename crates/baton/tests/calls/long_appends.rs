//! Appends that the daemon makes whole at their first piece, beside a quota, a reload and a dead writer.

use crate::Cluster;

#[test]
fn one_that_meets_a_quota_counts_all_that_it_has_appended() {
    Cluster::up().sh(r#"mkdir mnt/0/q; baton quota set mnt/0/q --bytes 10M
timeout --verbose 45 python3 -c 'import os
parts = [os.urandom(700001) for _ in range(60)]
out = os.open("mnt/0/q/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
count, record = os.writev(out, parts), b"".join(parts)
os.close(out)
assert count < len(record) and open("mnt/1/q/log", "rb").read() == record[:count]'"#);
}

#[test]
fn a_node_can_be_reloaded_amid_appends_from_a_mapping() {
    Cluster::up().sh(r#"head -c 48M /dev/urandom >mnt/1/frame
python3 -c 'import mmap, os
out = os.open("mnt/0/reel", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
frame = mmap.mmap(os.open("mnt/0/frame", os.O_RDONLY), 0, prot=mmap.PROT_READ)
reloader = open("begun", "w")
assert os.write(out, frame) == len(frame)' &
until test -e begun; do kill -0 $!; done
baton dev reload . 0
wait $!"#);
}

#[test]
fn one_that_stalls_is_whole_after_an_append_of_just_one_full_piece() {
    Cluster::up_with(&["--mounts", "6"]).sh(r#"head -c 4M /dev/urandom >mnt/5/source
timeout --verbose 55 python3 -c 'import mmap, os, threading
frame = mmap.mmap(os.open("mnt/0/source", os.O_RDONLY), 0, prot=mmap.PROT_READ)
out = os.open("mnt/0/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
os.write(os.open("mnt/5/source", os.O_WRONLY), b"x" * 9000)
os.kill(int(open("pid/node-5.pid").read()), 9)
for _ in range(4): os.write(out, mmap.mmap(-1, 1 << 20))
threading.Timer(1, lambda: open("mnt/1/log", "a").write("line")).start()
assert os.writev(out, [b"h" * (2 << 20), frame]) == 6 << 20'"#);
}
