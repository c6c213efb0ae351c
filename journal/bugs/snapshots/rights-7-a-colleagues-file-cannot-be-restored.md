# RIGHTS-7: a user cannot restore a colleague's file that has an access control list (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** The file gave its group no rights, but the restore was refused: "its copy would have another group". `cp -a` from the snapshot works.

**Cause,** by reading. `owner_difference` counts the group whenever there is any list (`baton/src/tree/copy.rs`).

**Fix to try.** Count it only if its entry, under the mask, gives a right.

**Test,** which is expected to fail: `restores::a_user_can_restore_a_colleagues_file_in_a_show_that_a_list_closes`, in the suite `guards`.
