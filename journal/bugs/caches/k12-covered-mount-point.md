# K12: covering the mount point gave `EIO`

**How it showed.** Something is mounted over the mount point. A program reaches the tree through a bind mount, opens a file, and gets `EIO` once another node has lengthened it.

**Cause.** The daemon let go of its [hidden directory](../../decisions/correctness/kernel-coherence.md) while no file was open, and could not find it again.

**Fix.** It holds that for as long as the mount is attached anywhere. After `umount -l` it lets go as before, so the mount still ends.
It holds the root too, and [moves a directory in the kernel](k8-dot-dot-is-the-old-parent.md) by walking from there. Walking from the mount point had made a relative
path in a moved directory give `ESTALE`.

**Cost.** A plain `umount` always finds a node's mount busy. An idle daemon reads the mount table once a second.

A node that is started with `--mount` must allow a plain `umount`. So it holds both through a copy of the mount that is attached nowhere (`open_tree`), and lets go
a few seconds after the real one has gone. Only root may ask for such a copy. Any other user's node takes one from a mount namespace that it makes for the purpose.
Where the machine forbids user namespaces, such a node holds them only while a file is open, as before.

**Tests.** Those in `coherence/places.rs` that cover the mount point. The last, with no namespace to be had, is expected to fail.

**Since then** [only root on the host mounts](../../decisions/design/only-root-on-the-host-mounts.md). What needs any other node is a limit of `baton dev` alone, and its expected failure has been removed.
