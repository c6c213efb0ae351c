# K8: in a directory that another node had moved, `..` was the old parent

**How it showed.** Five seconds after another node's `mv wip/shot final/shot`, `rm ../x` in the shot removed `wip/x`, and `getcwd` gave the old path.

**Cause.** The kernel answers both from its own tree. A moved directory gets a fresh id, so the old one never moved.

**Fix.** Each step of a walk first checks its directory's permissions. A directory that the kernel has under the wrong parent gets no lifetime, and that `GETATTR` waits while a
thread of the daemon looks its id up under a hidden name in the true parent, which makes the kernel move it (`cache/parents.rs`). After 5 s the call gets `ESTALE`.
A busy directory's cached permissions serve a walk only while a token shows that it has not moved.

Rejected: `ESTALE` at once, which fails every relative path of a running task. And moving it under its real name, which may have another id by then: an earlier trial of that broke the checker.

**Cost.** The first walk after a move pays for finding the new path. A program that is chrooted within the tree gets `ESTALE` there, since the move could lead it out of its root.

**Left.** `getcwd` sends no request (`fs/d_path.c`), so it gives the old path until something on that node walks through the directory or looks up its old name, and fails with `ENOENT`
afterwards. After a daemon's crash we do not know where the kernel has a
directory until its name is next looked up, and until then `..` is not checked there.

**Tried for `getcwd`, and failed.** About 150 lines made every mount that is shown a directory its watcher, as [for files](bug-k3-old-size-and-pages.md). After the commit, a rename's
reply waited until each watcher had looked the directory's old id up under its new name. That passed the test for `getcwd`, and 9 runs of 50 moves with nothing else going on. It failed in three ways:

- *Two nodes that each move a directory.* A kernel holds its rename mutex until we reply, and moves a directory to another parent only if it can take that mutex (`__d_unalias` in `fs/dcache.c`).
  So each reply would wait for the other. The trial let a rename stop waiting once its own kernel had a move to make, and the path was then wrong after 8 to 24 of 50 moves.
- *A program that polls the new name.* A lookup between the commit and the move gives the directory a fresh id, or finds the old name gone and unhashes it. The path was wrong after
  47 to 50 of 50 moves, mostly shown as deleted.
- *`baton check run calm` broke*, with no fault injected: one exchange of two names took 77 s, and two others, of the same names on two nodes, never returned. Probably each mount's move
  waited for its own rename of that name, which waited for the other mount. That was not confirmed.

So it was not kept. It also did nothing about watchers that a new leader has not heard of, and it stopped walks through both parents on the renaming node while it waited.
This does not show that no fix exists. One would have to order directory renames across the cluster *before* their kernels take the mutex, and hold lookups of both names until the move is made.

**Tests.** `coherence/places.rs`. The one for `getcwd` is expected to fail.

**Found in review.** The kernel only *tries* the old parent's lock and the lock for renames. With three programs making directories in the old parent it never got them, and every
relative path in the moved directory gave `ESTALE` after 10 s. So did a new path beyond `PATH_MAX`. After one failure, the old parent and the sources of renames are now barred until
the move is made, for 4 s at most, and the path is walked a step at a time. The tests are the two `places::*_can_be_walked_*`. A daemon that is not root bars nothing.
