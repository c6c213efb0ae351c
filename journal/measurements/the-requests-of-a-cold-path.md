# The requests of a cold path, and of a create in a busy directory

[On 400 machines](400-machines-on-quiet-hosts.md) a cold operation took 12 requests from the kernel and 2.3 to shards, and a create in a busy directory took five to shards. We counted both on one machine, and changed nothing.

The build is a release build of 0.4.0, with five nodes on Linux 7.3, and the user owns nothing. The counts are from `baton explain --recent --json` and `baton_mount_shard_requests_total`.

## A cold `stat`

Each of 40 paths has three directories of its own, the last with 300 files, below two that all share. Each pass stats one new file on every path.

| For one `stat` | `LOOKUP` | `GETATTR` | `GETXATTR` | To shards |
|---|---|---|---|---|
| the first pass | 4.05 | 4.15 | 3.2 | 4.1 |
| the second, at once | 4.05 | 7.0 | 6.0 | 3.9 |
| the third, at once | 1.0 | 1.15 | 2.5 | 1.0 |
| the fourth, after 10 s | 4.05 | 4.15 | 3.15 | 1.0 |

**A directory costs the kernel three requests whenever it has not been used lately, even if the mount has its token.** The kernel may keep nothing for longer than the cache lease of 2 s.
So it looks the name up again, and asks for the attributes and the access control list to check the search permission. The file itself costs two.
Three such directories make 11, and the tenth of the operations that open a file and set its time bring that to about 12.

The farm's tree has 30,000 leaf directories, 3,000 above those and 150 above those. A mount made 200 to 300 operations a second there, so it seldom met one of the lower two levels twice in 2 s.
With a million files the upper levels are 30 times fewer, and stay warm.

Shards get one request for the file, and about one for each directory that the mount has no token for. So 2.3 means that about one directory on each path was new to its mount.

**We cannot explain the second row.** It appeared twice, each time just after the cluster's start, so tokens may have been voided between the passes. On a cluster that had been running, the second pass took 8 kernel requests and one to a shard.

## A create

Five mounts each create a file of 4 KiB in one directory.

| | To shards |
|---|---|
| flat out | 3.4 |
| one in 0.4 s on each mount, which was the farm's pace | **5.0** |
| the same, with empty files | 5.0 |
| only the lookup of the absent name | 1.0 |

The counts do not tell the kinds apart, so the rest is from reading the code. Three are the lookup, the create and the commit at `close`.
The other two would be empty `Return`s, by which a mount says that its kernel has caught up with its own changes (`report_seen` in `client/src/request.rs`). That word rides on any other request within 50 ms, so a busy mount seldom sends one.
A paced mount sends one for the create, and another for the commit, which ended during the wait for the first.

**Worth trying:** hold the first back while a second is due. That would spare the leader a fifth of its requests, but other mounts would more often have to recall what they could have been shown.
