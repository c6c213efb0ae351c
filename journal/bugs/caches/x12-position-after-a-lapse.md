# X12: the position after an append on a node that was out of touch

**How it showed.** One node has a file of 3 bytes open, and is stopped. Another appends 3 and closes it. Then the first appends 3, and its position should be 9. Unlike
[racing appends](x12-position-after-racing-appends.md), this call begins after the other node's `close` has returned. On a node that is in touch every form gave 9.

| Descriptor and call | 79df4b7 | With [the gate](../../decisions/correctness/a-gate-instead-of-false-sizes.md) |
|---|---|---|
| `O_RDWR` and `O_APPEND` | 9 | 9 |
| a first `RWF_APPEND`, with the file open for reading too | 9 | **6** |
| either kind, with no reader | 6 | 6 |

**Cause.** We took only readers to use the kernel's size. But every append does, and `RWF_APPEND` makes one of any write. That mistake was in five places.

| Where | Now | Test, in `mappings`, which failed before |
|---|---|---|
| The supervisor held a file's lock only if it was read, and known to be appended to. | It holds that of every file that is open for writing. | `a_first_append_by_its_own_flag_*`, `an_append_during_a_lapse_to_a_file_that_nobody_reads_*` |
| An `open` for writing went ahead without the council, and so after the locks had been taken. | It waits. | `a_log_that_is_opened_without_the_council_*` |
| A leader could promise to withhold a file that its own mount had opened for writing with no token. Its successor then went on after 0.4 s, within that mount's window. | Every `open` lifts the promise. | `appends_on_a_stopped_leaders_own_node_*` |
| An append that had not been held back went ahead. | It gives `ESTALE` unless its offset is the true end. | `an_append_that_a_lapse_has_not_held_back_*`, in an earlier form |
| A node in maintenance asked for a window only for readers. | It does for any open file. | none |

**Options.**

| Option | Result |
|---|---|
| Hold only files that are open for reading and writing | It leaves the commonest log, a shell's `>>`, wrong. |
| Refuse every append at an old offset, and hold none | A blip would cost `stdio` its line. That is kept for what cannot be held. |
| Let the lock go while this node has the write token | Not built. The token can be recalled before the refresh. |
| Begin to hold as the window ends, as before | 48 files took 9 ms and 1,024 took 97 ms on a loaded machine, which is all of the margin. So it begins 100 ms earlier, known appenders first, and the limit stays. |

**Cost.** A node that is out of touch used to go on writing to files that it did not read. Those writes now wait, as its reads do. With 1,024 files held, a write returned 0.34 s after the daemon was resumed.

## On the leader's own node

Its test passed at first with no fix: a quiet file's `open` brings a token, whose recall counts any handle. Only a file that is fought over shows it.

| Option | Result |
|---|---|
| Lift [the promise](../../decisions/failover/the-mount-that-died-with-the-leader.md) at every `open`, and no more | The commit "Withhold no file from a mount that has opened it for writing". The leader does not hear of a `close`, so a manifest had no promise until two more changes had come, and stood for 2 s after a death. Two of `succession::*` failed. |
| **That, and promise again once the file is closed** | Chosen (`shard/src/leader/opens.rs`). The leader asks its own mount, which takes no network, from 2 ms after the `open`. The model already made promises apart from changes. But the same two tests failed: they end the leader as `close` returns, before the release is served. With 20 ms between, they passed. |
| **And promise at the `FLUSH`, before `close` returns** | Chosen too (`client/src/closing.rs`), and they pass. Only the `RELEASE` shows that the descriptor had no duplicate, so if none comes in 5 ms, or an append comes first, the mount lifts the promise again. If another leader answers that, an append at an old end gives `ESTALE`. A mount does this at most ten times a second, or a loop of `open`, append and `close` would pay two commits each round. |
| Hold appends from when a successor could act | Not built. That is 25 ms after a connection breaks, and holding can take 97 ms. |
| `ESTALE` for an append that a new leader would place elsewhere | Not built. It costs no commit, but it looks like any append that was under way as the node stopped, so a blip would fail a task. |

