# A starved node ran out of room as it caught up

**Found** by `no_unlink_is_refused_as_a_full_cluster_is_emptied`, once the feed of changes had shifted the sizes of the state files a little. With pages of 900 bytes, or with no feed, the same seed passed.

| Time | What happened |
|---|---|
| 10.78 s | Node 4 is cramped, with 1.1 MB free. |
| 10.90 s | It is starved, with 594 KB, and the shards go on growing without it. |
| 11.33 s | Nodes 2 and 3 are cramped, so each group lacks a majority with room. All three are now needed, and the shards stop growing. |
| 11.59 s | Node 4 has taken the 0.4 s of entries that it had missed. They do not fit, and its shard role stops with `ENOSPC`. |

A node that is needed may take its floor, which is meant for deletions. This one spent it on growth that the others had committed without it, and that they could have gone on without.

**Fix.** A starved node also counts the members that say that they are needed, since those go on following and already keep the shards from growing. It stays starved, drops its tables, and fetches them when they fit. It is still needed if no majority is following.

Twelve fresh seeds were tried with and without the feed, for 45 s each, and none showed it. So how common it is, and whether the feed makes it more so, is not known.

## The same before it was starved

Eight other seeds of `a_dead_mount_does_not_keep_a_full_cluster_from_being_emptied` were tried, and seed 4 failed. Any change of timing draws these tests anew, so that was a likely cause of a red run.

| Time | What happened |
|---|---|
| 45.94 s | Node 2 is cramped, with 1.2 MB free. Its credit is small, so it falls behind. |
| 46.03 s | Nodes 3 and 4 are cramped, and all three are needed. Node 2 has 799 KB, and has never been starved. |
| 46.23 s | It has only its working space left, and goes on taking what it had missed. |
| 47.76 s | Its shard role stops with `ENOSPC`. The other four still have 1.1 MB or more. |

**Fix.** A node that is down to its working space counts the needed members too, unless they are exhausted themselves. So up to two such nodes leave the work to the others, and the last three stay.
On a real disk the ballast must have gone first; the simulator's have none.

**Test.** That seed is `nor_does_the_first_node_to_be_cramped_use_up_its_disk`. It failed before the fix, and passed with it, as did five more seeds. It will not meet this case at every later commit.
