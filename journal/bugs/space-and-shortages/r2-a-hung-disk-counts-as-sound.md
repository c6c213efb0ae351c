# R2: a disk that took no writes counted as sound for ever

**How it showed.** One disk of eight hung. Minutes later `status` still said that any two nodes might fail; two did, and healthy nodes got `EIO`, while
`status` went on saying so. A rebuild that picked the hung disk, or one with no inodes left, never ended.

**Cause.** Reports and Raft's heartbeats need no disk. `status` read only the marks in the map, which a council that cannot commit cannot change.
A store took `full` from free bytes alone.

**Fix.**

- The agent's stamp, the council's log, the shards' log and the store must each show progress (`council/src/agent/vitals.rs`). After 10 s without, the
  node's reports say that it is sick. The roster counts those as silence, so the usual rules move votes and copies. The node hands over what it leads.
- The leader commits something every 2 s anyway. While that is 2 s late it gives no status, and from 9 s it says that data is unavailable.
- A store that was refused a write stays `full` until a probe succeeds.

**Tests.** The simulator's `healing::sickness::*`. `shortages`: `disks::a_hung_disk_shows_in_the_status_and_its_node_refuses_a_reload` and
`disks::a_disk_with_no_inodes_counts_as_full_until_it_has_some`.

**Cost.** Two local messages a second, and new fields in three others. A disk that stalls for 70 s now costs a rebuild.

**What remains.** `status` takes about 10 s to notice one hung disk, and up to 4 s to notice a council that cannot commit. A disk on which only reads hang
is noticed only once they hold all of a role's disk threads.
