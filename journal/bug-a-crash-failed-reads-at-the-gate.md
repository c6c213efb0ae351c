# A crash failed the reads that waited at the gate

**Found by** an outside audit of the manual (a model): 0.1.0 served every read again after a crash.

**How it showed.** A `sendfile` on a node that was cut off waited at the gate. The daemon was killed, the cut was healed, and the call gave `EIO`.

**Cause.** The kernel knows a call that has been taken from the queue only by a descriptor's number. The file and the thread died with the daemon, so the supervisor failed every number.

**Fix.** From level 8 the ledger has each such call. The supervisor spares those, and the next daemon judges them like any other. The kernel gives an answer to the oldest call with its number, so a new call that gets the same number waits for the old one.

| Option | Outcome |
|---|---|
| Let them all go once the gate opens | A `copy_file_range` has already cut its length to the old size, and would report a false end. Not built. |
| Leave calls in the queue while the node is out of touch | Nobody then knows how long each has waited. Not built. |

**Cost.** Two writes to shared memory for each call at the gate.

**Test.** `mappings`: `gate::a_reader_at_the_gate_goes_on_after_a_crash`, which failed before.

## What is left

A call still gives `EIO` before `baton upgrade finish`, if the daemon dies as it is taking that call, or if the next daemon crashes too.
