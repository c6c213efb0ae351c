# Fetching access control lists ahead

**The problem.** On a tree where every directory has a default list, a user who owns nothing took 1.4 to 1.5 times the owner's time for a task of `shot`, even with the kernel caching lists. There were two causes.

| Cause | Change | Gain by itself |
|---|---|---|
| Each inode's list cost a round trip to its shard | At the second such wait in a directory of up to 128 names, the mount fetches the lists of its other entries, one at a time | A task whose tiles are all cached takes 1.17 times the owner's, not 1.42 |
| That answer replaced the cached inode, and lost which directory had listed it. So a miss in the file no longer started prefetch | An inode keeps what prefetch knows of it while its version is the same | 23 `READ`s a paced task, not 82, and a median of 38 ms, not 53. The owner took 36 |

These figures are of prototypes on 0.3.1 that let the kernel cache lists, as `cache_acls` does, with five nodes on tmpfs and Linux 7.3. Both changes are in the client, so they apply without that setting too, which was not measured.

A fetched list is held under the inode's token like any other, so no answer changes. An inode with no extended attributes costs no request.

## With the page instead

From level 9 an answer carries each distinct access list once, with the places of the granted views that have it (`Facts::access_lists`), and the background fetch is gone.
That fetch still cost a query for each file, and a cold walk waited one more round trip for each directory. Now neither costs any. It also covers files that have only other extended attributes, such as those that `baton import` marks: the answer says that they have no list.

The leader reads one more record for each such inode. A change's answer leaves a file's list out, and a busy directory's is still asked for. Inodes that got a list from one answer share its bytes in the mount's cache.
Other extended attributes are not sent, since they are seldom read and are often different for each file.
