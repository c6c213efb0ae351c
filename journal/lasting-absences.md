# Lasting absences (removed)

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

An [earlier try](kernel-lifetimes.md) added requests, probably because misses were what kept a directory renewed. Renewal now goes on for eight minutes.

**Cost.** If a program keeps a searched directory's lock while another node changes it, walks there wait until it lets go, for up to a minute where it was 2 s.
That is a listing whose buffer cannot be paged in, or an overlay's change to its upper layer, which walks with the lock held. A caller outside the daemon's pid namespace could do the same, so a mount that has seen one change a name gives no more lasting absences.
There are none before Linux 6.2, or beyond 1,024 in a directory and about 35,000 in all.

**Tests.** `coherence/absences.rs`. With the bar and the successor's eviction taken out, those for a recall and a crash found none of 100 new names.
The one for a stopped daemon still passed, since the eviction won its race. It now holds the directory's lock as well.

## Why they were removed

That minute's wait was a bug, and the lifetime is its only bound: an eviction needs the directory's lock, and a new epoch would drop the names of working directories too.
So absences end inside the window again, which gives back the gain above: about 28% more requests for a task. The commit is "Give absences no lifetime beyond the window". A successor still evicts those that a crashed 0.3.0 has left.

`absences::a_kept_lock_holds_up_no_walk_through_a_searched_directory_for_long` failed before.
