# A watched directory held up renames and new owners for 2 s

**Found by** a tester (a model) of [the fix for crowds of renames](../../decisions/speed/news-of-names.md), which caused it. No release had it.

**Seen.** If another node had an `inotify` watch on a directory, its rename took 1.8 s, and its `chown` 2 to 4 s. `chown -R` of 17 watched directories took 33 s, against 0.07 s.

**Cause.** A watch keeps the inode but not the dentry. So pruning left an inode with no name, and such a directory cannot be opened by its id.
That is how the daemon ends a lifetime of attributes, and how it gives the kernel a new owner. Both were tried until their time was up. The kernel also prunes unused ancestors, which may be watched too.

**Fix** (`fuse-coherence/src/node_id/pruning.rs`). The directories' lifetimes are ended before they are pruned, and the parent is held meanwhile. A new owner prunes nothing.
A directory with no name is not given its new owner, since the lookup that must come first brings it. By reading, a shortage of memory could bring that wait about before.

**Cost.** One `open_by_handle_at` for each move or removal, on each mount that has the directory. A watched directory is followed as if it were in use.

**Test.** `owners::a_watched_directory_holds_up_neither_a_rename_above_it_nor_its_new_owner`, in the suite `coherence`.
