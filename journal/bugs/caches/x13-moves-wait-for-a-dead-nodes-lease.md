# X13: after a death, moves of other files waited for the dead node's lease

**How it showed.** On a healthy node, a rename between two directories waited 7 to 11 s, although the dead node held neither of them nor the file.

**Cause.** Linux lets each mount make one rename between directories at a time (`s_vfs_rename_mutex`). So whatever holds up one holds up all. We could
reproduce one such chain: a write waits for the dead node's write token with the file's lock; a move of that file waits for its lock, with the mutex; and an
unrelated move then waits 6.4 s. We have not shown that this was the chain in the earlier runs.

**Fix.** The move gets a spare id for the file, and so does not take that lock. [W8](../stalls/w8-waiting-for-a-dead-nodes-file.md) has the details and the cost.
What is left of W8 can still lock a directory, and so hold up a move into or out of it, and the others behind that.

**Test.** `dead_writers::a_move_of_its_file_holds_up_no_other_move`, in the `calls` suite, which failed before.
