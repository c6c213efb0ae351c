# Changing members from an old map

**Problem.** In seed 6184527 a shard lost its quorum with only two disks gone. A third voter had erased itself.

We suspected the planner, which can keep a member that was on its way out. It was innocent. The shard had moved a seat from
node 2 to node 6, and then elected a leader that had been cut off from the council and still had the map from before. That
leader dutifully moved the seat back. Meanwhile the council had the report that node 2 had left, and told it to erase its log.

Reading the code then showed a second way, which no seed had found. If the council changed its mind about a newcomer before it
had heard that the newcomer was already a voter, the map stopped naming it at once.

The design's mistake is that two parties decide: the group who votes, and the council who may be erased. Nothing ordered the two.

**Options.**

1. A leader steers only with a map that is less than a second old. That narrows the race, and a pause reopens it.
2. A replica erases itself only when its own log says that it has left. One that was away never gets that entry.
3. Number the council's wishes, and have the group log the number.

**Choice.** 3. Each change of the wanted voters raises a *generation*. A leader logs it with its first step, so it costs no extra
entry, and ignores a wish from an earlier one. Reports carry it back, and the council drops a replica from the map only on a
report of the latest generation. By then no leader can add that replica again.
