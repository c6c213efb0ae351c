# holders-9: with many lost locks, every `open` and change on the node takes seconds (open)

**Found by** an outside tester of open, locked and mapped files (a model).

**How it showed.** Another program's `open` or `mkdir` elsewhere in the tree took 3.7 to 8.2 s each time, against 10 ms before, until the holders closed their files. With 2,000 locks it took 0.5 s. It showed in 2 runs of 2, on a busy machine.

**To repeat it.** Eight programs on one node hold shared `flock`s on 20,000 files in all. Pause its daemon for 15 s, wait 30 s more, and time another program's calls there. With as many open files and one lock, only the first call is slow, at 0.5 s.

**Cause,** by reading. For each request and each of the caller's ancestors, `Claim::mapped_by` calls `may_cover` for every claim (`fuse/src/ops/holders.rs`, `fuse/src/dead_mounts/claim.rs`), and each of those reads `/proc`. Once that takes 15 s, the call should give `EIO`.

**Not fixed yet.** The fix to try: judge each distinct job once, and not each claim.

**Test.** `fencing`: `holders::thousands_of_lost_locks_do_not_slow_other_programs`, which is expected to fail. It uses 3,000 locks, and allows 4 s for 50 calls.
