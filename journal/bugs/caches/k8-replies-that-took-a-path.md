# K8: our own replies took a working directory's path

**How it showed.** While another node moved a directory, `getcwd` there gave `ENOENT` for a moment. [Notices](k8-dot-dot-is-the-old-parent.md#notice-before-the-commit) had mended that for a program's walk, and left every other caller.

**Cause.** In `fs/fuse/dir.c`, `fuse_dentry_revalidate` has a name dropped for every reply but the same id, `EINTR` and `ENOMEM`. `fuse_rmdir` and `fuse_rename_common` drop it for `ENOENT` and `EINTR`, and a rename drops its target's too.
So does a listing that shows another inode under the name. The earlier fixes listed the callers that were safe, and gave all others the harmful reply.

## The rules

1. **No reply takes the name of a directory that lives on, and that a program works in** (`ops/workplaces.rs`). A change's lookup gets the old id if a notice vouches for it, and any other lookup gets `EINTR`.
   A change gets `ESTALE` for `ENOENT`, and its second walk waits for the move. A second try gets no spare id for such a directory. A listing leaves out the attributes of whatever has a directory's name.
2. **Nobody enters a directory whose name may be dropped.** Threads that have been let in are waited for before `/proc` is read, and a later `chdir` or `fchdir` waits until the name is back. The scan of `/proc` also looks at processes that are born during it.
3. **No lookup outlasts a move.** It does not say which directory it confirms, so once the name means another, either answer may drop one. The old parent is closed, and the walks that have passed it end their step, before the kernel moves anything (`drain_walks`).
4. **Under a notice, no try stays in a spare id.** A call that may be on its last try is sent back like any other. Most have a try left, since a refusal is remembered for a minute. The rest get `ESTALE`.

Rules 2 to 4 rest on a `GETATTR`: of the directory itself, of its old parent, and of its new one. A directory whose attributes have a lifetime lets threads in unseen.

| Option | Why not |
|---|---|
| `EINTR` for any live directory, without asking `/proc` | After a lapse, the first lookup of each old name would fail, though nobody would miss the name. |
| Always confirm the old name, and refuse the caller's next request | `O_PATH`, `mkdir` and `readlink` send none. |
| `ENOENT` from the `GETATTR` by which a change checks its parent, which drops nothing | The commit can come between that and the change. |
| Mark the walks that a move overtakes, and give them `EINTR` | Under load that is any walk through two directories that are being exchanged. Waiting fails none. |
| A time limit on rule 3 | It brings the bug back for a starved thread. So the mover waits for that thread, as walks through the old parent do. |
| Give a last try the directory's own id | `__d_unalias` only tries its locks, so that can give `ESTALE` too, and a late reply could undo a later move. |
| Hold notices back until last tries are over | It would make the error rarer, and add a wait that movers' turns can close into a ring. |

**Cost.** Each `GETATTR` of a directory notes its thread. A call that loses a race for a live directory's name waits for a `stat` and a scan of `/proc`. In 20 s of `baton check run calm` there were 38 scans, with a median of 73 ms and at most 218 ms.
That was the dev profile, with five nodes on four saturated cores of a machine that ran seven other jobs. No call was sent back from a spare id, and none failed.

**Tests.** The first six in `coherence/workplaces.rs` failed before. Rule 3 has none that did: nothing holds a thread between finding a name and asking about it. Nor has rule 2.

**Found by a test.** After a crash the daemon has only the hash of a directory's place, so it did not wait for the old parent's lock. A listing that the last daemon had answered then moved the directory back to its old name.
The first such move now passes the lock of every directory, once, and waits for any that is kept. `crashes::a_working_directory_that_was_moved_during_a_crash_*` failed before.

**Wrong guesses.** A daemon that is stopped during the rename was meant to show a mount with no notice, but the old code passed that test. So it did when a file took the old name and was listed at once: a listing gives only what tokens vouch for.

## What is left

- The `EINTR` and the `ESTALE` are [known errors](../../../docs/known-issues.md#errors-and-waits).
- Once the kernel has [kept a lock](k8-dot-dot-is-the-old-parent.md#what-no-daemon-can-mend-a-lock-that-is-kept) for 2 s, the name is dropped after all. Otherwise every lookup of it would fail for as long.
- A program that is [hidden from the daemon](../../../docs/limits.md) is not seen to work anywhere.
- A directory that is only open, with nobody working there, can show as deleted in `/proc/self/fd` until its move has been followed.

## `EINTR` in place of a second `ESTALE`

This was weighed for K8, N10 and N12, and not built. A preloaded library failed each call once with `EINTR`:

| Call | Repeated by | Failed in |
|---|---|---|
| `open` | Python, Rust | |
| `rename`, `rmdir` | | Python, Rust, `mv`, `rmdir` |
| `chdir` | | Python, Rust |

- For `EINTR`, `fuse_rmdir` and `fuse_rename_common` drop the call's names. That takes a working directory's path, which is what the `ESTALE` is there to prevent. So an honest error would become a wrong `getcwd`.
- The daemon does not know that a try is the last. It knows only that the thread was refused within a minute. A first try that got `EINTR` would fail in C, where the kernel now repeats it unseen.

So only a way to succeed is a gain, as [for `creat` and `openat2`](../names/n10-open-with-create-gave-estale.md). FUSE refuses `ERESTARTSYS` as a reply.

## A lookup that must fail

If the name's shard cannot be reached, a lookup that is to confirm it must end with an error (K8+c). Linux 7.3 passes `EIO` on, and keeps the name. On 6.1 the name is dropped, and `getcwd` fails until the next survey.
Which release changed that is not known. So before 7.3, the name of a working directory or of one above it gets `ENOMEM`, and the log says why. That costs a scan of `/proc`, and a misleading error for a call that fails in any case.

The only other replies that keep the name are worse. The same id may be an old answer, and `O_PATH`, `mkdir` and `readlink` ask nothing more. `EINTR` makes Python, Go and Rust try again for the whole outage.

**Test.** `workplaces::a_working_directory_keeps_its_path_when_a_cut_off_node_fails_to_look_it_up`. On an emulated 6.1 it failed before, and passes now.

### Why it cannot be `EIO`

This is from `fuse_dentry_revalidate` in `fs/fuse/dir.c`, at Linux's commit 006ff7498fe8. After the `LOOKUP` it has three ends:

| Our reply | It returns | The caller gets | The name |
|---|---|---|---|
| `ENOMEM` or `EINTR` | that error | that error | stays |
| any other error, another id, or bad attributes | 0 | the answer to a fresh lookup | is dropped, and mounts below it are detached |
| the same id | 1 | success, so far | stays |

So `EIO` with the name kept needs the third row, and a later request to fail. An `open` with `O_PATH` sends none, nor does a `mkdir` that finds the name, or a walk into a mount on it. Each would answer by a name that may be false.
An earlier request does not help: the parent's `GETATTR` gives `EIO` when it can, but it may have been answered before the outage, as in the test.
To put a dropped name back takes a second lookup. `getcwd` fails until then, for as long as anybody has the parent's lock, and the mounts stay detached.
