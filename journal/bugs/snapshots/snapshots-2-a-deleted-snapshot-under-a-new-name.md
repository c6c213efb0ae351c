# snapshots-2 and user-5: a node's `snapshots` directory answered wrongly

Outside testers of snapshots and of users' programs (models) found them.

**snapshots-2.** A snapshot was deleted and taken again while a node was cut off. That node gave the deleted one's bytes under the name, long after its lease had ended, because it went by its last map and a cache of each root.

Now each lookup of a snapshot's name asks the root's shard, and the cache is gone. If the name is unknown or its snapshot deleted, or the node is cut off, the lookup waits for the next renewal, or gives `EIO` after 15 s. A listing always does.
Fetching the map instead would let any user load the council. It costs a request for each path, and up to 0.4 s for a listing or a miss.

A node that was cut off together with that shard's leader still showed the old one for 8 s. It now stops after the window of 2 s.

A program that was already inside a deleted snapshot could read what the kernel had cached, for up to an hour. Now the mount drops those pages and attributes when its map loses the snapshot,
and answers `ESTALE` from then on (`fuse/src/snapshots/deletions.rs`). `a_program_that_is_inside_a_snapshot_reads_no_more_once_it_is_deleted` shows it.
A node that is out of touch hears of no deletion, so it drops all snapshots' pages and answers nothing until it has renewed (`a_node_that_is_cut_off_serves_nothing_of_a_snapshot_that_has_been_deleted`).
That left the first 2 s of an outage, a stopped daemon, a file with a stuck read, and the mount of `baton snapshot mount`, which had no renewals and fetched the map every 5 s.
All four had one cause: the kernel was told to trust its attributes for an hour, so only a purge could stop a read, and `delete` waited for no purge.

Now attributes last only until a window after the mount last heard from the council, and `delete` returns a window and the drift margin after its commit. Linux checks a file's attributes before each `read`
(`FUSE_AUTO_INVAL_DATA`) and a directory's in each walk, so nothing has to run for the snapshot to become unreadable. The command's mount fetches the map every 0.7 s, and keeps the same rule.

| Option | Verdict |
|---|---|
| Have `delete` wait until its notice has settled | Quicker when all is well. But the council knows nothing of a command's mount, and gives a node in maintenance no window, so both would need sessions of their own. |
| Give the command's mount a session | A new kind of session, for a command that runs once a night. |
| Wait out one window in the command | Chosen. It costs 2.1 s, so `delete` now takes several names. |
| Keep attributes in the daemon, to answer the kernel's repeated questions | Not built. A file or directory that is in use costs one request to its shard every 1.3 to 2 s. |

What is left is in the limits: a mapping and `sendfile` check no attributes, so they still depend on the purge, like the reader of an unlinked file.
The kernel counts a lifetime from when it takes the reply. So a daemon that is stopped between making a reply and sending it lets that one file be read when it resumes, until its purge a moment later. That was found by reading.

The tests are the five that call `read_after_deletion`, and `a_commands_mount_serves_nothing_while_it_cannot_hear_of_deletions`. All failed before, but for the one on a healthy node, whose purge won the race. Two of them replace tests that allowed 15 s; now the first try must fail.

**user-5.** During a reload, every snapshot was said not to exist, because the old daemon unmounted the directory before the new one mounted it.

Now the dead mount stays, and the new one is slipped beneath it, as for the tree. That takes Linux 6.5. But a bind mount of it, as in a container, kept the dead one for good.
So from format level 8 and Linux 6.9 the connection and the inodes' numbers are handed over (`a_bind_mount_of_the_snapshots_and_their_open_files_outlast_reloads`).

**Tests.** In `snapshots`, `a_name_that_is_given_again_never_shows_the_deleted_snapshot` and `no_call_is_told_during_a_reload_that_a_snapshot_does_not_exist`. Both failed before.
