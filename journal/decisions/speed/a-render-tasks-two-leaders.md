# What a render task costs its two leaders

**Problem.** [`render --fsync` did fewer tasks with more threads](../../bugs/stalls/farm-3-more-load-gave-less-work.md). All tasks share the frames' directory and the manifest, and each of those has one thread.

**Method.** A release build with counters for each kind of request, on one machine with round trips of 2 ms. It ran 40 real mounts with four threads each, and 400 workstations of `baton bench crowd render`, with and without each change.
The machine was at a load of 150 on 32 cores, so only the counts mean anything. Each is from one run. Profiles of 400 real nodes gave the rest.

**Wrong guess.** We looked for a large part in the profile. Under `crowd create --rename` there is none: sockets and TLS are 26% of the thread, applying 14%, and the token table 10%. That load did 2,300 tasks a second with 400 or 1,000 mounts.
It has no unlinks, no `fsync` and no kernel, and those bring the costs that grow. So `crowd` now has a `render` load.

## The manifest

It took more messages than the directory did.

| For each task | 40 real mounts, before | After | 400 workstations, before | After |
|---|---|---|---|---|
| looks and opens | 3.0 | 3.4 | 3.1 | 3.0 |
| the append, and its `fsync` | 2.0 | 2.2 | 2.0 | 1.9 |
| `Settle` | 2.1 | 0.7 | 1.3 | 0.06 |
| refreshes | 4.3 | 1.4 | 3.4 | 1.4 |

The real mounts' second column is from a build that missed the first of a caller's two looks. That has been mended, and not counted again.

**A look that is part of an `open` for writing says so.** A mount that is shown a file may hold it by `O_PATH`, so it counts as a reader, whom [no overlap spares](overtaken-appends.md). That lasted from its `LOOKUP` to its `OPEN`.
If a refresh met the `open`, it lasted until the `close`, since the kernel's reference passed for such a descriptor. So each append waited for the slowest of all who were opening the file.

| Option | Verdict |
|---|---|
| Take every look by a mount that has appended for an appender's | Not built. `statx` with `AT_STATX_DONT_SYNC` could then show an old size where it does not today. |
| Send no watch, and look for a path descriptor a moment later | Not built, for the same reason. |
| **Read the caller's flags from `/proc`, and send the `Open` that would follow** | Chosen. The mount becomes two round trips sooner what it was about to become. No message is new. |

It is done only for a log whose last append here met another appender, so appends that take turns still borrow the token. It needs Linux 6.16, and a caller that uses `open` or `openat`.

**The last append waits to be overtaken.** With over 16 mounts to refresh, and an overlap within the last 100 ms, it waits 0.25 ms for each of them, up to 25 ms. That is about what their refreshes cost.
By itself, in the simulator, it takes 100 mounts that each append once within 0.5 s from 3,763 refreshes to under 800.
So the last append of a burst can take 25 ms longer. In the table of costs, 64 mounts that append four times take 27 round trips, not 11, with half the refreshes. If they open and close the file each time, they take 33, not 17. A lone append does not wait. Sending the refreshes in growing waves would need no timer, but would cost every lone append three more round trips. It was not built.

## The frames' directory

**A look no longer holds changes up.** The leader builds the answer to a `stat` or a listing at once, and holds it until what was kept through the changes so far has been recalled. To the mount that is a slow network.
[We had rejected that](../../bugs/stalls/surge-3-a-busy-directory-after-a-new-term.md), since a request is held for only 300 ms and its retry must begin again. So after three rounds in a row of over 120 ms the leader falls back to making changes wait.
A dead mount makes one slow round, not three, so it no longer stops the directory for 2 s whenever somebody looks. In the test, a create and rename beside one stuck holder and a viewer took 3.1 s, and now take under 50 ms.

**Marks are found by hash, and those of the leader's own mount are kept apart.** On 400 nodes, about a third of the thread was in `kept_through` and the searches under it. We put that down to `is_held_here`, which each change calls, and which went through every outstanding unlink.

**A mount reports once for a run of changes** that its kernel has caught up. It used to send an empty `Return` for each change whose successor took over 150 ms, which is when its leader could least afford one.
That was 3.9 of the 15.3 requests of a task under `crowd render`, and is now 1.3 to 2.1. Marks stay a little longer, so a look recalls a little more.

## What stands in the way

On 400 real nodes, with these changes and [those for overload](../../../docs/overload.md), `render --fsync` did 833 tasks a second with four threads and 964 with sixteen. It had done 718 with four. Each is one run, on different machines.
A task took 12.7 requests, not 17, and its record 35 ms, not 121. **The target of 1,000 is missed, and the limit is the directory's thread.** Of 12 s it ran for 8.2 and waited for a core for 3.5, which is 0.8 ms a task.
Copying was 9% of that time, and no other function of ours reached 8%.

- A task is still four commits and a lookup at the directory's leader, and one commit, four queries and a refresh at the manifest's. The lookup is of the rename's target, and [must be made](round-trips-of-a-tasks-writes.md#a-renames-target).
- The rest of the profile is flat. Copying large futures is 2% of the thread, and allocating 12%, in many small places. Raft already sends an entry to only two followers at once, with all others of its turn.
- A mount that has kept nothing still sends one `Return` after its last change. Only the leader knows that there is no mark, and the answer has no field to say so.
- A new term still sends the first answer to each mount the slow way, which makes the directory's changes wait.
- A `Purge` that takes over 300 ms begins again at each retry. Sharing it safely needs a number in the request.
