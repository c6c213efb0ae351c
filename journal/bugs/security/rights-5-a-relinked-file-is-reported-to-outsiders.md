# RIGHTS-5: outsiders hear of a file that was linked into a closed directory (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** After `ln incoming/cut show/cut; rm incoming/cut`, an outsider was shown each change to the file, with its user, node and time, but no name. After `mv` they are shown nothing.

**Cause,** by reading. The event is judged by the permissions of the directory that the file has left (`shard/src/leader/paths.rs`).

**Fix to try.** Move the inode's place to a remaining name, or show nameless events only to operators.

**Test,** which is expected to fail: `feed::outsiders::a_file_that_was_linked_into_a_closed_directory_is_not_reported_where_it_came_from`, in the simulator.
