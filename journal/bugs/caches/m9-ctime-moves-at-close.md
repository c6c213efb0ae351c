# M9: `ctime` changed at `close`, after `fstat` had shown it

**How it showed.** With no fault, `write; fstat; close; stat` gave two ctimes. Git records the first, so a file whose `close` crossed a second counted as modified, and
`git cherry-pick` refused a clean tree in two rounds of three. Found by a tester of the mount.

**Cause.** The mount showed the time of the `write`, and the shard stored the time of the commit. The mtime could move too, if the writer's clock was behind the file's last mtime.

**Fix.** The mount dates each buffered write (`client/src/dating.rs`), and both sides reckon the ctime by one function (`wire/src/times.rs`). Each write and each other change adds at least a
nanosecond, and a commit adds nothing, however the writes are split among commits. A commit advances the file's versions by its number of writes, so the mount knows which of them a view already has.

The mtime is by the writer's clock. The ctime is too, but is kept from 0 to 0.9 s ahead of the leader's, which every answer now carries. So a writer with a wrong clock neither hides its
change nor sets a ctime that the next `chmod` would take back. As before, a change that the leader dates replaces a ctime that is over a second ahead of that leader's own clock, as after a jump.

**What would not do.**

- To store `max(ctime, mtime)` hides a write from a node whose clock is behind, and a `chmod` that follows a write from one that is ahead.
- To change what `Change::Write` does would let replicas differ, since one may have applied an entry before an upgrade and another after it. It keeps its meaning, and mounts send `Change::Flush`.

**Cost.** No round trip. An answer is about 10 bytes longer, and a commit about 12. The new kind of log entry makes the disk format 5: formats 3 and 4 are still read, but there is no way back.

**Tests.** The simulator's `times::*`, with the writer's clock right, a second out and a day out. `a_buffered_write_in_a_log_of_format_4_*`, in `shard`, holds the old entry to its meaning.
