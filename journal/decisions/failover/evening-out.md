# Moving data, replicas and leaders

**Problem.** Nodes join, die and retire, and the load should even out without anyone noticing.

**No list of work.** Once a second the council's leader compares the map with what it should be, and logs a few steps. A new
leader needs no hand-over, and a plan cannot go stale. Applying a step checks again that it is safe.

**A replaced member is kept, even a dead one.** The design drops it. But two nodes that are silent for a few seconds are
replaced at once, and if they then came back and erased their copies, one real death would lose the data. So a complete member
stays as `leaving` until all three members are complete. That only helps if it misses no writes, so the trio takes none
meanwhile, and writers use others. At most a quarter of the trios are closed for moves that could wait.

**Measured.** Real nodes on one busy VM, five racks, disks on tmpfs, one run. Five nodes hold 500 MB, three mounts each write
ten 200 KB files a second, and 35 nodes join.

- Replicas and leaders were exactly even 12 s after the first join, and bytes were within 0.95 to 1.11 of the mean after 20 s.
  None of 2,051 files failed, and the slowest took 102 ms.
- Then a rack of eight was killed. None of 1,260 files failed, and the slowest took 1.8 s. Every copy and replica was back
  within 69 s, of which 60 are the wait for the nodes to return. All checksums and `fsck` were right.

**What does not stay even.** A writer favours its own trios, so it keeps a third of all the bytes that it causes. With three
writers among forty nodes, the fullest node had reached 2.5 times the mean when balancing started again and brought it to 1.19.
We wait two minutes before acting on such skew, unless a node has just joined, because it often evens out by itself and
copying competes with programs. It must also be half a percent of the disk, [as 400 nodes showed](../../measurements/what-broke-at-400.md).

So now each store's receipt for a chunk says how much it holds, and a writer stops favouring its own trios once it is 5% ahead of the
others and half a percent of its disk. That needs nothing from the council. The price is a third copy over the network. In the
simulator, a lone writer among nine stores ends within a tenth of the mean; it would have had three times the mean.

**Too few pieces.** When growth from 5 to 40 became a test on real mounts, it stopped with nodes at 0.93 to 1.12 of the mean. All the
old data was in the first 60 trios, each a fifth of a node's share, and no single move could help. The planner's own test had missed it
by writing as much again after the growth. When no move is left, a node that is over 8% off now exchanges a trio for a smaller one.

**Leaders.** A new shard leader waits for every mount's window, so moving one just after a death stalls its shard for two
seconds. Leaders move only after five calm seconds, about one a second for each 32 nodes.

**Wrong guesses.**

- We counted silence during maintenance. An operator who ended it a moment before the node's first report made the node look
  dead for the whole reboot, and the council began to replace everything on it.
- We thought that handing over its shards was enough for a node to reboot unnoticed. But it is also a reader, and writers wait
  for a dead reader's window. A mount in maintenance now gets no window. In the simulator, removing a file that it had
  listed takes under 200 ms after it is killed. The price is that its own programs run uncached.
