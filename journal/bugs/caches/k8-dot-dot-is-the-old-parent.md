# K8: in a directory that another node had moved, `..` was the old parent

Today's design, and what is left, are in [the last two sections](#every-directory-keeps-its-id). The others tell how it came about.

**How it showed.** Five seconds after another node's `mv wip/shot final/shot`, `rm ../x` in the shot removed `wip/x`, and `getcwd` gave the old path.

**Cause.** The kernel answers both from its own tree. A moved directory gets a fresh id, so the old one never moved.

**Fix.** Each step of a walk first checks its directory's permissions. A directory that the kernel has under the wrong parent gets no lifetime, and that `GETATTR` waits while a
thread of the daemon looks its id up under a hidden name in the true parent, which makes the kernel move it (`cache/parents.rs`). A program's own walk holds no lock, so it waits, and gets `EIO` after 45 s.
Any other caller may hold a lock that the move needs: an overlay, or a thread whose stack the daemon cannot see. After 5 s it is told to walk again, and after 10 s more it gets `EIO`.
If it is hidden from the daemon's pid namespace, or has had an `ESTALE` within the last minute, there may be no second walk, so it gets `EIO` after the first 10 s.
A busy directory's cached permissions serve a walk only while a token shows that it has not moved.

Rejected: `ESTALE` at once, which fails every relative path of a running task.

**Cost.** The first walk after a move pays for finding the new path. A program that is chrooted within the tree gets `ESTALE` there, since the move could lead it out of its root.

**`getcwd`** sends no request (`fs/d_path.c`), so the kernel has to be told. After a directory's rename is committed, its mount asks the leader to *push* that to every mount that has had
the directory lately (`leader/pushes.rs`), and waits for at most 2 s. Each looks in `/proc` for programs that work in or below it (`cache/workplaces.rs`). If there are any, the directory keeps
its id: it is moved to the new parent as above, and the next lookup of its new name, by whichever thread, is given the old id, which makes the kernel rename it (`ops/workplaces.rs`).
Every 10 s, and as soon as it is back in touch, a mount also checks the paths of all its working directories, which makes up for a push that it missed.
A leader in its first 30 s does not know who has had the directory, so it pushes to every mount. A node whose disk is full or frozen counts as silent, and used to be left out. Now it is told,
and waited for if its mount answers within 100 ms.

That costs a directory's rename one more round trip, with walks through both parents held up on its own node, and a scan of `/proc` on each mount that has the directory. With a dead mount
among those it waits until that is found silent, or 2 s, and then 100 ms until its lease ends. There are two new messages.

An earlier trial moved *every* directory under its real name, and waited without limit. Lookups of the new name took it a fresh id first, and `baton check run calm` hung on two nodes' exchanges.

**Left.** `getcwd` gives the old path, or `ENOENT`, until the next of those checks:

- If the mount is stopped or cut off. Only a reply to a lookup moves a directory, and no notification does. Waiting for it would break promise 5.
- If only the link between the mount and the leader is cut.
- If the mount needs more than the 2 s, as when its lookups wait for a node that has just failed. It follows as soon as it can. A longer limit was not tried: the mover holds its kernel's lock for all moves meanwhile.
- If two nodes each move a directory that the other works in. A kernel holds its locks until we reply, and `__d_unalias` in `fs/dcache.c` needs them, so one of them gives way, and follows once its own move is over.
- If a lookup of the old name ends just after the move. The kernel then drops the directory's new name. We look that up again 100 ms later.

It does not follow at all for a daemon that is not root, or a process that is chrooted. One that is hidden from `/proc` is followed only if a push arrives. Nor for a program that entered
the directory by its new name during a move that was held up for over a second. After a daemon's crash we do not know where the kernel has a directory until its name is next looked up,
and until then `..` is not checked there.

**Tests.** `coherence/places.rs`, and the simulator's `cluster/pushes.rs`. `a_working_directorys_path_is_not_old_while_the_daemon_is_stopped` is expected to fail.

