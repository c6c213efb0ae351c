# A snapshot's view filled a small disk between two measures

**Who found it.** The simulator's `full_disks::a_full_cluster_can_be_emptied_on_any_seed`, on its listed seed, once changes to other messages had redrawn its history. An engineer (a model) had seen the same error on an earlier draw.

**How it showed.** While a full cluster of 48 MiB disks was being emptied, one node stopped with `No space left on device`.

**Cause.** The node was sending a Raft snapshot. No page of the state file is used again while that holds its view, so each checkpoint took new room: 4.4 MB in a quarter of a second.
A sender gives up if the view costs too much of a *tight* disk. But only the role's measure said whether it was tight, and on a disk that is not, that comes once a second.

**Fix.** The sender judges tightness by the free space that each checkpoint reports (`until_a_view_costs_too_much` in `consensus/src/store/space.rs`). On that seed it now gives the snapshot up a quarter of a second before the disk used to fill.

**What lost.** Having each checkpoint mark the whole store tight mended this seed too, but changed every history. On seed 0 two nodes then fell below their floor and counted as silent,
so `a_leader_in_maintenance_in_a_full_cluster_gives_its_shards_up_and_they_stay_put` was rightly refused its maintenance. We did not find out whether that was chance, and took the smaller change.

**Test.** The one that found it. The earlier draw's failure was not run again.
