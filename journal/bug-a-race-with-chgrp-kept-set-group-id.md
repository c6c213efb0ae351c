# A race with `chgrp` kept set-group-id for a non-member

**Found by** a developer (a model), from an outside tester's [lead](leads-about-locks-and-security.md).

**How it showed.** A user made their file of mode 2644 executable, while root on another node gave it to a group that they are not in. In 68 rounds of 150 it ended as 2755 with the new group. Neither order gives that on a local disk.

**Cause.** A list was judged by the kernel's group, and a `chmod` by the daemon's. Either could be old by the time of the commit.

**Fix.** Both changes now name the group and mode that they were judged by, and are judged again if those have changed (`by_group` in `fuse/src/ops/owner.rs`). The shard checks that from level 8.

**Cost.** Setting a list needs the file's attributes, which is a round trip if they are not cached.

**Test.** `guards`: `permissions::a_race_with_chgrp_gives_no_user_a_program_with_another_groups_id` failed before.
