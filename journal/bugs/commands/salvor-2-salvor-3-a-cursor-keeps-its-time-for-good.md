# salvor-2, salvor-3: a cursor keeps the time of `--since` for good

**Found by** a tester (a model), in the fix of operator-8.

**Seen.** A job ran `audit --since 1h --cursor-file` again and again. If its clock had been ahead at the first run, or a storage node's was later behind that time, it missed new events with no gap (salvor-2). After going back to 0.4.0, it could not read its cursor (salvor-3).

**Cause,** by reading. The time stays in the cursor, and filters every later run (`feed/src/cursor.rs`).

**Fix.** The fix of [operator-8](../../../journal/bugs/commands/operator-8-a-resumed-watch-replayed-old-events.md) was undone, since missing events in silence is worse than repeating some.

**Test.** None: the code has gone.
