# programs-7: a hard-linked file that is renamed on its own node shows as deleted

**Found by** an outside tester of real programs (a model).

**How it showed.** `/proc/PID/exe` gave `sleep (deleted)` for a running program that had been renamed, in 4 runs of 4. `/proc/self/fd` does the same. Unlike [names-6](names-6-an-open-files-old-path.md), the rename is on the same node.

**To repeat it.** Node 1 makes `sleep`, and links it to `twin`. Node 0 calls `stat` on `twin`, runs or opens `sleep`, renames it to `new`, calls `stat` on that, and reads the link in `/proc`. It is right if the file has one name, or if node 0 made both.

**Cause.** The kernel skips a rename whose two names have one id. So a rename's lookup got a spare id whenever the kernel might have the file under another name, and the kernel dropped the name that the program held.

**Fix.** The lookup gets the file's own id if tokens show that every other name which this rename could use is true at that instant (`dentry/rename_ids.rs`). To skip the rename is then right.
Those names are the thread's last lookup of the file, and any that has had a lifetime since its directory's lock was last seen free. No further name gets a lifetime until the rename ends.

The first idea was a spare id for the second lookup alone. But a lookup does not say which of the two it is, and the other may come from the kernel's cache.
Its tester (a model) found that a name which had since been renamed still counted, as the thread's last lookup (queues-5). It no longer does.

**Cost.** Such a rename may ask the shard about the other name. A thread passes the directory's lock once for each such rename, and once when such names expire.

**After a reload** every open file had the symptom for 4 s, in 3 runs of 3, since the new daemon knew none of the kernel's names. From level 8 the handover has the name of each open file that has only one.

**What is left.** The spare id, and so the symptom, remains for 4 s after a reload if the kernel may have the file under several names, for a caller that `/proc` hides, when the shard grants no token for the names,
and while the file is open for writing here without the write token ([W8](../stalls/w8-waiting-for-a-dead-nodes-file.md)).

**Tests.** `calls`: `renames::an_open_file_*`. The `aliases` tests of `coherence` guard what the spare id was for.

## Tried, and removed: asking the other writer first

A log that is open for appending here, while another node keeps appending to it, showed as deleted after 2 renames of 4. `renames::a_log_keeps_its_path_*` shows that, and is expected to fail.

The commit is "Try asking a file's other writer before a rename gets a spare id". The rename's lookup waited up to 1 s for that writer, and got the file's own id if it answered. The test then passed 5 runs of 5.
But the lookup has the directory's lock. With that writer stopped, six such renames held up a `mkdir` there for 7.5 s, where it takes 0.01 s today. That breaks promise 5.