**Found in review.** The kernel only *tries* the old parent's lock and the lock for renames. With three programs making directories in the old parent it never got them, and every
relative path in the moved directory gave `ESTALE` after 10 s. So did a new path beyond `PATH_MAX`. After one failure, the old parent and the sources of renames are now barred until
the move is made, for 4 s at most, and the path is walked a step at a time. The tests are the two `places::*_can_be_walked_*`. A daemon that is not root bars nothing.

Two nodes that moved each other's working directories both waited out the 2 s, with the lock for all moves. So such moves queued up: with four on each node, the last took 6 s, and so did relative
paths in its directory. Now a mount whose own push has waited for 100 ms stops holding up pushes of directories with lower numbers, which breaks every ring. The same moves take 0.7 s.
The cost is that it also gives way if its own push is merely slow. `places::two_mounts_that_move_each_others_*` failed before.
If both nodes make such moves without pause, some pushes still run out, and a relative path has waited 5.2 s. None has failed.

**Found by the fault tests.** In `tangle`, with seed 3048960676, a create in a directory that had just been moved gave `ESTALE` after 10 s, which says that the directory has been removed.
Every walk then had 5 s for each of two tries. But following a move takes several questions to the cluster, and the kernel's lock for renames, whose holder may be waiting for the cluster too. The history
shows that node's other calls waiting 4 s and more, one stall after another, all through those 10 s. So a limit that was meant to break deadlocks ran out during waits that are allowed 30 s.
It also used up the kernel's one retry, which a rename may need. Turning the second `ESTALE` into `EIO` was tried first: with five nodes walking in directories that three of them exchanged, cut links still failed three calls in a minute.
With the longer wait, the same run failed none. The cost is that a move which can never be followed, such as one into a directory that is covered by another mount, takes 45 s to say so.

A second cause showed once walks waited: after one failed attempt the old parent was forgotten, so later attempts did not bar it, and never got its lock if it was busy. It is now remembered until the move is made.
The `stuck_move` suite holds the lock for renames for 16 s, and fails without either fix. `stuck_walk` holds it until the walk gives up, which must not be with `ESTALE`.

## A `chdir` that overlapped the move

**How it showed.** On a node that was in touch, `getcwd` gave the old path, and then `ENOENT`, for 4.4 s after the rename had returned. The program's `chdir` had overlapped the rename.

**Cause.** The push was followed only if `/proc` showed a process in the directory. A `chdir` that has found the directory and not yet entered it does not show there, and neither did a thread with a
working directory of its own. The first was put right by the next regular check, and the second never. The test holds the directory by a descriptor, which is that state of a `chdir` made to last;
the race itself was not repeated.

**Fix.** A pushed move is followed for every directory that the kernel has, unless only chrooted programs work there. The regular check also looks at each thread. That is too slow for a push or a lookup to wait for.

**Options.** Each mover renames a directory of its own, which all five mounts have just looked up and nobody works in. Times are the median and the longest, in ms, over 4 s. They are from
the dev profile, with five nodes on four shared cores at a load average of 100 to 220, so each is next to a run of the old code from the same minute or two. Only large differences mean anything.

| Design | One mover, to another parent | Old code | Three movers | Old code |
|---|---|---|---|---|
| Every such directory is a workplace ("Follow every pushed move of a directory that the kernel has") | 29, 66 | 36, 325 | 499, 1,653 | 60, 123 |
| And its push gives way at once to a move of the mount's own | 39, 77 | 22, 63 | 49, 1,133 | 32, 76 |
| And only the daemon's own lookups keep its id (chosen) | 55, 83 | 42, 69 | 119, 268 | 91, 151 |

In the first, movers met in a stalemate over directories that were merely cached. The second's longest times fit a program's lookup waiting out its second, with a lock that the move needs.
Not built: asking the kernel with `PRUNE` whether anybody is in the directory, since any cached name below it holds it too; and looking for `chdir` in every thread's stack, since a running thread shows none.

