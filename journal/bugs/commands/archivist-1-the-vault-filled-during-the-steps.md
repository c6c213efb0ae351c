# archivist-1: a vault that filled during the steps refused every pass and restore

**Found by** an outside tester of the mirror (a model).

**How it showed.** A file of 70 MiB grew by 50, on a vault of 150. It was left half patched and without its name. Too many new directories did the same to a directory that was being moved.

**Cause.** Only staging asked for room. A patch was stored twice until it was finished, and nothing counted directories or inodes. A restore began by finishing the steps.

**Fix.**

- A patch is copied from its end, and cut short as it goes. At most a 32nd of the free space is stored twice for each, and its length says where a later attempt goes on.
- Staging leaves inodes free as it does bytes. The commit counts the directories that the steps make, in `kept` too. If they do not fit, the pass is dropped, so that the next one takes a new snapshot.
- Staging counts the writes that are under way. Sixteen threads could each see the same free space, and together use up the reserve, which showed in one of ten runs of [archivist-2's test](archivist-2-the-last-stored-version-went-with-its-directory.md).
- A restore goes on if the steps have stopped in their second phase. It finds each file by its slot, or by that of the nearest directory above it.

**Options.** `fallocate` on the old file would change its mtime, by which the mirror knows it, and reserves nothing on a copy-on-write file system. Punching the patch would not show what is done where zeros are stored as holes.

**What is left.** No count holds against other writers, quotas or the vault's snapshots, and names and hard links are left to the reserve. In the first phase a path may have its old meaning, which the index has forgotten, so a restore is still refused there.

**Tests.** `a_patch_needs_room_only_once`, `a_pass_whose_directories_do_not_fit_leaves_the_copy_as_it_was`, `a_copy_whose_steps_have_stopped_is_read_right`.
