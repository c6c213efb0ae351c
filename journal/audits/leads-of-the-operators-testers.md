# Leads that the testers of the runbook, upgrades and the core left

Each was a suspicion, with no case that showed it. "Read" means that no cluster was run for it here.

## Suspected from reading

| Lead | Result |
|---|---|
| `fsck --repair` links an unfinished clone; an underflow in an append | Both were real, and are [fixed](../bugs/recovery/shards-2-a-half-restored-file-was-kept.md). |
| A full shard grows as a participant | Real, and [fixed](../bugs/space-and-shortages/shards-7-mkdir-filled-a-full-shard.md). |
| A snapshot's mount has no bound, and its walk no guard against loops | Both are [fixed](../bugs/security/what-a-user-can-cost-a-node.md). |
| FUSE's request timeout ends the mount during a wait for a lock | See [below](#the-request-timeout). |

## Run on a cluster

| Lead | Result |
|---|---|
| `maintenance` ends a drain, or puts an emptied node back in service | Fixed before. After `drain --keep`, `maintenance` and `--end`, the node is still draining, and the command says so. |
| The map keeps a workstation's old `endpoint` after a reload | True: the session is inherited, and only a new one reports it. `status` shows the old address. Writes, `fsync` and `msync` crossed both ways within 0.2 s, also after every storage node had been reloaded. It is [fixed](../bugs/commands/status-of-addresses-and-empty-disks.md). |
| With three seats on empty disks, `status` says that all answer, and points to `recover` | True. It now first says to see that they were started with their own disks mounted. It also [names those that were not](../bugs/commands/status-of-addresses-and-empty-disks.md). |
| Seats with damaged metadata "do NOT answer" | Real, and [fixed](../bugs/storage/keeper-7-a-size-that-never-reached-the-disk.md#status-took-those-nodes-for-absent). |
| The backup deletes from the vault during a recovery | It refuses to run (`a_lost_root_is_restored_and_the_backup_is_left_alone_until_then`). |

## Read

| Lead | Result |
|---|---|
| `<inode N>: DATA LOST` reaches the runbook's copy | The steps now use `fsck --lost`, which prints only paths from the root. |
| Other users of versions after a recovery | Versions [no longer go back](../bugs/recovery/upgrade-1-versions-went-back.md). |
| A workstation's number is given out twice | The register goes on from the higher of its own count and the map's. So it takes both an authority from an old backup and a recovery whose survivors never heard of that workstation. Nothing then records the number. |

## Not tried

- A storage node with a mistyped `endpoint` that goes on leading, and two workstations with one certificate.
- The slow reload, and the slow round after a crash, that were each seen once with 0.2.0.
- `recover` with a survivor whose disk is old, full or missing, or that is far behind during renames between shards.

## The request timeout

By the kernel's source (`init_server_timeout`), a mount gets a timeout if `fs.fuse.default_request_timeout` or `fs.fuse.max_request_timeout` is set when it is made. Both are 0 unless an admin sets them.
A daemon cannot refuse a timeout. It can only ask for a longer one than the default, up to the maximum. A wait for a lock is a request, so it should end the mount. The settings are machine-wide, and this was not run.

**Fix.** A node refuses to mount while either is set, and names the command that mends it (`vet_timeouts` in `fuse-sys/src/init.rs`). A mount that is taken over by the same release keeps the timeout that it was made with, and is not checked.

| Option | Outcome |
|---|---|
| Ask for the longest timeout in `INIT` | The field has 16 bits of seconds, so that is 18 hours, and the maximum cuts it. A standby that waits for a lock for days would still end the mount. Not built. |
| Fail a wait for a lock just before its timeout | Programs do not expect that, and a stopped daemon would still cost the mount. Not built. |

**Test.** `guards`: `mounting::a_node_does_not_mount_while_linux_would_time_its_requests_out` covers the two files in the node's mount namespace. The kernel's own timeout has still not been run.
