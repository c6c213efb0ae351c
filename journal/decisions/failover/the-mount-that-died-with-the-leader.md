# Not waiting for the mount that died with the leader

**Problem.** A new leader changed nothing until every mount had heard of its term, or had let its window run out. A dead node
never hears, so that took 2.1 s. When the dead node had led the output directory or the manifest, every task on the farm waited,
and that wait was the main job's p99 for the minute after the death.

Two things make it necessary. The silent mount's kernel may still use old tokens. And if its node is only cut off, the old leader
may go on answering it, with no quorum.

**Options, on paper.**

1. *Log that nobody has a token* for a busy directory and the files born in it. Then the mount that makes a file cannot cache it,
   and `ls -l` caches nothing, on any node. Every answer about those things needs a quorum, or a lease on the leader's clock.
2. *Log every grant*, so that a new leader inherits the table. A cold read becomes a commit.
3. *Wait less.* A shorter window means more renewals, and caches that lapse under load.
4. *Make the promise about one mount only.* After a single death there is one straggler, and we know in advance which: the mount
   on the leader's own node. All the others acknowledge within milliseconds, and the council can say when they have.

**Choice.** 4 (`shard/src/leader/withholding.rs`). Every change has just recalled what it touches, so the leader knows for nothing
that its own mount has no token for it, and says so in the same entry. From then on no leader, of any term, grants that mount the
inode or a name in it, or answers it about them without a quorum. A new leader whose only straggler is that mount shows and changes
such things at once. Locks need no promise; only `F_GETLK` now takes a quorum. There is no new entry on the way of a change, and the
other mounts notice nothing.

It also covers more than we had asked: a texture that was just rewritten, and a directory that only one other node works in.

**When that mount wants a token after all**, the leader first logs that the promise is lifted. Every file written from elsewhere
has one, so lifting them singly would cost a commit for each cold directory. One entry therefore lifts all at once, except those for
contended things and the files born in contended directories. An old frame can still be unlinked at once, hours later.

**A wrong guess: that the quorum would be free.** We first asked one for each of that mount's questions, to keep clocks out of it. On
a quiet 32-core VM with eight nodes, `append` then did 3,510, 4,187 and 3,248 a second, against 4,422, 4,212 and 4,198 with no
promises. So a confirmation now lasts 20 ms, and a new leader waits 25 ms from its election, while the mounts acknowledge. That rests
on clock rates, as the window does. It leaves at most about 50 rounds a second on a shard, but our one attempt to time it again met a
noisy host, so we have not shown that the loss is gone.

**Checked** in the exhaustive model, for a reader with the promise made to it or to the other mount, and for a writer with the
promise made to it: 0.6 to 4.7 million states. Before the 20 ms were added, each also passed with a revocation, an expiry or a new
council leader on top, in 1 to 22 million. (The writer with the promise made to the other mount was never finished.) Each of the eight
rules is needed. The least obvious is that a promise binds from its *proposal*, since a successor may find in its log what the old
leader never applied. The model has one value, so names, renames and link counts rest on the simulator. With the rule removed
(`sabotage promise`), seed 154 reads an old file.

**A rule that was too careful.** A mount that renamed a file was made a holder of both names if it had *anything* cached that the
rename touched, the file's own attributes included. That ended the directory's promise at each of the local mount's frames. Only a
cached name or directory can give the kernel a lifetime to move, so now only those count.

## A silent death

A killed process closes its sockets, but a dead machine does not, and followers waited 0.7 to 1 s for heartbeats. An idle shard's
waited twice that, which we had thought free, since changes waited 2.1 s anyway. Faster heartbeats cost idle CPU. Instead a mount
that has heard nothing from a leader for 100 ms tells the shard's members, who call the leader themselves. One that gets neither an
answer in 250 ms nor a heartbeat acts as if the connection had broken. It still takes a majority to depose anyone.

## Measured

`baton bench shot --fsync --rate 4 --scale 0.05` on eight nodes of one overloaded 32-core VM (load 108 to 157), where a task took 150 to
300 ms anyway. The victim led the output directory, or in the middle run of each three the manifest. One build, with both
changes switched off or on (the commit "Experiment: switches for each way of making a commit cheaper"). The longest task after the
fault, in ms; no task failed and no answer was wrong:

| | off | on |
|---|---|---|
| killed | 2,121; 1,886; 2,250 | 221; 261; 389 |
| stopped with `SIGSTOP` | 2,200; 1,824; 2,284 | 582; 623; 2,442 |

In the last run the victim led the council too, and tasks were taking up to 1,540 ms before the fault. An earlier series, on a second
noisy host, is of no use: its faults came while caches were still cold, and its longest tasks were 771 to 4,326 ms with the changes and
1,932 to 5,656 without. In the simulator, with a victim that also leads the council, a whole task takes 92 to 110 ms after a kill and 662
to 1,045 after a pause (60 seeds each).

Later, at full size and over the whole minute after the fault, with the victim leading the output directory's shard. Each run has
210 tasks on survivors, none failed and no answer was wrong. The machine was shared, and grew quieter from run to run.

| Fault | Load average | p50 ms | p99 ms | Longest task | Longest publish |
|---|---|---|---|---|---|
| killed | 29 to 39 | 178 | 332 | 479 | 858 |
| stopped | 30 | 187 | 340 | 481 | 2,025 |
| killed | 12 to 29 | 99 | 174 | 188 | 1,878 |
| stopped | 5 to 11 | 99 | 257 | 508 | 1,987 |

The publisher still waits out the window, since it changes files that the dead node had cached.

**What still waits.** Whatever the dead mount really had cached; transactions; things that had not been changed since this leader
took office, or since its mount last read something new; and everything on the shard if a second node dies too. If the dead node led
the council as well, a silent death also waits for that election.
And a live mount becomes a second straggler if its kernel is
reading a page of a file that has just changed: its purge waits for that read, and the read for the new leader.
