# operator-5: `baton audit` forgot an earlier write

**Found by** a tester of the operator's tools (a model), on 0.4.0 with real processes.

A user ruined a file, a snapshot was taken, and a minute later she wrote again. `audit` then showed only the second write, so the runbook led to a snapshot that had the damage.

## Cause

A write replaced any like event in the feed's open page, which on a quiet shard can be days old.

## Fix

From level 10 it replaces only one of the last 2 s, and each snapshot closes the page. The time alone would not do: a steady stream of writes would carry its event past any number of snapshots.

## Cost and test

A program that writes less often than every 2 s now leaves an event each time, which shortens the record. Each snapshot can leave a page part empty.

`feed::a_write_stays_on_record_if_the_next_comes_after_a_pause_or_a_snapshot`, in the simulator.
