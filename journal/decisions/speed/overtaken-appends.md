# Appends to a shared log

**Problem.** Each append waited until every other mount that had the file open for writing knew the new end, which keeps [positions right](../../bugs/caches/x12-position-after-racing-appends.md).
Beside 400 holders that cost the leader 4.7 ms an append. And a contended file got no token, so one record of the main job took six round trips in a row: the lookup, the check of permissions, the `open`, two for the commit, and the `fsync`.

## Overlapping appends

| Option | Outcome |
|---|---|
| Wait for no mount that only writes, for a second after any overlap or beside over 16 of them | A prototype went from 5,300 to 23,000 appends a second by 400 holders. Refused: positions were low for that second, even for appends that took turns. |
| Release an append's wait once a later append has been applied | Exact. Not built alone: the last of each batch would wait for one more commit. |
| **Release it once a later one has passed its rehearsal and been proposed** | Chosen. That call is under way until it has settled or been overtaken, so any append that finds an old end overlaps it. |
| Keep idle holders' kernels from appending, by holding the file's lock there | Not built. It is the only way that we know to spare a lone append its message to each holder. |

Readers are waited for as before, and so is a mount that has [missed any change but an append](../../bugs/caches/scribe-2-an-append-excused-a-truncation.md). A mount says in its `Open`, or in its answer to a refresh, that it only writes. Three things had to follow.

- A reader's `Open` is recorded at the instant of its answer. In the prototype a wait came between, in which a late `Open` for writing could hide the reader.
- The last appender's own kernel has the wrong size if its append landed beyond that. Its rival's settlement used to mend that by chance. It now raises the size itself.
- A range lock from `SEEK_END` counts from the kernel's size, so on a mount that only writes the daemon looks at the call.

If the overtaking append fails after its rehearsal, as with a lost lease, the leader's next tick refreshes the others. That was so already for an appender that died in its call.

Two older faults showed on the way. A new leader heard of appenders only after it had begun to serve, so its first append could return unsettled; they are now named with the open files.
And a descriptor that had appended eight times asked for the write token once a second, only to give it back: a lone append beside 63 holders took 131 requests and 3 commits in the simulator, and now takes 65 and 1.

## Appends that take turns

| Option | Round trips for a record | Outcome |
|---|---|---|
| An `Access` token for the log, and a look at the caller's flags in `/proc` | 4 | A prototype gained 7% flat out. Not taken: every change of attributes needed a recall outside its footprint. |
| **Lend the file's own token from the lookup to the `close`** | 3 | Chosen. The token means what it always has. A rival that arrives meanwhile pays one recall. |

No loan is made within 2 ms of a change, or while another mount has one, so a storm of appends makes none.

## Figures

In the simulator's table of costs, 64 mounts that each open, append and close four times went from 1,087 requests to 831.

For 8 mounts the same row went from 24 syncs to 30, and from 21 round trips to 18. A batch of commits costs three syncs. When every append waited for every other mount, all moved in step, and four turns made eight batches: the first to arrive, and then the rest.
Now those that are overtaken go on while the last one settles, so the same 32 commits fall into ten batches. It is 30 for 64 mounts too, so it does not grow. Undoing it would mean waiting for company.

## When records overlap

At 400 machines the record [went from 61 ms to 197](../../measurements/where-the-time-goes.md). It is the rate that matters, and not the number of mounts: 12 real mounts with round trips of 3 ms took 14 ms at 5 or 45 records a second, and 55 ms at 90.
Once a record lasts longer than the gap between two, each has rivals, and `baton explain --recent` showed these round trips in a row.

| Call | Alone | Among rivals | Why |
|---|---|---|---|
| attributes, access control list, `open` | 1 | 3 | Another mount has the loan. |
| `write` | 2 | 5 to 6 | It recalls that loan, commits, and only then asks to settle. The borrower counts as a reader after its recall, and so is never spared. |
| `fsync` | 0 | 4 to 5 | It finds another mount's append last, and settles that with every mount that has the log open. |

Each of those waits is for the slowest of several mounts, and longer records overlap more. Three changes follow.

| In [`render_farm`](short-leases.md#figures) with 400 mounts, ms | Median | p90 | p99 |
|---|---|---|---|
| before | 25.4 | 48 | 243 |
| all three | 18.2 | 33 | 52 |
| without: no loan for 2 s after one had to be recalled | 20.9 | 40 | 57 |
| without: an `fsync` leaves another mount's append to that mount, as far as those that only write go | 20.3 | 36 | 51 |
| without: the leader starts the refreshes as the append is applied | 20.1 | 35 | 53 |

With 8 and 64 mounts the median is 9 ms, before and after. The first row also lacks short leases, and so has a busier leader.
The frame, its rename and the unlink take 16, 6.5 and 6.5 ms with 8, 64 and 400 mounts alike, so what they gained on real machines is not in the protocol.

**On real mounts those three gained nothing at first,** since the simulator's kernel has no walks. A mount that has been shown the log, and is still on its way to `open`, holds it by its path. It counted as behind, and its refresh
asked the leader again. Now a new watcher starts at the version of the last append, and a file that is only held by its path takes its size from the refresh's own message.
Twelve real mounts at 90 records a second, with round trips of 5 ms, then took a median of 59 ms and a p99 of 76, where the old build took 71 to 78 and 101 to 116. That is a debug build against a release build, on a busy machine.

**Left.** Overlapping records take seven or eight round trips, where a lone one takes three: three to open, two to commit, one to settle, and one or two for the `fsync`.
A mount that has been shown the log and has yet to open it counts as a reader, since it may hold it by `O_PATH`, and every append waits for it.

These changes also moved the table of costs. Eight mounts that each append four times take 16 round trips, not 18, but 109 requests, not 103, and 36 recalls, not 30. Sixty-four take 17 round trips, not 18, but 33 syncs, not 30.
We accept those rises for the shorter waits, and have not traced them one by one.
