# Lasting absences

**Problem.** A `shot` task makes 600 misses, of about 330 names. Listings renew the names that exist, but no reply can renew a negative dentry.
With a task every 2 s each absence has lapsed, so about 300 lookups a task remained once attributes had lifetimes.

**Floor.** One lookup for each name that the mount has not missed before. With Zipf draws from 5,000 names, that is about 95 in a mount's twelfth task, and it falls towards none.

**Choice** (`fuse-coherence/src/dentry/negative.rs`). An absence lasts 60 s, from the first miss of its name, if the directory has been quiet for 5 s and has had a miss before.
A walk checks the directory's permissions before it uses a name there, and their lifetime ends inside the window. So one rule is enough: once no token vouches for the absence, the directory is barred until the kernel has dropped it.

| Event | How the rule is kept |
|---|---|
| A recall, a new term, a reload | The eviction bars the directory at once. Other evictions wait 5 ms first, and a daemon that was paused in those would wake with no bar. |
| The window ends | All are evicted. A directory's `GETATTR` and the next renewal each look at the clock, since after a pause either can run before the timer. |
| A crash | The ledger lists the names, and the successor evicts them before it answers anything. So they are given only at level 7, where no successor can be 0.2.0. |
| A suspend | The kernel's clock stops and ours does not. So they are counted down in sweeps, not by the time. |

**Gain, by itself.** Five nodes, two busy mounts, a task every 2 s on each, tasks 11 to 20: **1,062 requests a task before, and 829 after** (`RELEASE` is not counted).
That leaves about 70 lookups of absent names, which is the floor for so short a run. In the long run the 60 s leave about 80, by calculation.
The median was 105 and 100 ms in one run each, on a machine too busy for that to mean anything.

**Options that lost.** None was built.

- *`INC_EPOCH` after a crash or a stuck eviction.* It needs Linux 6.16, and drops every name, which detaches mounts and breaks `getcwd`. The ledger needs 1 MiB at most, and no new kernel.
- *Renewing absences from a thread of ours.* A negative dentry is asked for only once it has expired, one at a time. That moves the lookups, and adds more.
- *Ten minutes.* It would save some 65 more lookups a task. But the lifetime is also the only bound on a bar whose eviction cannot get the directory's lock.

An [earlier try](../design/kernel-lifetimes.md) added requests, probably because misses were what kept a directory renewed. Renewal now goes on for eight minutes.

**Cost.** If a program keeps a searched directory's lock while another node changes it, walks there wait until it lets go, for up to a minute where it was 2 s.
That is a listing whose buffer cannot be paged in, or an overlay's change to its upper layer, which walks with the lock held. A caller outside the daemon's pid namespace could do the same, so a mount that has seen one change a name gives no more lasting absences.
There are none before Linux 6.2, or beyond 1,024 in a directory and about 35,000 in all.

**Tests.** `coherence/absences.rs`. With the bar and the successor's eviction taken out, those for a recall and a crash found none of 100 new names.
The one for a stopped daemon still passed, since the eviction won its race. It now holds the directory's lock as well.

## Why they were removed

That minute's wait was a bug, and the lifetime is its only bound: an eviction needs the directory's lock, and a new epoch would drop the names of working directories too.
So absences end inside the window again, which gives back the gain above: about 28% more requests for a task. The commit is "Give absences no lifetime beyond the window". A successor in 0.3.1 still evicts those that a crashed 0.3.0 has left. That code went in 0.4.0, where [no mount runs below level 8](../design/serving-only-from-level-8.md).

`absences::a_kept_lock_holds_up_no_walk_through_a_searched_directory_for_long` failed before.

## How they came back

Absent names were still [15 of a task's 79 ms](../../measurements/a-task-phase-by-phase.md). What had been missing was a way to drop a negative dentry without its directory's lock, and the kernel has one.
A walk that gets `ESTALE` is made again with `LOOKUP_REVAL`. `fuse_dentry_revalidate` then calls every negative dentry invalid, and `lookup_fast` unhashes it before it takes any lock. We read that in Linux 6.12, and FUSE's part in 7.x too.

So an absence now lasts until it is evicted (`fuse-coherence/src/dentry/absences.rs`). If the eviction has not had the lock for a second, a thread of ours walks to each name, and its first check of the directory is refused with `ESTALE`.
The name has gone once that call returns, or once the thread is seen waiting for the lock in `lookup_slow`. Then the bar is lifted. No step rests on the end of a lifetime, so late callers and suspends need no care of their own.

| Question | Answer |
|---|---|
| Which absences | Those in a directory that programs keep coming back to, and whose attributes have a lifetime. At most 256 in one and 32,768 in all. |
| When they go | At a recall, at the window's end, before this mount changes the directory, and two minutes after its last lookup. Only lookups keep renewal going. |
| Where there are none | Before Linux 6.2, without root, and with `--survive-crashes` [below level 9](#through-a-crash). |

**Gain, by itself.** A task's stats sleep 125 times, not 305, averaged over its mount's 6th to 20th task. Its absent names take 7.4 ms, not 12.7 to 13.9. That was a prototype with the same lifetime, on a quiet machine; the real thing makes 129 on a busy one.

**An installed node did not get this at first.** The packaged service and `mount.baton` always give `--survive-crashes`, and `baton dev` and `scripts/farm` never do. An outside tester (a model) noticed: 100 absent names cost such a node
104 to 112 round trips in each turn, and a `baton dev` node 4 to 6. So figures from those two included a gain that the service lacked.

**Cost.** While a directory's lock is stuck, each of its absences holds a thread. A change to a searched directory waits for one notification for each.

| Other ways to drop them | Why not |
|---|---|
| A listing that gives the new name | It shares the lock, and so queues behind any eviction. |
| `ESTALE` to the program's own walk | Not every call tries again, and we cannot tell a second try for sure. |
| Reconfiguring the mount, which shrinks its dentries | It skips those in use, and waits for a `syncfs`. |

## Through a crash

The ledger now lists each lasting absence before the reply that gives it, in entries of 15 bytes of its name. Once a second, those that have been dropped are erased. It may overstate, which costs a successor one needless notification.
The successor bars each such directory before it answers anything, and evicts the names as a recall would, without the lock if that is stuck. It first waits for any caller that has yet to act on the crashed daemon's reply.
The handover's field for the names is the one that 0.3.0 used. But 0.3.1 takes such absences to end within a minute, so they are given only from level 9, where it cannot be the successor.

| Other ways | Why not |
|---|---|
| The supervisor evicts them | A call that waits for the dead daemon may have the directory's lock. |
| List only the directories, and drop each with all below it | That detaches mounts, and breaks `getcwd`. |

Two tests in `coherence/absences.rs` crash a node whose kernel has answered a search by itself after a pause longer than the window. One keeps the directory locked throughout.
