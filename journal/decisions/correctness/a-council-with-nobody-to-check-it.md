# Checking a seat's disk when there is no council

**Problem.** The council checks each disk's stamp before the node votes. After a power cut of all nodes there is no council, so
the design lets seats "with intact disks" elect one unchecked. But an older copy of a disk looks intact to itself.

**Options.**

1. Vote at once. A rolled-back seat then votes on every restart, before the check that would have stopped it.
2. Look for a leader for a while, then vote. The same hole, for any seat that is cut off for that long.
3. Have the seats vouch for each other: each keeps the others' latest stamps on its own disk. A logged stamp is known to two other
   seats at least, so three answers of "no objection" from the other four prove the disk. But then five nodes with two dead could
   never restart a third.
4. Option 3, and two answers after a second's wait for more.

**Choice.** 4. What is left: the disk is rolled back, *and* the two that answer were cut off before the stamps that it lacks,
*and* the other two are away. No rule can tell that from two deaths and a restart.

**A stamp rises only after the council has accepted the old one.** The design raises it at each start, which lets an old copy
overtake the record just by being started often enough. The check itself changes nothing, so that a delayed packet from an
earlier start cannot condemn a good disk.

**A rollback by less than the time between stamps** (2 s; up to 10 s in a large cluster) passes the check. It shows when a Raft
leader finds a log shorter than was acknowledged. The replicas then stop, and the agent registers the disk as a new one. If no
leader remembers the longer log it is never noticed, and at first such a disk could vote as if it were whole. That lost data:
see [a disk that is a moment old](a-disk-that-is-a-moment-old.md).

**What the simulator found.** Eleven seeds in about 335,000 never recovered, none of them with a wrong answer. All had a change of
seats shortly before the council lost its quorum.

- A seat asked only the seats on its own disk. If it had missed the change and two disks were lost, it could never gather two
  answers. We had assumed that the lists agree. What does hold is that the later of any two seats knows the earlier, so a seat now
  also asks whoever has asked it. That was half a fix, since only a seat that had restarted asked anyone (seed 5343479). Now
  every seat does, whenever it has no leader.
- The newest seat was elected, and no other node had its address on disk, so nobody could point to it.

Both have scripted tests, and the council has a fault test of its own in which seats move all the time (1,500 seeds pass).
