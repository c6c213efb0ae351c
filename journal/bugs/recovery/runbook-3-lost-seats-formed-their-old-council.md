# runbook-3: lost seats booted and served the old tree

**Found by** an outside tester of the runbook (a model).

**How it showed.** All five seats of nine nodes were off during a recovery, and booted later, with the network whole. A workstation joined them through its seeds. It read an old file, and 20 files that it synced are not in the tree.

**Cause.** The five knew only each other as seats. Their leader called the silent nodes after 3 s, was dismissed, and the next seat took its place.

**Fix** (`council/src/agent/rivals.rs`). Before a seat helps to form a council, it asks every storage node in its log for the latest life. If one knows a later life, the seat does not sit, and a node that has the new map dismisses it.
It asks only after other seats have vouched for it, since its link may be down until then. While it sits, it asks the silent nodes each second, so a council that was only cut off stops all at once.

| Option | Verdict |
|---|---|
| Each new leader asks before it serves | Every failover would wait for the dead leader's answer. |
| A dismissed leader passes that on to its seats | A survivor on an old disk would believe it too. |
| A mount stores the latest life | The workstation was off throughout, and never learnt it. |
| Store the dismissal | The runbook's way to copy work out of cut-off nodes restarts them. |

**Two more bugs** were found on the way.

- A workstation that stayed up never found the new council if all its seeds and seats were lost. A refounded council now calls workstations that have no session.
- By reading: a run that was cut short could leave a node with a promise to shun a council that still sat. `recover` now looks for such a promise, and refounds the council.

**Cost.** A node that does not answer holds up the council's forming after a blackout by 2 s. A survivor that takes longer than that counts as cut off, which [no recovery can know](../storage/o11-three-lost-disks.md#what-no-recovery-can-know).
So does one that runs 0.3.0, which drops the question.

**Tests.** `sim/tests/cluster/recoveries/returns.rs`. With the question dropped, the workstation misses a saved file in one, and no seat has stopped after 2 s in the other.