**Cost.** On the one node that leads a contended file, an `open` for writing can take a commit, and its `close` another. That was not timed.
If that node dies with the file open, its other writers wait out the window, 2 s.

## Across a reload

Two refusals rested on notes that the next daemon did not get.

| Note | How it showed | Now | Test |
|---|---|---|---|
| A new leader has gone on without this mount | Only in the simulator. On a real mount the append must take its offset before the refresh, and be served after the handover. | It is in the handover. | `succession::an_end_that_the_straggler_has_missed_*` |
| The supervisor had no thread for some file | With 1,224 logs open, all 200 appends to unheld ones that began between two daemons left the position at 3, not 6. | The next daemon counts the files that it inherits. | `gate::an_append_that_is_not_held_back_between_two_daemons_*` |

Not passed on, and not tested: the first note after a crash, and the note of a hold that was given up because its refresh had failed.

Five nodes took turns at 16 logs for 45 s, closing duplicates, through 16 stops and reloads. All 13,560 positions were right, with no error, even before these changes.
With kills, 5 of 18,746 were one record low. We looked into one: the killed node's last append, which had failed, was committed just before. That is a race of two appends.

## A test that stopped its daemon too late

`a_copy_that_a_lapse_interrupts_*` once found a copy that had ended at the old end. `kill` only wakes the main thread, and the mount's thread serves calls until that one runs.
So the copy could lawfully end before the file grew. With the main thread starved, 30 of 30 copies ended after `SIGSTOP`, and none of 30 once `/proc` had shown the stop.
Six busy loops on four cores did not show it in 150 tries. The tests' `signal` now waits for the stop.

## Refusing appends beyond 1,024 files was undone

The trial `a_pause_of_five_seconds_costs_no_error` failed with seed 3882029792: the paused node, which holds thousands of files open, gave one append `ESTALE` just after it was resumed.
It had passed three times with that refusal. By reading, the cause is the refusal for a node with over 1,024 files open for writing; the failure was not repeated. A short pause must fail no call, so that refusal is gone.
Files that have been appended to are still held first. An append to one beyond the limit can again leave its position too low, and its two tests are expected to fail. A cure must hold every file, with no thread for each.

## Distrust by default

The undo was right, but not its last sentence. That refusal had one flag for the whole mount. So, by reading, it also hit a file that *was* held, whose append had taken the lock before the pause.
That is a [race of two appends](x12-position-after-racing-appends.md), and must go on. The deeper mistake was that every append was trusted unless a note said otherwise, and notes can be lost.

Now a file's appends are distrusted from when its doubt falls due, until its lock has been given up after the refresh (`cache/lapse/writers.rs`). Meanwhile one that is not at the true end gives `ESTALE`.
The one exception takes evidence: the supervisor saw the file's *holder* at the lock, in its kernel stack, before the doubt fell due, and that thread still lives. Then whoever has the lock began earlier.
The supervisor leaves the list of those at the end of its table, so the next daemon has it after a crash too, with no change to the handover.

| Option | Result |
|---|---|
| Hold writes at the gate | Only `FAN_PRE_ACCESS` covers them. It needs `SB_I_ALLOW_HSM`, by which a file system opts in, and we know of no kernel whose FUSE does. |
| `io_uring`, or anything else with no thread | Not built. `fuse_direct_write_iter` takes the lock and then the size, and asks nothing first. A task must sleep with that lock, and a ring's workers are threads too. |
| A thread for every file that is open for writing | Not built. The trial has 20,000, which at 97 µs each take 2 s, of a lead of 100 ms. The default `vm.max_map_count` allows about 16,000. |
| **A thread for every file that is known to be appended to**, up to a third of what the machine allows, and for 1,024 others | Chosen. That is 5,460 by default. One that comes late still makes later appends wait. The limits now decide between a wait and an error, and never make an answer wrong. |
| The holder notes the time itself | The commit "Refuse an append after a lapse unless it was held in time". It could stall between the note and its call. |

| Test, in `mappings gate::an_append_*` | Position before | Now |
|---|---|---|
| `that_a_lapse_has_not_held_back_*`, `that_is_not_held_back_between_two_daemons_*` | 3 | 6 |
| `that_a_crash_lets_go_*`, `whose_holder_was_killed_*` | 6 | 9 |
| the last, after a truncation, which no refusal used to cover | 6 | 4 |
| `to_the_last_of_many_files_*` | no holder came | 9, with no error |

