# A change is rehearsed to find out what to recall

**Problem.** The leader must recall every token that a change will touch before it proposes the change (I4). But what a
change touches depends on the state when it is *applied*: a `rename` replaces whichever inode has the name by then. And
changes in one directory must share commits, so the leader cannot hold that state still in between.

**Options.**

1. A hand-written list of tokens for each kind of change, and a lock on the directory from recall to apply. That is one
   commit per change in a busy directory, and the rules are written twice.
2. The same list without the lock, with the expected inodes in the command. The rules are still written twice, and a token
   that the list forgets is a stale read that no test of the state machine can see.
3. Run the real change against the applied state, in a draft that is thrown away. The draft notes what it reads and
   changes: that is the list. It goes into the command, and apply, running the same code, drops any change that touches more.

**Choice.** 3, on paper; the others were not built. It gave three things unasked. A change that fails half-way has no
effects, since they are in the draft. A change that is going to fail recalls nothing. And the rehearsal also says what a
change *needs* (a writer recalled, a look at another shard, a prepare), so one loop in `leader/submit.rs` drives every
change, within a shard or across several.

**Cost.** The leader runs each change twice, apart from the editing of extents, which cannot fail and is left to the commit.
In profiles of `hotdir` and `append` on 8 nodes (a machine with a load of about 100 on 32 cores), 54% and 59% of the shard
threads' samples were in the kernel, mostly sending and waking. No function of this crate was among the top thirty. So we
did not tune it.

**Known weak spot.** If N nodes rename over *one* name at once, each commit lets one through and the others go round
again, because their victim has changed. That is N²/2 entries. Sixteen processes on eight mounts that each made a file and
renamed it over one name managed 290 a second together, with a p99 of 150 ms, on an overloaded machine. We left it.

**Where we were wrong: what "reveals" a change.** A sender keeps its tokens through its own change, and others recall them
before they see it (`tokens-through-own-changes.md`). We took "see it" to mean "look at a key that the sender holds". The
simulator found, in 10 of about 590,000 seeds, that link counts tell too: B sees `nlink` fall to 0 while A's kernel still
resolves the name, because A's answer is late. It took three fixes:

- Within a shard, the inodes that a change links, unlinks or moves stand for everything that the sender kept.
- Across shards the participant knows nothing of that, so the coordinator holds back the outcome until the sender has caught
  up or given the names back. For `rmdir` it waits rather than recalls, so that `rm -r` keeps its listing.
- A parent's link count does the same, but only towards queries, or two `mkdir`s would each wait for the other's kernel.

A directory's *mtime* can still show that something happened before the call that did it has returned. Closing that would
cost a recall for nearly every operation in a shared output directory.

**And: the kernel has its own idea of the victim.** It marks as dead the directory that it looked up, whatever the shard
removed. Racing an `rmdir` with an exchange on another node left an open directory unusable in 45 of 99 rounds. The change
now names the expected victim, and the shard refuses with `ESTALE`, on which the kernel looks again: 0 of 96.
