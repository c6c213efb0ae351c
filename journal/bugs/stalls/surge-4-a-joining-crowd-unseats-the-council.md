# SURGE-4: a crowd that joins makes the council lose its leader again and again (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** 2,000 simulated workstations joined together, with 10% of a core for each council thread. There were 32 leaders in a minute, and mounts that were already working gave `EIO`. No session was lost.

**Cause.** It was not profiled. Each leader grew by 120 to 270 MB, which fits the whole maps of [the council of 1,000 nodes](the-council-of-1000-nodes.md).

**Fix to try.** Admit joins at a rate that follows the leader's lag, and answer renewals first.

**Test.** None yet.
