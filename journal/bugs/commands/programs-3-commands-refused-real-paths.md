# programs-3, programs-5, programs-8: commands mistook paths

**Found by** an outside tester of users' commands (a model).

| Seen | Cause | Fix |
|---|---|---|
| `baton restore` refused a deleted file with a space at the end of a name, a backslash, or bytes that are not UTF-8 | The check for slips spares only a path that exists on this machine | `restore`, `du` and `quota` look the path up, and mention a slip only in an error. A new name after `--to` is still checked |
| A user's `du` and `explain` denied a directory 66 levels deep | The way up ended after 64, against loops | It ends when it meets an inode again |
| `explain` of a file in a snapshot described the live one | It went by the inode number alone | It refuses |

**Cost.** None.

**Test.** `commands_take_any_path_that_the_tree_or_the_snapshot_has`.
