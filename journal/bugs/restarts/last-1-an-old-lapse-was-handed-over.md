# last-1, last-2: the note of an old lapse misled the next daemon

**Found by** an outside tester (a model), in [the fix of second-6](second-6-a-false-end-after-a-reload.md), before any release had it.

**How it showed.** An open file had grown during a pause of its node, long before. At each later restart in place, a copy from that range gave `EPERM` (last-2).
If the file had been shortened since, and grew during the restart, a copy at its old end returned 0 (last-1).

**Cause.** The note was always handed over, and its start replaced the kernel's size as the least that a call could have taken.

**Fix.** It is handed over only if calls are left at the gate, and the lesser of the two counts.

**Tests.** `mappings`: `gate::an_earlier_lapse_*`. Both failed without the fix.
