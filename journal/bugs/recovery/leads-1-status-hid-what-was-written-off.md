# leads-1: after a write-off, `status` said "safe", and the mirror deleted the last copy

**Found by** a tester (a model), on 0.4.0.

**Seen.** After `baton recover` or `baton write-off`, `fsck --lost` listed files, and `status` exited with 0. Somebody deleted such a file, and the mirror's next pass deleted the only good copy, since it keeps files only while `status` reports a loss.

**Cause.** The members of a written-off trio vouch for whatever they have. [C6](../storage/c6-last-copies-after-a-write-off.md) had accepted that, before the mirror came to rely on it.

**Fix.** A write-off marks the trio in the map as suspected of a loss, and `status` counts it as lost from that entry on. Each member asks the shards which of the trio's chunks they name, as it does when a repair has no other proof.
The first that lacks none tells the council. Snapshots name chunks too, so the mirror's own snapshot keeps the loss standing until the pass that has kept the file.

| Option | Why not |
|---|---|
| `fsck` clears the mark | A write-off that lost nothing would say "lost" until somebody ran it, and so would one whose files had been deleted |
| The council's leader compares | After a recovery from an old map every trio is marked, and all chunks' names would go through one thread |
| Members call the trio ruined | Its other chunks would count as having no copies, and repairs, parking and maintenance would stop for weeks |

**Cost.** Format level 10: a field of each trio, a request and two kinds of entry. Below that level the bug remains. Any write-off shows as "may be lost" until the shards have been read once, which takes seconds in a small tree.
While a loss stands, each member asks about at most 64 chunks every 5 s. Trios that were written off earlier are looked into once, when the upgrade is finished.

**Tests.** `a_chunk_that_only_absent_nodes_have_is_waited_for_until_there_is_a_way_out`, `a_write_off_of_an_earlier_level_is_looked_into_once`, `when_a_trio_dies_for_good_only_its_files_fail_and_fsck_lists_them`.
Several tests had waited for "safe" after a write-off that lost a file. They now wait for three copies and five voters, and expect "lost" until the file is deleted.

**The mirror's part.** If the mirror's snapshot has been deleted, a loss can come and go between two passes. So such a pass keeps what it replaces or removes (`what_is_removed_is_kept_once_the_last_snapshot_has_been_deleted`).
