# K12: covering the mount point gave `EIO`

**How it showed.** Something is mounted over the mount point. A program reaches the tree through a bind mount, opens a file, and gets `EIO` once another node has lengthened it.

**Cause.** The daemon let go of its [hidden directory](kernel-coherence.md) while no file was open, and could not find it again.

**Fix.** It holds that for as long as the mount is attached anywhere. After `umount -l` it lets go as before, so the mount still ends.

**Cost.** A plain `umount` always finds a node's mount busy. An idle daemon reads the mount table once a second.

**Left.** A node that is started with `--mount` must allow a plain `umount`, so it behaves as before.

**Test.** `places::a_file_that_is_opened_below_a_covered_mount_point_follows_another_mounts_size`.

**Still open.** [Moving a directory in the kernel](bug-k8-dot-dot-is-the-old-parent.md) walks from the mount point. While that is covered, a relative path in a directory that another node
has moved gives `ESTALE` after 10 s. Not yet attempted: the daemon would have to hold the root too. The test is `places::a_moved_directory_can_be_walked_below_a_covered_mount_point`.
