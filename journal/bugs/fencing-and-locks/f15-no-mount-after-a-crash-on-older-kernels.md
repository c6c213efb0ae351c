# F15: on Linux 6.1 a crashed node could not mount again

**How it showed.** Each start failed until somebody ran `umount -l` on the dead mount.

**Cause.** The node first tries to slip its mount [beneath the dead one](f7-files-land-beneath-the-mount.md), which needs Linux 6.5. By the time `move_mount` refuses, `fsconfig` has bound the descriptor of
`/dev/fuse` to a file system. The fallback then offered the same descriptor to `mount`.

**Fix.** Each attempt opens its own. Probing the kernel's version first was rejected, since distributions backport.

**Test.** `older::a_killed_node_mounts_again_on_a_kernel_that_cannot_mount_beneath_the_dead_mount` in `fencing` fails `move_mount` with seccomp. It failed with 0.1.0. It passes [on Debian's 6.1](../../decisions/testing/testing-on-an-old-kernel.md) too, where the tests of `mount_point` kill and restart nodes with no filter.

**An outside attack** stopped, killed, unmounted or reloaded a node 105 times under a writer, and denied `move_mount` to about half of its starts. It mounted each time, and none of 1,765 saved files was lost.
