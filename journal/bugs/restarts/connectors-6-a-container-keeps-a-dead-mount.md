# connectors-6: a container with a volume inside the tree never gets the tree back (open)

**Found by** an outside tester of connectors (a model).

**How it showed.** Every path in the container gave `ENOTCONN`, also after a further restart of the node, while the host was fine. It showed in 3 containers of 3.

**To repeat it.** In a new mount namespace, bind the mount's parent with `rslave`, and mount a tmpfs or a read-only bind inside the tree. Stop the node, and start it. With no inner volume, paths work again at once.

**Cause.** The stop unmounts the dead mount (`detach`, `fuse-sys/src/mount.rs`). Linux does not pass an unmount on to a copy that has mounts on it, and puts each later mount beneath that copy.

**Tried, and removed.** The commit "Mount on top of a dead mount that has volumes inside" left such a mount in place, as is done for lost locks. The container got the tree back.
But the new mount hid its inner volumes, with no error. On a real cluster, a file that it wrote to its private tmpfs appeared on another node, and it overwrote an asset that it had bound read-only. `ENOTCONN` is the lesser harm.

**Not tried:** to enter each container and mount its volumes again. They can be reached only through the dead mount, whose lookups fail.

**Test.** `gateways`: `a_container_with_a_volume_inside_the_tree_outlives_a_stop`, which is expected to fail.
