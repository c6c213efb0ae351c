# K8: exchanges, and two movers that waited for each other

These are the last two forms of [K8](k8-dot-dot-is-the-old-parent.md) that involve a second directory.

## An exchange

**The problem.** A lookup that brings one directory to its new name drops the other, which the kernel still has there. `getcwd` gave `ENOENT` until that was brought too.

**The rule.** No directory is brought to the name of another that lives on (`ops/exchanges.rs`). If each belongs where the other is, a thread of ours calls `renameat2` with `RENAME_EXCHANGE`.
Its lookups get the ids that the kernel has, and its rename is answered without a shard (`cache/exchanges.rs`). Otherwise the other leaves first.
Such a thread is also known by its name, so that the daemon after a crash cannot take its rename for a program's.

That passed the old test, and left three holes:

| Hole | Cure |
|---|---|
| `vfs_rename` gives `EBUSY` for a mount point. | The thread tries again from a namespace of its own without the mount. Mounts on exchanged directories now stay. |
| A notice was settled on each mount as that followed. So the next mover could go while a third mount lagged, and left that with a ring of three. | The move is pushed first, and the notice settled afterwards, in the background. This was reasoned, and did not by itself make the test pass. |
| Our own lookup at the end of a following met an exchange by the same mount, and dropped a name. | It is refused with `ENOMEM`, which drops nothing, and repeated. |

A wrong guess was that the third came from the mover's own lookups. A log of every lookup showed none afresh after the drop, because the exchange hashes both names again.

## A stalemate

**The problem.** Two renames that each hold their kernel's locks cannot both be followed before either returns. A mover that saw a rival was sent back, unless it might be on its last try or was to replace a directory.
Then it went ahead, and after 100 ms one of the two gave way.

**The rule.** Any rename that sees a rival is sent back. Any rename by a thread that has had `ESTALE` first *claims* the turn of the whole cluster, in its walk, where it has no lock (`ops/turns.rs`).
A claim is a notice for the root, so it needs no new message. Two more ways into a stalemate were found by reading:

- A mount got a directory after it had looked for rivals. Now a lookup of one that is under notice waits while the mount has a turn, and a leader gives a standing notice to a mount that meets a young directory late.
- The shard moved another directory than the one of which notice was given. Now a first try names what it expects, or from level 7 that it expects no directory.

So the timer that gave way is deleted.

| Option | Why not |
|---|---|
| Always `ESTALE`, with no claim | A second try that finds other directories under its names would give that to the program. |
| Send back whoever sees a claim | Each claim would beget the next. A first try instead waits for up to 250 ms, with its locks. |
| Expect the very file that was found | Every race of two files' renames would claim the turn. |
| Send a rename back after its commit, and replay it | The second walk can fail, and the program would be told that nothing had happened. |

**What failed.** A claim was dropped when its source was found absent. But the kernel repeats a lookup that was to confirm a name, and `retries::threads_on_every_mount_*` then saw `ESTALE` in 2 runs of 5.
And a lookup that waited for a mover held the lock that the following of a forgotten directory needed, for 2 s. A mover no longer waits for that.

**Numbers.** In 15 runs of that test, twelve threads on four mounts made 5,656 tries, 3,311 of them under a claim. None gave `ESTALE`, and no mover went on unfollowed. Dev profile, four cores.
An uncontended rename waits for no more messages than before.

**What stays.** A notice or a claim counts for 2 s, since a mover that has failed must not stop all others (promise 5). One that is slower can meet another. Each then keeps its kernel's lock,
and after 2 s one goes on unfollowed, which is [the departure for a kept lock](k8-dot-dot-is-the-old-parent.md#what-no-daemon-can-mend-a-lock-that-is-kept). So it is beside a mount of 0.2.0, and for a trial node's hidden callers.
A mount that has missed moves while out of touch can have a ring, and drops one name for a moment as it catches up.

**A slow mover now renews its notices** every second, until it has been followed (K8+b). Others wait for it as long, and for 2 s more if it fails. A lookup still waits only 2 s, since the mover may be waiting for that.
A claim that has its turn is not renewed: behind a kept lock it would stop every move in the cluster. So a mover that is paused, or stuck between its claim and its request, can still meet another, as can one that has been waited for 20 s.
`crossings::a_move_that_meets_a_slow_one_is_followed` failed before.

## The mover's own mount

A lookup that was past the parent at the commit was told that the old name had gone, while the rename still waited for other mounts. `getcwd` failed there until the reply, in 2 runs of 3 of a hundred renames.
Now the mover gives itself notice too, lets such walks end before it replies, and keeps the parents closed until its kernel has let go of them.
That alone failed 7 runs of 10, since our own last lookup could also find the name absent. With that refused as well, none of 10 did. Its cost to a rename was not timed.

## Tests

These failed before: `jams::*_its_own_mount_renames_it_*`, `jams::working_directories_*`, `jams::a_mount_on_a_directory_*`, and `jams::two_mounts_*` over empty directories and after a lost race.
The simulator's `pushes` has the late notice. The waiting lookup and the thread that outlives a crash have no test of their own.
