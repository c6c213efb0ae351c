# A race with `chgrp` kept set-group-id for a non-member

**Found by** a developer (a model), from an outside tester's [lead](../../audits/leads-about-locks-and-security.md).

**How it showed.** A user made their file of mode 2644 executable, while root on another node gave it to a group that they are not in. In 68 rounds of 150 it ended as 2755 with the new group. Neither order gives that on a local disk.

**Cause.** A list was judged by the kernel's group, and a `chmod` by the daemon's. Either could be old by the time of the commit.

**Fix.** Both changes now name the group and set-group-id bit that they were judged by, and are judged again if those have changed (`by_group` in `fuse/src/ops/owner.rs`). The shard checks that from level 8.

**Cost.** Setting a list needs the file's attributes, which is a round trip if they are not cached.

**Test.** `guards`: `permissions::a_race_with_chgrp_gives_no_user_a_program_with_another_groups_id` failed before.

## shares-2: the first fix starved those calls

An outside tester of shared trees (a model) found that `setfacl` and `chmod 2775` took 2.5 to 5 s, in place of 0.02 s, while other nodes looped `chmod` on the inode.
They named the whole mode, so any `chmod` sent them round again. Now they name only that one bit, the owner and the group. Root's name nothing, since its verdict cannot change.
A user's call is still repeated for each change of those three that overtakes it.

In the tester's case, 15 s had room for 10 of root's calls before, the worst taking 4.4 s, and for 1,234 after, the worst taking 0.12 s. The suites have no test of it: one that counted the other nodes' calls passed without the fix too.
