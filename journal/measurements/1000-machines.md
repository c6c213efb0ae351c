# 1,000 machines

## The questions

These were written before any machine was started. [The largest run so far](400-machines-on-quiet-hosts.md) had 400 machines. The simulator has had 4,000 mounts, but it has ten storage nodes and counts no CPU.

1. Does a cluster of 1,000 storage nodes form, each on its own machine, and how fast?
2. What does it cost when idle?
3. At 0.225 tasks a second on each machine, is `shot`'s p99 within 1.5 times that of 400 machines of the same kind? Where does its time go?
   Our guess is that the leader of the frames' directory gives out first: it must make 675 changes a second on one core, and on two it has managed 923 creates.
4. What do the others lose when two machines die together under that load? Promise 5 allows 30 s for their files.
5. Is `fsck` clean afterwards?

Only 1,000 machines can answer these, and one core each is the least. Four hundred of them then run `shot` alone, for the ratio, and eight rehearse it all first.

**We were refused more than 500 machines.** So the questions go to 1,000 nodes on 500 machines of two cores, with 400 nodes on 200 of them for the ratio. Before that, the 500 run `shot` with one node on each.

After that run, and before a second, we added one: does [starting slowly at a new leader](../decisions/failover/slow-start-at-a-new-leader.md), which has not run on separate machines, end the collapse that the first showed?
