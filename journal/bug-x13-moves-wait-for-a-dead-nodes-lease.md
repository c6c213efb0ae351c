# X13: after a death, moves of other files wait for the dead node's lease (open)

**How it shows.** On a healthy node, a rename between two directories waits 7 to 11 s, although the dead node held neither of them nor the file.

**Cause.** Linux lets each mount make one rename between directories at a time (`s_vfs_rename_mutex`). So whatever holds up one holds up all. We can
reproduce one such chain: a write waits for the dead node's write token with the file's lock, as in [W8](bug-w8-waiting-for-a-dead-nodes-file.md); a move of
that file waits for its lock, with the mutex; and an unrelated move then waits 6.4 s. We have not shown that this was the chain in the earlier runs.

**Fix.** None yet. The mutex and the file's lock are both taken before the daemon hears of the rename, so it ends only with the rest of W8.

**Test.** `dead_writers::a_move_of_its_file_holds_up_no_other_move`, in the `calls` suite, is expected to fail.
