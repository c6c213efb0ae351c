# K8: the cures gave errors to plain programs, and could freeze a mount

**How it showed.** A fault trial that allows no error saw a rename of a directory give `ESTALE`, long after its fault. This entry is an attack, by a model that had not written them, on
[turns](k8-exchanges-and-stalemates.md) and on [the rules for replies](k8-replies-that-took-a-path.md).

**The class.** The kernel hides one `ESTALE`. Any rival now spends that, so a last try is common, and whatever can refuse one needs only a single race.

| What went wrong | Cure | Test |
|---|---|---|
| A last try over a directory that was not empty got no spare id, and stayed guarded. Another node emptied and removed it. This was the trial's. | Only a working directory is reprieved. If even that has been removed, the change is repeated unguarded. | `retries::a_rename_goes_ahead_*` |
| A last try had lost its claim, by a reload or because its two names were one. Found by reading. | It is known by its names, which outlast a reload, and is not sent back. | None |
| An `open` met two moves. | Where nobody works, a last try gets a spare id. `fchdir` refuses that, since `getcwd` would fail there. | `workplaces::a_last_try_to_open_*` |
| A lookup of a working directory's *true* name gave `EINTR`, during or just after its own mount's rename. | It gets the directory's id. | Only the loops below. A test of the form that comes after the rename passed on the old code, and was dropped. |
| `fchdir` into an endangered directory whose id the kernel had forgotten looped without yielding. The whole mount stood still for 2 to 8 s. | There is nothing to wait for then. | `workplaces::entering_a_directory_*` |
| The wait for attributes' lifetimes came while nothing vouched for a mover's old names. Found by reading. | It comes after the walks have been drained. | None |

The three tests failed before.

| Option | Why not |
|---|---|
| Keep every reprieve, and only repeat the change | A paused mover's claim runs out, and its target can then be moved. The price is that a rename which is sent back, and fails with `ENOTEMPTY`, takes its target's name for a moment, and so detaches mounts below that. |
| Have the `open` wait in its lookup | It holds the very name that the following must look up. |
| Have `rmdir` yield to claims | It would keep a lock that a following needs. So a last try whose source is removed still gives `ESTALE` if a program works in its target. |

**Numbers.** Ten to fifteen processes on five mounts made, removed, renamed, exchanged and opened two directories' names. Dev profile, four saturated cores.

| | Calls | `EINTR` | `ESTALE` |
|---|---|---|---|
| Each enters what it opens: 0.2.0, whose `getcwd` could fail | 8,895 | 0 | 0 |
| The same, before | 7,434 | 24 | 8 |
| The same, with the first two cures and most of the fourth | 27,421 | 3 | 13 |
| Nobody enters, before | 7,372 | 0 | 0 |
| The same, after | 20,869 | 0 | 0 |

So the loop did not show the trial's failure: its history did. The `EINTR` that is left is for a directory that had no notice, being younger than the rename, or that the mount first met under one.

**Faults,** with attribute lifetimes and nobody entering. No call failed, of about 15,000, over a pause of 5 s, five reloads, a cut link, a killed node and a cut-off one.
Beside the last the slowest call took 2.6 s, and 2.3 s in 0.2.0. A starved thread was not tried.
The trials `tangle` and `crash-loop` kept every promise. But after 7 of 25 crashes a call waited over the target of 4 s, and an exchange of directories for 11 s, with other tests on the same cores.
In 70 moves of directories that had been calm for over a second, with four programs in each, `getcwd` and `..` were always right. Two lookups gave the fourth row's `EINTR`, and none in 137 moves after its cure.

**The two departures** were examined by reading only, and stand. But neither need last so long. A name that a failed lookup has dropped could be put back at once, with no shard.
And a notice's 2 s is a choice between a late `getcwd` and a wait for the mover's lease.

## Later

**An overlay's lookup** of the old name gave `EINTR`, since an overlay may walk with a lock, and so was not checked against notices. `ovl_lookup` holds none in the layer, so it now is. `workplaces::*_an_overlay_looks_up_its_old_name` demands one try, and failed before.

**With no notice,** as after a lapse, a walk can only be made to start again. `ESTALE` was tried on Linux 7.3, and dropped the name. But that kernel keeps it for `ECHILD`, after which `fs/namei.c` repeats a walk with references.
The second walk waits in its first `GETATTR` until the move has been followed. If the kernel had already repeated the walk, because a name or a mount changed in its first microseconds, the program sees `ECHILD` where it saw `EINTR`.
A first version restarted our own thread too, which then waited for the move that it was to make.
`workplaces::a_working_directorys_old_name_is_absent_*` failed before, and is expected to fail before 7.3.

**`fchdir`** of a last try's descriptor is still refused. `workplaces::a_moving_directory_that_a_last_try_has_opened_can_be_entered` is expected to fail.