`from_before_a_lapse_*` makes the trial's case on purpose: an append that is under way as a node with 1,030 open files stops.

**An append that overtakes its holder.** Linux lets a new call take a free lock ahead of a waiter that has yet to wake. So a write or `fsync` that spans the lapse is now answered only after the refresh, and
any other call that gives the lock up earlier voids the holder's record. That is by reading: the two tests `straight_after_*` passed before the change too.

**Not covered.** A supervisor of 0.2.0 leaves no list, so the one reload that upgrades from it trusts its holders, as that release does. Otherwise an upgrade would fail racing appends.
A trial node with no gate refuses nothing, as before.

## Seen in a trial on a starved machine

`a_pause_of_five_seconds_costs_no_error` in `faults` failed once (`BATON_SEED=15460651204181619131`). One append of 392,654 calls gave `ESTALE`, on the paused node, as the pause ended. Nothing was wrong or lost.
The trial shared its cores with two builds, at a load of about 300 on 32 cores. It was not traced, and the trial is unchanged.

The guess is that the supervisor's holder did not reach the file's lock before the doubt fell due, so that the append counted as having slipped through. The code that decides that is as in 0.3.0.

## `EINTR` in place of `ESTALE`

A refused append has written nothing, and works when it is made again. Rust's `write_all`, Python and Go do that by themselves after `EINTR`, so the refusal now gives that. C's `stdio` and shells still fail, and the bug stays open for them.

A reviewer who had not written the change (a model) found two faults in it.

- **It blinded the tests.** They appended with `write_all`, and so did the checker. So no test could see a refusal any more, and two expected failures had left the list only for that reason. They now make one call (`write_once`), and those two are back.
- **One refusal would never have ended.** A call whose flags the daemon cannot see, on a descriptor with `O_APPEND`, is refused if it begins before the end. A runtime would repeat that for ever, so it still gives `ESTALE`. That is by reading, and has no test: it takes `RWF_NOAPPEND` through `io_uring`, on a node that cannot use eBPF.

## A log that is opened too late for a holder

`a_flapping_link_costs_no_error` failed once, on a slow machine (seed 353162767). One append of 147,375 calls gave `EINTR`. Nothing was wrong or lost. The rings of recent requests were not kept, so this is from the histories and logs.

| Time in s | What happened |
|---|---|
| about 25.29 | Node 3's window has 100 ms left, so its supervisor starts the holders. The log is open only for reading, and gets none. |
| 25.307 | A program opens it with `O_APPEND`. The reader's token lets that ask nobody. |
| about 25.39 | The window ends. That is when cached reads begin to wait. |
| about 25.47 | Node 2's append is committed, and node 3's is refused. |

**Cause.** The next holders start only as the window ends, which is too late to count. So a file that was opened in the last 100 ms had no protection, however quick the supervisor was.
We do not know what kept the append from being judged in the 85 ms that were left. It may have been the `open` or the write.

| Option | Result |
|---|---|
| **Such an `open` waits as a holder would:** until the window's end, and then for the file's refresh | Chosen (`outwait_missed_hold`). It checks after the handle has been published, so either the supervisor sees the file or the `open` waits. What is refused is unchanged. |
| Judge a write as it arrives, before it waits for anything | Not built. It does nothing for a write that arrives after the window's end. |
| The supervisor looks for new files throughout the 100 ms | Not built. It only narrows the gap. |

**Cost.** An `open` with `O_APPEND` in those 100 ms waits for the rest of them, and for the council if no renewal has come. It also waits for an overdue refresh of a file that is already being written here.

**Not covered.** A file that is created in that time, or opened without `O_APPEND` and then appended to by `RWF_APPEND` or `F_SETFL`.

**Test.** `mappings gate::an_append_to_a_log_that_is_opened_just_before_a_lapse_is_not_refused` gave `EINTR` in 4 of 4 runs before, and passed 20 of 20 after. The trial passed once with that seed, which shows little, since the timing is rare.
