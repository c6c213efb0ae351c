# tokens-5: a slow node holds up `rmdir`, and the saving of files that it only polls (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** A node with 0.5% of a core had been set aside, and its programs only called `stat`. Elsewhere a save of that file took 0.6 s for 0.01, an `rmdir` up to 2.6 s, and a `chown` up to 2 s.

**Cause,** by reading. Each `stat` makes it a watcher again (`shard/src/leader/facts.rs`), and `audience` does not spare slow nodes (`pushes.rs`).

**Fix to try.** Do not wait for a slow watcher that has only been shown the file.

**Test,** which is expected to fail: `needless_waits::no_save_waits_for_a_slow_mount_that_only_polls_the_file`, in the simulator.
