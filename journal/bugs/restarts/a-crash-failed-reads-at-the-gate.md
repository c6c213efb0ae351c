# A crash failed the reads that waited at the gate (open)

**Found by** an outside audit of the manual (a model): 0.1.0 served every read again after a crash.

**How it showed.** A `sendfile` on a node that was cut off waited at the gate. The daemon was killed, the cut was healed, and the call gave `EIO`.

**Cause.** The kernel knows a call that has been taken from the queue only by a descriptor's number. The file and the thread died with the daemon, so the supervisor failed every number.

**Tried and removed** (e34646ff). The ledger had each such call. The supervisor spared those, and the next daemon judged them like any other. The kernel gives an answer to the oldest call with its number, so a new call that got the same number waited for the old one.
Its test passed. But within ten minutes an outside tester (a model) turned the error into a wrong answer, as second-1: when the daemon was killed while it answered 600 waiting calls of `copy_file_range`, 540 and 599 of them returned 0 at the file's old end.
The supervisor counts the gate as clear if its queue is empty, which was true only while calls in hand were failed. The next daemon then took the size that had already been raised for the one that those calls had seen.
Counting the calls in hand too should turn that into `EPERM`. It was not built: an error is the lesser bug, and other rules may rest on the same assumption.

| Option | Outcome |
|---|---|
| Let them all go once the gate opens | A `copy_file_range` has already cut its length to the old size, and would report a false end. Not built. |
| Leave calls in the queue while the node is out of touch | Nobody then knows how long each has waited. Not built. |

**Test.** `mappings`: `gate::a_reader_at_the_gate_goes_on_after_a_crash` is expected to fail.

The same tester saw that a daemon which hangs for 3.5 s and is then killed leaves `copy_file_range` with `EPERM` for a file that has not changed (second-4). With the gate shut, the next daemon cannot measure which size the call had seen, as in [K3](../caches/k3-old-size-and-pages.md).
