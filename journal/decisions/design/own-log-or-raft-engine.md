# Our own log file, not raft-engine

**Problem.** All of a role's Raft groups share one write-ahead log. The design picks TiKV's `raft-engine` behind a trait
that the simulator would implement separately, and allows a log of our own only for a measured reason.

**Order of events.** We wrote our own first, because everything else was waiting for consensus, and measured afterwards.
We expected it to be faster: it overwrites zero-filled space, so a sync changes no allocation. **That guess was wrong.**

**Measured.** A scratch program appends one 200-byte entry and syncs, 20,000 times. It uses `store/ring.rs` as it is, or
raft-engine 0.4.2 (which does build on Rust 1.95). "Tuned" is 8 MB files, recycled and prefilled. The machine is a
32-core Firecracker VM, Linux 6.18, with other builds running (load 18 to 32). Three runs each, interleaved.

| | p50, µs | p99, µs | CPU per append, µs | Extra threads | Resident | On disk | Opening |
|---|---|---|---|---|---|---|---|
| ours | 161, 149, 138 | 746, 632, 607 | 76, 69, 62 | 0 | 3.9 MB | 6 MB | 1 to 2 ms |
| raft-engine | 150, 138, 145 | 913, 643, 659 | 70, 63, 65 | 1 | 4.7 MB | 6 MB | 0.5 to 1 ms |
| raft-engine, tuned | 142, 137, 147 | 691, 1073, 3823 | 69, 63, 80 | 1 | 11.5 MB | 54 MB | 160 to 200 ms |

With five such processes at once the medians were 538 and 448 µs for ours, and 529 and 421 for raft-engine. There is no
difference to speak of: both do a write and an `fdatasync`. The disk here is ext4 *without a journal*, which is the
case in which zero-filling helps least. We have not measured with one.

**So speed is no reason, and this departs from the design.** We kept ours for these:

- **The simulator runs it.** raft-engine has a file-system trait, but 0.4.2 lists, creates and syncs directories with
  `std::fs` directly, and starts a thread. The simulator would have had a stand-in, and no simulated power cut would ever
  have torn the log that we ship. As it is, every seed runs the real recovery, and one test flips bytes all through the file.
- **It has less to do.** A checkpoint saves every group's vote and unapplied entries, so the log is never read except at
  a start, and never needs to be rewritten for an idle group. That leaves about 200 lines. raft-engine's dependency
  tree is 76 crates, though raft-rs needs some of them anyway.
- **A rotten last frame is told from a torn one.** After each sync we write an unsynced *seal*. Without it, damage to
  the last acknowledged entry looks like a crash, and the replica would silently forget what it had promised.

**What it costs.** It has no years of production behind it. And since entries are not read back from disk, a follower
that is more than 32 MB behind, or behind its leader's restart, gets a snapshot.
