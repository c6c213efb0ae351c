# connectors-6: a container with a volume inside the tree never gets the tree back (open)

**Found by** an outside tester of connectors (a model).

**How it showed.** Every path in the container gave `ENOTCONN`, also after a further restart of the node, while the host was fine. It showed in 3 containers of 3.

**To repeat it.** In a new mount namespace, bind the mount's parent with `rslave`, and mount a tmpfs or a read-only bind inside the tree. Stop the node, and start it. With no inner volume, paths work again at once.

**Cause.** The stop unmounts the dead mount (`detach`, `fuse-sys/src/mount.rs`). Linux does not pass an unmount on to a copy that has mounts on it, and puts each later mount beneath that copy.

**Not fixed yet.** The fix to try: leave the dead mount in place while its file system is still in use, and mount on top, as is done for lost locks.

**Test.** `gateways`: `a_container_with_a_volume_inside_the_tree_outlives_a_stop`, which is expected to fail.