**Cost.** About a third more for the rename of a directory that other mounts have, and each of those lists the new parent to find the name. One that no other mount has costs the same as before.

**Left**, where `/proc` shows nobody in the directory at the push:

- If the mount is itself moving a directory, it follows just after the other's rename has returned.
- If a program looks the new name up before the mount has followed, the directory gets a fresh id, and `getcwd` never follows for whoever then enters the old one.
- A mount that has not asked about the directory for 30 s gets no push, so an `fchdir` to an old descriptor has the old path until the next check.

**Tests.** `places::a_directory_that_is_found_before_a_move_and_entered_after_it_has_its_new_path` and the two `places::a_threads_own_working_directory_*`.
The `restart` suite relied on such a move to give a directory a fresh id. It now keeps a chrooted program there meanwhile, and checks that the move was not followed.

## A move that undid a later one

**How it showed.** `names::a_directory_that_every_mount_moves_about_stays_alive` failed once: with every mover finished, a `stat` through the directory gave `ESTALE`. No wait had run out, and the daemon had refused nothing.

**Cause.** Since moves are followed for directories that nobody holds, the kernel can forget one while our thread is on its way to the new parent. A lookup after a second move then gave it the same id,
and a home there. Our thread arrived, and took it to the first move's parent. From then on programs' lookups gave an id that the kernel had elsewhere, and `__d_unalias` fails those with `ESTALE` while that parent's lock is busy.

**Fix.** An id is shown to our thread only while no lookup would give it.

**Test.** `jams::a_move_that_was_held_up_does_not_undo_a_later_one` forces that order with a listing whose buffer faults. It gave `ESTALE` in three runs of three. Its first draft passed:
the next attempt to follow repairs the damage, unless the lock is taken again at once. That is why it was so rare: in 1,997 rounds of the failed test's workload the late move came 27 times, and no call failed.

## Every directory keeps its id

**The problem.** Whether a move was followed depended on a leader's 30 s memory, on a 2 s limit for the whole push, on what `/proc` showed, and on whose lookup came first. Each loss left the old id stranded behind a fresh one.
And every move to another parent showed the hidden name in `getcwd` for a moment.

**The rules now.**

1. A directory that the kernel has keeps its id. One task follows it until the kernel has that id under the true name, however long that takes (`ops/places.rs`). Only that task's thread is given the id
   in the new place, under the real name, and the new home is recorded when the kernel has said that it moved it. So no program's lookup can fail in `__d_unalias`.
2. Until then programs' lookups get spare ids at once, since they hold a lock that the move may need. A `chdir`, `chroot` or `open` that ends in a spare holds no lock by then. It waits for the move, and is sent back with `ESTALE`.
3. A reply that can make the kernel drop a directory's name starts the task too. The task ends by waiting for such replies to land, and looking the name up again.
4. A move is pushed to every mount, unless the leader knows all that were ever shown the directory. It does for the last 32,768 meetings with directories made in its term, so forgetting only costs messages.
5. The mover waits for each mount until it has followed, is out of touch, or has been silent by four routes. The mount lets it go on only when its *kernel* has withheld a lock for 2 s, or in a stalemate.

