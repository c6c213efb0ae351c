# connectors-4: a user's `baton du` took gigabytes in the node

An outside tester of connectors (a model) found it. `baton du --depth 100000` of 1,200 nested empty directories took the root daemon from 54 MiB to 1,450.

**Cause.** The node built each directory's whole path, which grows with the square of the depth. It also kept the name of every directory that it passed, shown or not.

**Fix.** The node sends each shown directory's name and parent, and the command joins them. Deeper directories are added to their shown ancestor as they are met. A user is refused once over 100,000 would be shown.

**What is left.** To count each once, the node still keeps the number of every directory and hard-linked file that it passes, and a few words for each directory yet to be visited. [The other commands](../security/what-a-user-can-cost-a-node.md) were tried later.

**Cost.** None in time.

**Test.** `enquiries::a_users_du_of_a_deep_tree_takes_little_of_the_nodes_memory` in `guards` failed before. The refusal has no test.
