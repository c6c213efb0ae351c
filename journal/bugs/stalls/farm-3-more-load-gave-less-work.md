# farm-3: more render threads gave fewer tasks

**Who found it.** A tester (a model), on [400 nodes](../../measurements/0.4.0-at-400-nodes.md).

**How it showed.** `render --fsync` flat out did 358 tasks a second with one thread on each mount, and 185 with four. With [SURGE-3](surge-3-a-busy-directory-after-a-new-term.md) mended it did 718 with four.
A task then took 17 requests to shards and 2.6 recalls, and each change in the frames' directory about 130 ms.

**Causes.** Five costs grew with the crowd, or with the leader's lateness.

1. Each change went through the marks of all unlinks that were outstanding in its directory, to learn whether the leader's own mount had one.
2. Whoever looked at the directory held up the answers to all its changes, until an instant at which nothing was left to recall.
3. A mount on its way to opening the manifest counted as its reader, so every append waited for dozens of refreshes.
4. Each gap between two appends cost a refresh of every mount that had the manifest open.
5. Once a change took over 150 ms, its mount sent a further request to report the one before it.

**Fix and figures.** [What a render task costs its two leaders](../../decisions/speed/a-render-tasks-two-leaders.md) has them, with the options that lost. [farm-2](farm-2-a-late-leader-revokes-healthy-mounts.md) has two more such costs.

**Tests.** The first cause has none: it allocated little, and sent nothing.

| Cause | Test |
|---|---|
| 2 | `busy_directories::changes_go_on_while_a_viewer_waits_for_one_mount`, in the shard's `leader` suite |
| 3 | `appends::an_overtaken_append_waits_for_a_mount_that_looks_at_the_log_unless_it_is_opening_it_to_write`, in the simulator |
| 4 | `appends::appends_that_overlap_only_now_and_then_refresh_few_of_those_that_only_write` |
| 5 | `tokens::a_mount_reports_that_it_has_caught_up_once_for_a_run_of_slow_changes` |
