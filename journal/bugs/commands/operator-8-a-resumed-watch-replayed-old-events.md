# operator-8: a resumed watch replays old events (open)

**Found by** a tester of the operator's tools (a model), on 0.4.0 with real processes.

A consumer of `watch --since 3s` resumed from the cursor of its first line, and got events from before the first run began.

## Cause

The time was only a filter. Each shard's position began at 0, and moved with that shard's first step.

## A fix that was undone

"Keep the time of --since in the cursor" did that. But the time then filtered every later run, so [a wrong clock hid new events](../../../journal/bugs/commands/salvor-2-salvor-3-a-cursor-keeps-its-time-for-good.md), and 0.4.0 refused such a cursor.

Left to try: drop the time for each shard once its position has moved. Turning the time into positions before the first line would let one silent shard hold up the start.

## Test

`feed::a_cursor_of_a_run_that_began_at_a_time_gives_nothing_from_before_that_time`, in the suite `guards`, is expected to fail.
