# O4: `status` said safe in the middle of a swap of voters

**Seen.** A disk was replaced. As soon as `status` exited with 0, two other nodes lost their disks, and a shard never returned.

**Cause.** During a swap a group reported its outgoing and its new voters as one list, so the council counted five working voters. But the group
still needed a majority of the outgoing five, of which one was the lost disk.

**Fix.** A group reports nothing until a swap is over, and its end is on the disks. As the last report may so be a swap behind, `status` takes the
smaller of two counts: the working voters that were reported, and the working replicas that are wanted.

**Test.** `two_disks_may_be_lost_as_soon_as_status_says_so` in the simulator. With reports during a swap (`sabotage="swap-report"`), 2 of the first 25 mishap seeds fail too.

**Cost.** `status` says safe two commits later.
