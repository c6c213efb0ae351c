# RIGHTS-10: a user's refused restore leaves a copy that `rm -rf` cannot remove (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** The tree had one unreadable file, and directories of mode 555. All that was in those stayed in `.baton-restore-*`.

**Cause,** by reading. The draft is removed after its directories have their final modes (`baton/src/tree/restore.rs`).

**Fix to try.** Make each directory writable on the way down.

**Test,** which is expected to fail: `restores::a_refused_restore_leaves_nothing_though_its_directories_are_read_only`, in the suite `guards`.
