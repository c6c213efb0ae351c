# Setting a slow node aside

**Problem.** A daemon with 2% of a core still renews its session. So it kept its tokens, and each change to what it had cached waited 3 s for a recall and then a window, or for a refresh without limit.
On eight nodes, healthy nodes' appends took up to 5.0 s, a scene's rewrite 6.7 s and a shared `flock` 43 s, for as long as that lasted. `baton status` gave no advice.

## Who is slow

| Signal | Why not, or why |
|---|---|
| Late recalls and refreshes, as shards see them | A healthy mount is late too while a page's read waits for a dead writer. And a slow leader harms others with no recall. |
| The round trip of a renewal | It would set a distant workstation aside for good. |
| The lateness of the mount's timers | A mount under heavy load is late too. Taking its caches away would add to the load, and keep it late. |
| **The same, while its thread has had under 5% of a core, beside the upper quartile of the others** | Chosen. It needs no new message, and sets nobody aside where all are slow. |

The first sampler slept for one fixed time. A throttled thread wakes as its quota is refilled, so with a period of 150 ms a sleep of 157 ms always ended in time, and the simulator's tests failed. It now cycles through four lengths.
A median of seven samples took about 6 s to notice, since a starved thread takes few. It is now that of the last 1.2 s, and of three at least.

## What it loses

The plan was to give it no window at all. That cannot serve programs:

- A mapping, a running program, `sendfile` and any descriptor that was opened for the page cache need pages. Pages have no lifetime, so they may be filled [only inside a window](../../bugs/caches/k14-pages-filled-out-of-touch.md).
- An append takes the kernel's size for its position without asking. With no window that would be wrong, or the append would be refused again and again beside a busy log.

So it has windows only while a file is open, as in maintenance, and shards grant it no read token. What is left is the refresh of a file that is open there.

| Longest wait on a healthy node, s | Append | Rewrite of a scene | `flock` | Directory's move |
|---|---|---|---|---|
| No fault | 0.07 | 0.02 | 0.12 | 0.05 |
| Before | 5.0 | 6.7 | 43 | 4.0 |
| No tokens, and closed files weeded out early (three runs) | 3.6 to 6.0 | 3.3 to 4.7 | 3.0 to 8.2 | 3.5 to 4.5 |
| And a revocation after each refresh of 0.3 s, once it had been set aside | 2.3 | 4.2 | 14 | 0.02 |
| As it stands, over the whole run | 3.5 | 3.0 | 29 | 3.6 |

These are debug builds on four cores of a saturated machine, 30 s a run, with a CPU quota of 1 ms in 50. The slow node itself keeps appending, locking and reading the same files.

Without tokens it still waited for two windows, since a leader began one revocation only after the last, and the mount watched the file again in between. A slow mount's now overlap.

**Revoking after 0.3 s of any refresh lost** ("Set a starved mount aside" has it). A daemon with a seventh of the time, which would have finished, was revoked three times a second in `baton check run starve`.
It never caught up, an append there gave [`EINTR`](../../bugs/caches/x12-position-after-a-lapse.md), and the render job's p99 was 23 s. Now only a mount that has left a call unanswered is revoked, as before.
One run in two still had 61 revocations, where the old release had none. The likely cause was that a mount between windows asked to be revoked, as one does that cannot reach the council. It no longer does while it is renewing, and four runs then had one or two each.
The render job's p99 is 24 s with the old release too, since every node appends to a manifest that the slow one has open.

**A revocation does not make the supervisor drop pages** if the mount goes on renewing. A daemon that is too slow to purge would then show a mapping old bytes after the writer's `close`.
So after a revocation a slow mount takes no new window until its purge is done, or the present window has ended. A mount that is not marked still lacks that rule.

## What stands in the way

The target was twice the quiet wait. It is missed for files that the slow node keeps open.
Of its 20 ms a second, the mount's thread got 3.0; the survey of working directories took 5.2, the shard role 3.3, the council's 3.1 and the store 3.2.
Its own calls took 4 to 6 s, so the log was nearly always open there, and a refresh took longer than a window. Then either the writer waits for a window, or the slow node's append fails or leaves a wrong position.

With a revocation after each 0.3 s it finished no call at all, and each of the others' 77 appends waited for a window. Before, 42 of 96 had waited, for longer: the log was held up nearly all the time in both.
It was set aside after 8 s there, since the machine's load raised the threshold. The scene's rewrite is a `write` and an `fsync`, and probably waited for a window twice.

Not built:

- Leaving a read-only descriptor that goes past the page cache unwatched, behind a shut gate. It would spare the scene's writer. But `FIONREAD` and a load beyond the old end would be wrong, as they are out of touch.
- Making the slow node wait before it opens a file again on which it has held others up. That would make the waits rarer, and no shorter. So would a rest with no window after each revocation that it has not kept up with, at the risk of `EIO` there.
