# O9: after a drain, healthy nodes stayed in doubt

**Seen.** A node missed some deletions while it was down, returned, and was drained. Other nodes then stayed "in doubt" until they were restarted, and `status` never said safe.

**Cause.** The drained node offered its garbage to the trio's members. The new member lacked it and noted a debt. An old member called it garbage, so the node dropped it, was empty,
and was removed. A store asks the shard about a debt only if the creditor is silent, and a node that is removed while it runs never gets that mark.

**Fix.** To a store, a removed node is silent.

**Test.** `nobody_stays_in_doubt_for_garbage_that_a_removed_node_once_offered`. Its first two versions passed without the fix: the node was only killed around the deletion,
and the drain left no debt behind. It now loses the deletion, and the new member is filled by the others.

**The wait that hid it.** `drain` once waited up to 15 s for doubts to end. That was taken out with [C2](c2-status-vouches-for-missing-copies.md)'s other causes of doubt, and none is left in `drain` or its tests.
The 3 s that `status` gives stores which have just started cannot hide a doubt that lasts.

A second tester drained six nodes under load, living and dead, while another was killed and restarted. `status` said safe within 2 s of each.
