# M11: `ETXTBSY` and file leases know only of one node (open)

Found by a tester of the mount.

**How it shows.** A program that runs on one node can be opened with `O_TRUNC` on another, and then dies of `SIGBUS`. And `F_SETLEASE` grants a read lease while another node has the file open for writing.

**Cause.** Each kernel keeps its own count of writers, and checks both against that.

**Why it is open.** For a lease FUSE has no request, so the daemon can neither refuse one nor break it, as with [F10](bug-f10-flock-on-a-directory.md).
An `execve` does reach the daemon, as an open with a mark. But to refuse writers, the file's leader would have to keep a new kind of lock for each running program, through changes of leader, and every open for writing would have to ask it.
That was not tried.

**Tests.** `small_print`: `a_program_that_runs_on_one_node_cannot_be_opened_for_writing_on_another` and `a_read_lease_is_refused_while_another_node_has_the_file_open_for_writing`. Both are expected to fail.
