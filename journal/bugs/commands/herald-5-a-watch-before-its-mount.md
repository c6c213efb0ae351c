# herald-5: a watch that started before its mount lost every event

**Fixed.** Found by an outside tester (a model). No release has this feature.

**How it shows.** `baton watch /mnt/farm/incoming --cursor-file F` started a second before its node. It printed only marks, which moved the cursor past the files that came.

**Cause.** With nothing mounted, the path was taken to start from the tree's root, once and for good.

**Fix.** A path that is on no mount is compared with the node's mount point, from `node.toml` or from the node, following dangling links. If it leads there, or neither can say, a resumed watch waits and any other command fails.

A bind mount that has yet to be made is not known that way. So a cursor carries a hash of the path that was read, which serves `--since` as well as a file. If the path is on no mount and is not the cursor's, it must
exist in the tree, as for a new watch. Until it does, or comes to be on a mount, a command that follows waits, and an audit with a cursor file fails and leaves the file alone.

Asking that of every path would hold up a watch of a directory that has been removed, whose last events are still wanted. Refusing every cursor of another path would forbid going from an event to an audit of its neighbours.
A bind mount at `/farm` is still taken for the tree's own `/farm`, if the whole path exists there too.

**Tests.** `guards`: `feed::a_resumed_watch_that_starts_before_its_mount_waits_for_it`, `feed::a_resumed_watch_waits_for_its_bind_mount_but_not_for_a_path_that_has_gone`.
