# O3: an old disk voted while two nodes were late, and saved files vanished

**Seen.** After a blackout one disk lacked its last few milliseconds, and two machines booted 8 s late. A synced file was empty, missing or older, and `fsck` was clean.

**Cause.** A restarted replica [asks the other voters](../../decisions/correctness/a-disk-that-is-a-moment-old.md) how far their logs go, but it gave up on the silent after 0.5 or 2 s.
The old disk then made a majority with the two replicas that had never had the entry.

**Fix.** The timers are gone. A replica takes part when a majority that is past its own probation has answered, or every voter has.
No weaker rule is safe: those present cannot tell an old disk from two deaths.

- A voter that has nothing counts as having answered. A council seat learns that from the voter's agent, which answers even on an empty, damaged or
  foreign disk. A shard learns it from the map, where such a node says that it lacks its disk.
- A shard that was added after the role started has provably never run there, so its founders skip the wait. A founder of the cluster that has never
  registered is not waited for either.
- `status` counts a vote only once its holder says that the probation is over, and names the nodes that replicas wait for, with or without a council.
- `baton carry-on` tells the seats one by one to go on without some nodes. The council then tells the shards, and forgets those nodes' disks, so
  that their replicas are set aside if they return.

**Tests.** `late_boots` and the mishap seeds in the simulator, `an_old_disk_waits_for_the_other_holders…` in `consensus`, and two on real nodes in the `disks` suite.
If a majority of any kind ends the wait (`sabotage="probation"`), 2 of the first 37 mishap seeds fail.
Four tests demanded that a group go on unaided with voters silent. Each now demands the wait, and then the same as before once it is told to go on.

**Cost.** Availability. With three of a group's five nodes down or restarting at once, the group waits for all five or for an operator. That includes an
upgrade of all machines at once while one is dead: nothing recognises a restart within one boot. A node whose disk gives I/O errors is silent, and so is waited for.
For up to 1.5 s after an election, `status` waits for the nodes' reports.

**Found in review.**

- `carry-on` forgot disks that held a trio's last copies, so their nodes were refused when they returned intact. Those disks are now remembered. If a
  forgotten disk becomes the last copy only later, it still takes a `write-off`, which keeps its chunks.
  Test: `holders_that_an_operator_went_on_without_bring_their_last_copies_back`.
- `reload` called a node done before its replicas voted. With one node dead, reloading the next machine in that time would make three of five, and
  the group would wait for the dead one. It now waits for the probation. Test: `a_reload_is_not_done_while_the_nodes_replicas_do_not_vote`.
