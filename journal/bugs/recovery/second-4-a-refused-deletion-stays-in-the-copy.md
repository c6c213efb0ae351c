# second-4: after a refused deletion, a mirror's passes succeed with the file still in the copy (open)

**Found by** a tester (a model).

**Seen.** The destination refused to remove a name throughout one command, which exited with 1. Later passes exited with 0 and left the file, also once the refusal had ended. 0.4.0 does it too.

**Cause,** by reading. The next round's commit clears `needs_audit`, although the audit itself had a fault (`mirror/src/receiver/plan.rs`).

**Fix to try.** Keep `needs_audit` set after an audit with faults.

**Test.** None yet.
