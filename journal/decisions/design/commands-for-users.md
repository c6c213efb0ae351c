# Commands for users

**Problem.** `status`, `top` and `explain` needed a storage node's key. So a wrangler had to be root, and an artist's workstation could not run
them at all. Meanwhile the web page gave every local user the paths of the busiest files, whatever their modes.

Only the chosen options were built, and nothing was timed.

| Who asks the cluster | Verdict |
|---|---|
| The command, set-uid or with a key that all can read | The first exposes the whole command line to users. With the second, no shard knows who is asking |
| The node, as a mount | It would open the operator's calls to every mount's connection, and put a handshake with each node on the thread that serves programs |
| The node, as an operator | A workstation's certificate does not allow it |
| The node, in a role of its own (chosen) | One more thread, from the first enquiry on: started at once, it took an idle node from 15 to 16. One list in `rpc` confines it, and the handlers stay as they are |

| Who judges what a user may see | Verdict |
|---|---|
| The command, by looking at the mount | It would have been told the names already |
| A thread of the node, on the mount, with the user's ids | The kernel would be exact. But a daemon that waits for its own mount cannot be killed cleanly, and some nodes have none |
| The node, from each directory's mode and list (chosen) | It repeats the rule of acl(5). The permissions come in the same answer as the name, so a rename cannot slip between the two |

A directory that may be searched but not read keeps its names secret, and inode numbers are easy to guess. So `explain` sends the path that was
typed, and each name that it did not know takes the right to list. We first judged a file only by the name that its shard has noted,
taking that for the latest. A test showed that `link` notes none, so a file that was published by a link would have stayed hidden.
The command now names the directory too.

The node returns data and the command prints it. So each answer is cut down first: that of `explain` holds a map without its snapshots.
