# The waits under each fault

These tables stood in [the manual's page on failures](../../docs/failures.md#measured), which now has only their summary.

Each figure is the longest wait of any call during one fault, in seconds, with default settings. Ranges are over all such faults.
They are from a build before 0.1.0. [A later check](../audits/the-closing-audit.md) saw like waits, but for one stall of 32.9 s and two rebuilds that took too long.

## On one machine

`baton check run` prints these. They come from 94 trials with fresh seeds and 20 million calls, on quiet 8-core virtual machines, mostly
with five nodes, 20 `render` tasks a second and about 55 test programs on each mount. The first seven rows count only faults
that outlast the lease.

| Fault | Times | The victims' files | Other files | The victims' own calls | Serving again, once lifted |
|---|---|---|---|---|---|
| *Target, one node* | | *13* | *4* | *20, if cut off* | |
| *Target, two nodes* | | *20* | *20* | *20, if cut off* | |
| One node killed | 10 | 9.7 to 10.3 | 1.9 to 2.3 | | 0.1 to 1.1 |
| Two killed | 11 | 9.7 to 10.1 | 1.9 to 2.8 | | 0.2 to 1.1 |
| One cut off, in both directions or one | 19 | 9.6 to 11.4 | 1.8 to 3.9 | 12.7 to 16.8 | 0.2 to 0.8 |
| Two cut off | 13 | 9.6 to 11.2 | 1.9 to 3.4 | 12.7 to 16.9 | 0.3 to 1.3 |
| One paused | 13 | 9.7 to 10.8 | 1.9 to 3.5 | | 0.1 to 2.5 |
| The same, holding 20,000 dirty files | 4 | 9.8 to 10.8 | 1.9 to 3.7 | | 0.4 to 1.2 |
| Two paused | 8 | 9.6 to 10.8 | 1.8 to 3.0 | | 0.3 to 2.3 |
| Two faults up to 11 s apart | 58 | 1.4 to 19.6 | 1.6 to 4.4 | 1.6 to 15.6 | 0.0 to 2.7 |
| Paused for 5 s or less | 27 | 1.1 to 6.1 | 1.0 to **5.0** | 1.1 to 5.7 | 0.1 to 1.2 |
| Wiped or rolled back (one or two) | 24 | 2.1 to 3.1 | 1.8 to 3.1 | | 0.1 to 1.1 |
| A failed sync, or a corrupt log | 6 | 1.0 to 2.8 | 0.8 to 3.1 | 1.0 to 1.3 | 0.1 to 5.7 |
| A stalling disk | 3 | 1.0 | 1.6 to 1.8 | 1.0 to 2.0 | |
| One link cut | 6 | 0.9 to 1.4 | 1.1 to 2.4 | 0.9 to 2.2 | |
| A flapping link | 3 | 3.8 to 5.1 | 2.3 to **4.2** | 3.5 to 5.3 | |
| A majority, or all, killed | 11 | | | | 2.6 to 3.8 |
| A power cut of all; in half, two disks lost too | 6 | | | | 3.2 to 7.3 |

Two calls missed the 4 s target: a `mkdir`, create or listing during a pause of 2 s, and the move of a directory during a flap. Later trials
showed the likely cause: [a rename between shards starts again](../audits/the-closing-audit.md#two-old-waits-traced) whenever it meets another, or an outage.

A `render` task is a chain of calls, and is timed from when it was due. With one or two nodes dead, the slowest task on a healthy node
took 0.4 to 4.0 s. **A cut or flapping link lowers throughput**, so on a machine that is already full, tasks queue: the slowest took 2.8,
8.9 and 32 s in the three trials with a cut link, although no recorded call took over 2.4 s. Those mounts could not cache beside a cut link. With caches, the worst of the three takes 12 s.

## On separate machines

Seven virtual machines with four cores each, 1 to 2 ms apart: four runs, 20 minutes and 2.2 million calls, with real power cuts.

| Fault | The victims' files | Other files | The victims' own calls |
|---|---|---|---|
| Power cut of one node (2 times) | 10.4 to 11.6 | 2.2 to 2.9 | |
| Of two at once (3) | 10.3 to 11.1 | 2.5 to 3.7 | |
| Of one, and another cut off 9 s later | 19.3 | 2.3 | 17.2 |
| Of all seven (3) | serving 3.0 to 3.3 s after they were started | | |
| Of all seven, and two disks lost (2) | serving 5.5 to 5.7 s after they were started | | |
| One or two cut off, in both directions or one (5) | 9.9 to 11.5 | 2.4 to 3.4 | 16.3 to 17.3 |
| One paused for about 15 s (3) | 10.5 to 10.7 | 2.2 to 3.0 | |
| One paused for 5 s; no error | 5.8 | 2.5 | 5.2 |
| A cut link, in both directions or one; no error | 1.2 to 1.3 | 1.4 to 1.9 | 1.2 to 2.4 |
| A link that flaps for 24 s; no error | 7.7 | 2.1 | 9.2 |
| One disk at 10 operations a second, or two at 20; no error | 1.5 to 2.0 | 0.8 to 1.9 | 1.4 to 1.8 |
| Clocks set up to 57 years apart; no error | 1.3 | 0.4 to 1.9 | |
| Each daemon reloaded in turn; no error | | | 3.2 |
| A split that one node bridges; errors, but no lease lost | | | 22.6 |

Five more machines, with two cores and eight spinning processes each, were saturated for 615 s. No lease was lost, none of 997,000 calls
failed, and the longest took 2.6 s.
