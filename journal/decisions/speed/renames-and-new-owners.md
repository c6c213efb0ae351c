# What a rename and a new owner cost

**Problem.** To write a file, `chown` it and rename it took 6.1 requests to its shard, where the floor is its four commits. The `chown` also sent a message to every mount ([P7c](../../bugs/security/p7c-new-owner-is-refused.md)).

| Change | Saves, for each file |
|---|---|
| A rename within a directory named that directory twice among its tokens. The cache took it for two overlapping changes, and dropped the listing. | One or two lookups |
| The leader remembers who has been shown each inode that was made in its term, as it did for directories, and pushes a new owner only to those. | A message to every mount |
| The answer to a change says when nobody else has been shown the inode (level 7). | The request for the push |
| New owners that arrive while a push is out go in one message for each mount. They wait for it for 10 ms at most. | With 40 at once, at least three quarters of the messages |

**Result.** 4.1 requests a file, in each of three runs of 100 files. A prototype of the second change took `tar x` on 151 mounts from 36 ms a file to 5.

That prototype forgot inodes after 10 to 20 s. A bound of 32,768 meetings needs no timer. Files have a table of their own, or one `tar` would push out all the directories.

**What is left.** A serial `chown -R` of files from an earlier term still sends every mount a message for each. Nobody but a mount knows what its kernel has kept.
The leader could ask each for all that it has in a range of numbers, but answers in flight would escape that. It was not built.