`/proc` is left for moves that nobody pushed, and to choose whom to strand when the lock is stuck. A fresh id is left for a new parent that another mount covers, for whatever lies below such an abandoned id
(it may be a chrooted program's root), and for a daemon that cannot see stacks. After a crash, a walk now checks a directory's place against the hash in the ledger, so `..` is right there too.

**Numbers.** Five nodes on four cores of a loaded machine, dev profile, one run each. Times are medians in ms.

| | Before | After |
|---|---|---|
| One mover, of a directory that all five mounts have | 31 | 22 |
| Three movers of one directory, without pause | 21 | 12 |
| Three movers without pause, each of a directory that the other two have | 45 | **141** |
| One mover, and programs on three nodes that keep entering the directory: `getcwd` gave neither the old path nor the new, of about 38,800 calls | 585 | 0 |
| The same: it gave `ENOENT` during a rename | 786 | 515 |
| The same: it gave `ENOENT` just after one, on the mover's own node | 1 | 1 |

The third row is the price of not asking `/proc`: each round is a stalemate, which takes 100 ms to tell. Giving way at once would be wrong whenever our own rename is not waiting for that mover.

**Not built.** Giving programs' lookups the own id spends the kernel's one retry, which a rename needs. Answering them with a symbolic link to the same name would let them wait with no lock, but breaks `O_NOFOLLOW`
and `RESOLVE_NO_SYMLINKS`. Checking every directory after a lapse, instead of those in `/proc`, would have every mount ask about all that it has after each council election.
A first draft had a lookup that confirms the new name wait for our thread's news. That can deadlock, since the kernel retries our thread's lookup, which then needs the lock that a rename holds. It is given the own id instead, which moves nothing.

### What no daemon can mend: a lock that is kept

`getcwd` reads `d_parent` and `d_name`. In `fs/dcache.c` only `__d_move` changes those for a directory that is in the tree. A rename reaches it with both parents' locks and, if they differ, `s_vfs_rename_mutex`. A lookup reaches it through `__d_unalias`,
with a share of the new parent's lock, and for another parent only if it gets that mutex and a share of the old parent's lock. No FUSE notification moves a name, and dropping it gives `ENOENT`, which is as wrong.

A rename takes the mutex before the parents' locks, and before it sends any request. So it can keep it for ever without the daemon having anything to answer or refuse: it need only wait for a directory that is being listed into a page which is slow to come.
The other node's rename must then return unfollowed, or wait for as long. That page may be a dead node's, so waiting would break promise 5 for renames that take 2 s today.
`jams::a_working_directory_follows_a_move_while_a_rename_on_its_own_mount_is_stuck` shows the old path, and the test before it shows the move being followed once the lock is free.

Refusing the rename instead [was tried](../names/k8-p7c-refusing-and-waiting.md).
Meanwhile a program that enters by the new name must wait as long, or get a second id. Only one id can have the name, so the other's `getcwd` fails once that is looked up.

### What that left

- **`ENOENT` during the move.** If a lookup that confirms the old name is told that it has gone, `fuse_dentry_revalidate` has the name dropped. The only replies that keep it are the old id, `ENOMEM` and `EINTR`. `getcwd` fails until our thread's lookup, for some milliseconds.
  A thread that was put off between finding the name and asking can do that just after the rename has returned. The old id is a right answer only while no node can have seen the move, so a cure must hide the commit from all until all have followed,
  or bar the old parent on every mount from before the commit.
- **A stalemate.** Two renames that each hold their kernel's mutex cannot both be followed before either returns. A cure must refuse one with `ESTALE` before it commits, and hold its second walk until it has a turn that spans the cluster and the push.
  At 20 ms each that allows about 50 moves a second in all, and a dead holder stops them.
- **A mover that fails between its commit and its push.** The next survey finds the move, within 10 s, if a program works there. A cure is for the leader to log that a push is owed.
- **An `O_PATH` descriptor of a spare id** comes with no request, and a call can be sent back only once. Whoever enters a spare that way has right relative paths, and no `getcwd`.

**Tests.** These failed before: `jams::a_directory_that_is_looked_up_and_entered_*` and `a_move_is_followed_as_soon_as_*`, `places::its_path_is_the_old_one_or_the_new_one_*` and `a_chrooted_programs_*`, and
`crashes::dot_dot_leads_to_the_new_parent_*`. The simulator's `pushes` has the leader's side. The `restart` suite now gets its fresh id from a move into a covered directory.

## Notice before the commit

**The problem.** Three of the four forms above come from hearing of a move only after it.

**The rule.** A mover first gives *notice*, by the same route as a push, and waits at most 2 s for that (`cache/notices.rs`). Until the push settles the notice, or for 30 s, a mount that has the directory does this:

1. Each walk through the old parent asks whether the directory still has its name. If so it goes on, and has begun before the commit. If not it waits, with no lock, until the kernel has moved the directory.
2. So whoever finds the old name in the kernel began before the commit, and has it confirmed with the old id, even after the move. The kernel drops nothing.
3. An `O_PATH` open, or a call on its last try, is checked in the new parent too. Such an open that passed before the commit is sent back from its lookup.
4. The mount asks the same question every 100 ms, and so follows the move of a mover that has failed.

**Who waits for whom.** A notice waits for one question to a shard, and for no lock. A walk waits for that question, and then only for a committed move to be followed. So nobody waits for a mover that has yet to commit.
After 2 s a walk goes on unchecked, and the old name is no longer confirmed. That belongs to [the kept lock](#what-no-daemon-can-mend-a-lock-that-is-kept): by then the rename has returned, so the old id would be wrong, every other answer drops the name or fails the call, and the wait has no end.

**Not built.** A plain bar from the notice on would hold up every name in both parents for as long as the commit takes, or the fate of a dead mover is unknown. Holding every walk in the new parent would make a `stat` wait 2 s for a kept lock, where a spare id serves it at once.

**Cost.** A directory's rename makes one more round of the mounts that may have it.

**Tests.** With notices switched off, these failed: `places::a_working_directory_never_loses_its_path_*`, `jams::a_path_descriptor_that_is_opened_*` and `jams::a_move_is_followed_though_its_mover_stops_*`.
`jams::a_working_directory_has_a_path_while_*` kept the old parent's lock until the path had changed, so nothing could have passed it. It now lets go after 50 ms. Its first rewrite passed with no notices, because the old name had a lifetime, whose eviction barred the parent.

### Movers take turns

A mover gives notice, and then looks whether it has one from another mount. The last to look in any ring does, and is sent back with `ESTALE` before it commits (`ops/turns.rs`). Its second walk has no lock yet, and waits there,
for 2 s at most, until it can give notice and has none. Waiters are ranked by when they were sent back, and one keeps its notice only while all its rivals rank after it. So there is no turn that spans the cluster, as was feared above:
only mounts that have each other's directories meet, and a dead mover's notice counts for 2 s.

Medians in ms, of renames to another parent without pause, of directories that all five mounts hold open. Dev profile, four cores, 2 s, one run each. Two other tests shared the cores in the first column.

| | Notices alone | With turns |
|---|---|---|
| One mover | 18 | 12 |
| Three movers | 122 to 171 | 51 to 56 |

The cost is the kernel's one retry, so a rename that then loses its target's parent could give `ESTALE`. With one node removing and making that parent and another moving directories, none of 239 did.
A rename over a directory is not sent back: a second try takes that directory's name even if it then fails, and can meet N12. `jams::two_mounts_that_move_each_others_*` failed before.

### A new parent that another mount covers

This was taken for a departure. But our thread can walk a copy of the mount that has no others on it (`open_tree` without `AT_RECURSIVE`), and the kernel's names are the same in every copy.
`renames::a_rename_is_not_refused_for_an_ancestor_before_a_move_into_a_covered_directory` failed before, and `places::a_working_directory_follows_a_move_into_*` is new. The `restart` suite now gets its fresh id from a kept lock.

### What is open

Exchanges, and the renames that could not take turns, were [mended later](k8-exchanges-and-stalemates.md).
Calls of the old name or the new one that race a move have [an entry of their own](k8-replies-that-took-a-path.md).

## What a tester tried

Three nodes moved, nested, exchanged and replaced directories that programs on all three worked in, for about five minutes, partly through pauses, cut links, reloads and crashes. `..` and the names were right after each rename.
So were the paths, but for one run: within 0.6 s of a crashed daemon's restart, `/proc/self/fd` there showed an old path after one rename, and a deleted one after the next. That mended itself.
Two attempts to repeat it failed, and the cause is not known. The node may still have been out of touch.
