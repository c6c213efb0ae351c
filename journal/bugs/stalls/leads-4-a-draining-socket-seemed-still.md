# leads-4: a save over a slow link never ended

**Found by** an outside tester (a model).

**How it showed.** A workstation with an uplink of 1 Mbit/s saved 2 MiB. `fsync` gave `EIO`, and a reader made it lose the file. With no reader it sent 21 MiB in three minutes, and saved nothing.
A reader also got `EIO` after a minute behind a writer that was making progress.

**Cause.** A backlog moved only when the daemon wrote to a socket. The kernel took most of the chunk at once, and nobody saw it drain. So each image was sent again, behind its own old bytes.

**Fix.**

- While a store's socket has bytes queued, the mount asks the kernel every 200 ms how many have been acknowledged (`os/src/net/drain.rs`).
- An image is sent again only if the store says that it lacks it. An unanswered question is probably queued behind it.
- A holder's progress is passed on to those that wait for its token, and each advance gives them another minute.

`TCP_NOTSENT_LOWAT` was not tried. It would wake the daemon more often on fast links, and hides the bytes in flight all the same.

**Result.** Three saves took 53 s each, where the link needs 52 s.

**Tests.** `drain::tests::a_full_buffer_moves_only_while_the_peer_takes_from_it` in `baton-os`, and the simulator's `writers::a_reader_waits_for_minutes_behind_a_slow_upload`.
