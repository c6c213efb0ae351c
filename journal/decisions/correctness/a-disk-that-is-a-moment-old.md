# A disk that is a moment old

**Problem.** Seed 6337200 ended with two shards whose replicas differed. Seed 5308836, which we had filed under "no council
forms", turned out to be the same thing once we printed each seat's log positions: entry 175 was committed in term 2 on two
seats, and in term 3 on two others. In both, an entry was on exactly three disks, one of those was rolled back, and it then
made a majority with the two replicas that had never had the entry.

We had thought of this as a small hole for disks that go back by less than a stamp. It was larger. In both seeds the council
*had* logged a later stamp, but the entry with the stamp was itself the one that was lost. And since
[only three replicas get an entry at once](../speed/three-syncs-a-commit.md), every commit of the last 100 ms is on exactly three
disks. So a blackout with *one* disk that ignored its last syncs could lose a write that had been acknowledged, and a short
script showed it.

What made it avoidable: in both seeds a replica that had the entry was up and reachable. Raft never asked it, because three
votes are enough.

**Options.**

1. Stamp more often. It narrows the hole and costs a sync on every node each time. It would have helped neither seed.
2. Have peers remember what each replica acknowledged. Only the leader knows that, and it may be the disk that was wiped.
   Telling the followers costs a second round before each answer, or else has the same gap.
3. A restarted replica does not vote until a leader has caught it up, as in Viewstamped Replication. After a blackout there is
   no leader, ever.
4. A restarted replica asks the other voters how far their logs go, and backs no candidate with less than the longest.
   It needs no knowledge of what it has lost, nor even that it has lost anything.

**Choice.** 4, in `consensus/src/node/probation.rs`, for the council and the shards alike. It costs one round trip and one sync
when a replica starts, and nothing afterwards. Three details took thought:

- The replica also takes up the latest term that it hears of, without a vote in it. Otherwise it would follow a deposed leader.
- The longest log may have a tail that was never committed, and may then die for good. So the question is asked again while
  there is no leader, and only what somebody called committed is kept as a floor for ever.
- Its own list of voters may be out of date, so answers carry the members, and it asks any stranger that speaks to it.

The council also stopped keeping spares, so that a stamp goes to all five seats at once.

**The timers below have since been removed**, because they [lost data](../../bugs/storage/o3-an-old-disk-votes.md).

**What cannot be survived.** Take voters A to E. A, B and C commit an entry; D and E have not got it yet. A goes back to a
moment before, and B and C are out of reach. What A, D and E hold and can hear is now exactly what they would if the entry had
never been proposed, A had merely restarted, and B and C had died. In that second history the group must go on, since any two
nodes may be lost. So it goes on in the first too. That is three failures at once, and the only choice is how long to wait
for B and C:

| Silent voters | Wait | Why |
|---|---|---|
| None, or a majority that has itself been through this answers | none | Every committed entry is among the answers |
| One | 0.5 s | It matters only if a second disk is old too |
| Two | 2 s | The group has no quorum meanwhile. The council waits first and the shards after it, and mounts give errors after 8 s without a council |

Machines that boot a minute apart after a blackout count as away, so a disk that lies about syncs is still a risk then.

**When it happens all the same**, the replicas now notice. Each keeps a CRC of all the entries that it has applied, and
heartbeats carry the leader's. Comparing terms is not enough: in seed 6337200 two leaders had the same term. A replica that
differs stops, says that acknowledged changes may be lost, and leaves its disk as it is.

**Measured**, in the simulator, with a [new mix of faults](../testing/simulator.md) in which disks go back by as little as a millisecond:
29 of 978 seeds failed before the change, and none of 139,091 after it, once two bugs in the change itself had been found.

We thought that chunks needed no such care, and [were wrong](../../bugs/storage/c1-repair-deletes-good-copies.md).
