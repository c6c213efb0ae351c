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
such things at once. Locks need no promise; only `F_GETLK` now takes a quorum. There is no new clock and no new entry on the way of
a change. The other mounts notice nothing, and the one that pays is the one that otherwise saves the network's round trip.

It also covers more than we had asked: a texture that was just rewritten, and a directory that only one other node works in.

**When that mount wants a token after all**, the leader first logs that the promise is lifted. Every file written from elsewhere
has one, so lifting them singly would cost a commit for each cold directory. One entry therefore lifts all at once, except those for
contended things and the files born in contended directories. An old frame can still be unlinked at once, hours later.

**Checked** in the exhaustive model, for a reader with the promise made to it or to the other mount, and for a writer with the
promise made to it. With a revocation, an expiry or a new council leader on top, that is 1 to 22 million states each; the tests leave
those out. (The writer with the promise made to the other mount did not finish in the time that we gave it.) Each of the seven rules is needed. The least obvious is that a
promise binds from its *proposal*, since a successor may find in its log what the old leader never applied. The model has one value,
so names, renames and link counts rest on the simulator (4,123 seeds when it landed, none failing), where `sabotage promise` removes the rule.

**A rule that was too careful.** A mount that renamed a file was made a holder of both names if it had *anything* cached that the
rename touched, the file's own attributes included. That ended the directory's promise at each of the local mount's frames. Only a
cached name or directory can give the kernel a lifetime to move, so now only those count.

## A silent death

A killed process closes its sockets, but a dead machine does not, and followers waited 0.7 to 1 s for heartbeats. An idle shard's
waited twice that, which we had thought free, since changes waited 2.1 s anyway. Faster heartbeats cost idle CPU. Instead a mount
that has heard nothing from a leader for 100 ms tells the shard's members, who call the leader themselves. One that gets neither an
answer in 250 ms nor a heartbeat acts as if the connection had broken. It still takes a majority to depose anyone.

**What still waits.** Whatever the dead mount really had cached; transactions; things that had not been changed since this leader
took office, or since its mount last read something new; and everything on the shard if a second node dies too. If the dead node led
the council as well, a silent death also waits for that election.
