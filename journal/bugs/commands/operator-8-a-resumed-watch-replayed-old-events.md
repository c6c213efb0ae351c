# operator-8: a resumed watch replayed old events

**Found by** a tester of the operator's tools (a model), on 0.4.0 with real processes.

A consumer of `watch --since 3s` resumed from the cursor of its first line, and got events from before the first run began.

## Cause

The time was only a filter. Each shard's position began at 0, and moved with that shard's first step.

## Fix

The cursor's text keeps the time, so a resumed reading gives what the first would have gone on to give. What a command and its node send each other is unchanged.

Turning the time into positions before the first line lost, because one silent shard would hold up the start.

## Cost and tests

0.4.0 refuses a cursor that has a time. The filter lasts for as long as the cursor is used, so it also hides the events of a node whose clock is set back to before that time.

`feed::a_cursor_of_a_run_that_began_at_a_time_gives_nothing_from_before_that_time` in the suite `guards`, and a unit test in `feed/src/cursor.rs`.
