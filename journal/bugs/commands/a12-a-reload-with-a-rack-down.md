# A12: with a rack down, a reload of one more node stopped the tree

**How it showed.** Found by a tester of the operator's tools. With one rack of three dead, `baton reload` on a healthy node made every read fail until
the rack returned. Installing the package reloads.

**Cause.** A restarted replica votes only once three others that are past their probation have answered it, or all have
([O3](../storage/o3-an-old-disk-votes.md)). A reload tried the disk and the binary, but did not ask whether that could happen.

**Fix.** The status says of each node whether it votes in a group that has an absent voter, and fewer than three others that vote. A reload asks that last of all.
If so, it waits 15 s, since the others may only be reloading too, and then refuses. The node serves meanwhile.

This guards against a mistake, and is no lock. The reload goes ahead if the council does not answer, as when all nodes reload at once. Nor can it know of a
node that fails or restarts at the same moment. Then the group waits as after any restart, and `status` says for whom. `systemctl restart` is never refused.

The tester of the fix found that a stall of 3 s during the wait let the reload through: a node that has been silent has no vote that counts, and so none to miss. Such a status no longer ends the wait
(`a_reload_beside_dead_nodes_is_refused_though_the_node_stalls_meanwhile`).

**Tests.** `a_reload_is_refused_if_its_replicas_would_wait_for_dead_nodes`. `a_reload_is_not_done_while_the_nodes_replicas_do_not_vote` now has its two nodes
fail after the reload has been agreed to.

**Cost.** One call to the council for each reload, or 10 s without a council, in which programs do not wait. A field of the status, in wire version 6.
