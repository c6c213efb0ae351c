# K8: in a directory that another node had moved, `..` was the old parent

**How it showed.** Five seconds after another node's `mv wip/shot final/shot`, `rm ../x` in the shot removed `wip/x`, and `getcwd` gave the old path.

**Cause.** The kernel answers both from its own tree. A moved directory gets a fresh id, so the old one never moved.

**Fix.** Each step of a walk first checks its directory's permissions. A directory that the kernel has under the wrong parent gets no lifetime, and that `GETATTR` waits while a
thread of the daemon looks its id up under a hidden name in the true parent, which makes the kernel move it (`cache/parents.rs`). After 5 s the call gets `ESTALE`.
A busy directory's cached permissions serve a walk only while a token shows that it has not moved.

Rejected: `ESTALE` at once, which fails every relative path of a running task. And moving it under its real name, which may have another id by then: an earlier trial of that broke the checker.

**Cost.** The first walk after a move pays for finding the new path. A program that is chrooted within the tree gets `ESTALE` there, since the move could lead it out of its root.

**Left.** `getcwd` sends no request (`fs/d_path.c`), so it gives the old path until something on that node walks through the directory or looks up its old name, and fails with `ENOENT`
afterwards. A fix needs every move to wait for each kernel that has the directory, token or not; not yet attempted. After a daemon's crash we do not know where the kernel has a
directory until its name is next looked up, and until then `..` is not checked there.

**Tests.** `coherence/places.rs`. The one for `getcwd` is expected to fail.
