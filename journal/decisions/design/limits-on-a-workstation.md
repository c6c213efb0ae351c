# Limits on a workstation

**Problem.** Root on any workstation could delete every show. `ro` in its own settings binds only an honest machine.

## Read-only: built

| Where the limit lives | For | Against |
|---|---|---|
| In the certificate (not built) | It outlives any loss of the map | It must be read on dialled connections as well as accepted ones, and carried through relays and detours. The simulator has no certificates, so it could not test that |
| In the map (chosen) | A shard already waits until its map has the sender's session, and the limit is logged earlier. `status` can show it | A recovery to a map from before the invitation loses it |

Nothing was timed. A request from a mount costs one or two more lookups in the map's list of nodes, and no message.

Calls are allowed by a list, in front of every handler. Queries and changes are placed by matches with no wildcard. The council checks
again inside a relayed call, which does not pass the first check. Locks stay allowed, as on a local read-only mount: without them a reader
of a database would see torn pages. Refusing only exclusive ones would gain nothing, since a shared one holds a writer up as well.

**A wrong first design.** The limits were a new field of `Invite`. But a command speaks level 6 until it has heard better, and a relayed
call is decoded at the level that it was written at. The field could have been left out on the way, and the node admitted with no limits.
So it is a call of its own, whose reply says that the node is listed with those very limits.

## Named directories: not built

A check at the root's lookups would take an hour, and would protect nothing:

| Way round | Why it works today | What would close it |
|---|---|---|
| A guessed inode number | Numbers are a shard and a log index. No inode knows its top directory, and `place` is a hint about one of its names | A *realm* in each inode, inherited at birth, and checked on every inode that a request names or an answer shows |
| Files that exist already | They have no realm | Stamp the subtree first, and issue the certificate afterwards. An unstamped inode is refused |
| Links and renames across the edge | Either leaves an inode with the wrong realm | `EXDEV`, for every mount. `restore` must stamp its clones |
| A guessed chunk name | It is a session, a counter and an inode. A store serves any mount, and knows nothing of files | Layouts carry a MAC of the chunk and the node, under a key of the storage nodes. Stores demand it of limited nodes only |
| A commit that names another file's chunk | | The shard must tie each chunk to its inode and its writer |
| Snapshots | `ReadPast` has no session, and old versions have no realm | Check the version's realm, and so refuse snapshots from before the stamping |
| Loans | Any mount lends to any other | Workstations are never sent to a peer, so leave `BorrowBlocks` off the list, as for read-only ones |

A quota's project cannot serve as the realm: projects nest, and an operator may remove one. The realm is a new stored field, a
walk across shards and a change to the read path. We left it out rather than ship a limit that a changed client could ignore.
