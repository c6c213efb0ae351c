# second-6: `copy_file_range` reported a false end after a reload

**Found by** an outside tester of the latest fixes (a model). 0.3.0 has it too.

**How it showed.** A workstation was cut off for 5 s, another node lengthened a file, and the workstation was told to reload meanwhile. Copies that began at the old end returned 0, in 12 trials of 20.

**Cause.** Such a call has cut its length to the old size before it comes to the gate, so the daemon must refuse it ([K3](../caches/k3-old-size-and-pages.md)). A wind-down leaves calls in the gate's queue while its refresh raises the size.
The note of which bytes had been hidden was not handed over, so the next daemon let those calls through.

**Fix.** From level 8 the handover has that note [if calls are left at the gate](last-1-an-old-lapse-was-handed-over.md), and the next daemon's first refresh keeps its start. The copies give `EPERM`, as they do with no reload.

**Options.** The wind-down could wait for an empty queue, but busy readers would then hold a reload up.

**Test.** `mappings`: `gate::copy_file_range_reports_no_old_end_after_a_reload_during_a_lapse`. It failed 3 runs of 3 without the fix. A first version, on a storage node, never failed.

## What is left

Nothing. In 0.3.1, before `baton upgrade finish`, the handover had to be one that 0.3.0 could read, so it lacked the note. From 0.4.0 [no mount runs below level 8](../../decisions/design/serving-only-from-level-8.md).
