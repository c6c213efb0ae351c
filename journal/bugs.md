# Bugs

One file for each: how it showed, its cause, the fix, its test and its cost. What is still open is among the
[known issues](../docs/known-issues.md). M1, M3, M4 and M5 were other names for N1, N2, W1 and N3.

**Chunks and repair**

- [C1](bug-c1-repair-deletes-good-copies.md): repair deleted the only good copies of a file
- [C2](bug-c2-status-vouches-for-missing-copies.md): `status` said that any two nodes may fail when they might not
- [C3](bug-c3-verifying-the-page-cache.md): `fsck` and the scrub verified the page cache
- [C4](bug-c4-deleted-directory-of-chunks.md): a store whose directory was deleted stayed in service
- [C5](bug-c5-open-files-freed-in-an-outage.md): a long outage of the council freed open, unlinked files
- [C6](bug-c6-last-copies-after-a-write-off.md): after a write-off, `status` said "safe" of last copies, and `drain` gave them up

**Old, empty and foreign disks**

- [O1](bug-o1-unmounted-disks-are-erased.md): nodes that started once without their disks erased them
- [O2](bug-o2-another-clusters-disk.md): one disk from another cluster replaced the tree
- [O3](bug-o3-an-old-disk-votes.md): an old disk voted while two nodes were late, and saved files vanished
- [O4](bug-o4-safe-during-a-swap.md): `status` said safe in the middle of a swap of voters
- [O6](bug-o6-lost-writes.md): one disk that had lost writes gave wrong bytes on healthy nodes
- [O7](bug-o7-restart-after-a-failed-sync.md): after a failed sync, a restarted node vouched for what was only in memory
- [O5](bug-o5-one-disk-after-a-carry-on.md): after `carry-on`, one failed disk ended the tree for good
- [O8](bug-o8-two-reloads-stop-a-group.md): two reloads at once, beside an absent node, stopped the tree
- [O9](bug-o9-in-doubt-after-a-drain.md): after a drain, healthy nodes stayed in doubt
- [O10](bug-o10-a-blackout-with-one-machine-away.md): after a blackout, one machine that did not boot stopped its groups
- [O12, O13](bug-o12-o13-promises-of-an-earlier-life.md): a silent peer counted a promise that a disk had forgotten
- [O11](bug-o11-three-lost-disks.md): three destroyed disks ended part of the tree, or all of it, for good

**Fencing and locks**

- [F1](bug-f1-ftruncate-through-a-fenced-descriptor.md): `ftruncate` through a fenced descriptor emptied the next holder's file
- [F2](bug-f2-a-job-went-on-after-losing-its-lock.md): `flock LOCKFILE command` went on after losing its lock
- [F3](bug-f3-two-holders-after-a-late-release.md): two nodes held one exclusive lock, with no fault
- [F4](bug-f4-fenced-descriptors-and-the-page-cache.md): a fenced descriptor still read and wrote through the page cache
- [F5](bug-f5-read-ahead-hangs-the-mount.md): any user could hang the mount with `posix_fadvise`
- [F6](bug-f6-a-failed-write-back-was-not-reported.md): a mapped page whose write-back failed was dropped, and `close` succeeded
- [F7](bug-f7-files-land-beneath-the-mount.md): in a restart, files landed on the local disk beneath the mount
- [F8](bug-f8-a-dead-process-kept-its-lock.md): a dead process kept its `fcntl` lock
- [F14](bug-f14-a-failed-close-keeps-a-lock.md): a `close` that is told of somebody's failed write-back leaves its caller's `fcntl` locks held
- [F16](bug-f16-populating-a-fenced-mapping-spins.md): `MAP_POPULATE` through a descriptor that has failed spins (open)
- [F9 and K13](bug-f9-k13-path-descriptors.md): an `O_PATH` descriptor did not keep an unlinked file
- [F10](bug-f10-flock-on-a-directory.md): `flock` on a directory does not exclude other nodes (open)
- [F11](bug-f11-execve-could-hang-the-mount.md): on some kernels, `execve` could hang the mount
- [F12](bug-f12-a-write-under-flock-was-buffered.md): a write under `flock` was only buffered
- [F13](bug-f13-a-job-read-on-after-losing-its-lock.md): a job that had lost its lock went on reading (partly fixed)
- [F15](bug-f15-no-mount-after-a-crash-on-older-kernels.md): on Linux 6.1 a crashed node could not mount again
- [Lesser nodes](only-root-on-the-host-mounts.md): a daemon that is not root on the host could not keep the promises

**The kernel's caches**

- [K1](bug-k1-failed-asynchronous-write-truncates.md): an asynchronous write that failed truncated the file
- [K2](bug-k2-pages-written-back-whole.md): a mapped page was written back whole, over others' saved bytes
- [K3](bug-k3-old-size-and-pages.md): an open file kept its old size and pages after another node's `close`
- [K2 and K4](bug-k2-k4-on-older-kernels.md): the forms that were left on older kernels
- [K4](bug-k4-read-into-a-mapping.md): bytes that `read` put into a mapping vanished, and [the witness](bug-k4-a-witness-of-lost-pages.md) that makes the rest an error
- [K15](bug-k15-stores-beyond-the-kernels-size.md): a store beyond the kernel's size was dropped, although `msync` succeeded
- [K17](bug-k17-munmap-did-not-settle.md): `munmap` returned before other nodes' mappings showed the stores
- [K18](bug-k18-a-synchronous-append-did-not-settle.md): a synchronous append returned before other nodes showed it
- [K19](bug-k19-unsaved-stores-had-no-blocks.md): `stat` and `futimens` took no account of unsaved stores
- [K20](bug-k20-chmod-zeroed-a-record.md): an `fchmod` that raced a file's first page fault overwrote another node's record with zeros
- [K21](bug-k21-sendfile-gives-zeros-beside-stores.md): `sendfile` gives zeros for new records while its node stores into the last page
- [K22](bug-k22-zeros-after-a-truncation.md): a cached `read` gave zeros while its file was cut and appended to
- [K23](bug-k23-a-late-fall-cleared-a-page.md): a size that fell late cleared a page under its reader
- [K24](bug-k24-a-loss-in-a-file-that-nobody-mapped.md): the witness saw a loss in a file that nobody had mapped
- [Zeros](bug-zeros-for-a-preempted-reader.md): a reader that is preempted while the file grows (an error is open on some kernels)
- [K5](bug-k5-flags-of-one-write.md): `RWF_APPEND` overwrote other nodes' records
- [K6](bug-k6-large-appends-are-torn.md): large appends were torn
- [K7](bug-k7-old-pages-out-of-touch.md): a node that was out of touch served old mapped bytes
- [K8](bug-k8-dot-dot-is-the-old-parent.md): in a directory that another node had moved, `..` was the old parent
- [K8](bug-k8-exchanges-and-stalemates.md): exchanges, and two movers that waited for each other
- [K8](bug-k8-replies-that-took-a-path.md): our own replies took a working directory's path
- [K8](bug-k8-errors-for-plain-programs.md): the cures gave errors to plain programs, and could freeze a mount
- [K8](bug-k8-timers-and-slow-moves.md): a slow mount was taken for a kept lock, and moves queued up
- [K9](bug-k9-zeros-behind-a-starved-appender.md): `sendfile` gave zeros when an appender woke late
- [K10](bug-k10-crossed-write-backs.md): two nodes with dirty mapped pages stalled for 5 s
- [K11](bug-k11-old-access-control-list.md): `getxattr` gave an access control list that had been replaced
- [K12](bug-k12-covered-mount-point.md): covering the mount point gave `EIO`
- [K14](bug-k14-pages-filled-out-of-touch.md): a node with no window still filled pages, which were old at once
- [K16](bug-k16-appender-with-a-size-limit.md): a pause or cut killed an appender that had a limit on file size

**Names and dead mounts**

- [N1](bug-n1-late-lookup-revives-a-name.md): a directory that another node had replaced was found under its name for 2 s more
- [N2 and N3](bug-n2-n3-open-gives-estale.md): `open` gave `ESTALE` because of the id that the kernel had for the file
- [N4](bug-n4-a-dead-mounts-mapping-stayed-old.md): a mapping of a dead mount stayed old after the node was back
- [N5](bug-n5-a-replaced-name-after-crossed-renames.md): a name showed a file that had been replaced, after two nodes' renames crossed
- [N6](bug-n6-a-renames-second-try-gave-estale.md): a rename's second try gave `ESTALE`
- [N7](bug-n7-a-directory-was-believed-moved.md): we believed that the kernel had moved a directory which it had not
- [N8](bug-n8-dot-dot-after-a-race-with-a-file.md): `..` led to a directory that never was the parent
- [N9](bug-n9-a-live-directory-went-dead.md): a live directory listed as empty for whoever had it open
- [N10](bug-n10-open-with-create-gave-estale.md): `open` with `O_CREAT` gave `ESTALE` while the name came and went (partly open)
- [N11](bug-n11-a-former-ancestor-refused-a-rename.md): a rename gave `EINVAL` or `ENOTEMPTY` because of a former ancestor
- [N12](bug-n12-a-second-try-in-another-directory.md): a rename's second try gave `ESTALE` when its path led to another directory (partly open)

**The write buffer and reads**

- [L1](bug-l1-syncfs-saves-nothing.md): `syncfs` succeeded and saved nothing (partly open)
- [L2](bug-l2-a-lost-write-stayed-readable.md): a write that was lost stayed readable on its node
- [L3](bug-l3-zeros-in-a-read.md): a read gave zeros that nobody wrote
- [L4](bug-l4-closing-a-direct-descriptor.md): closing an `io_uring` direct descriptor saved nothing
- [L5](bug-l5-fsync-left-another-nodes-writes.md): `fsync` saved nothing of another node's writes (partly open)

**The mount**

- [M2](bug-m2-memory-pressure-hangs-a-mount.md): memory pressure hung a mount and cost its lease (partly open)
- [M6](bug-m6-running-program-shows-as-deleted.md): a running program showed as deleted
- [M10](bug-m10-attribute-names-with-no-namespace.md): an extended attribute with no namespace was stored
- [M7](bug-m7-any-traffic-slows-a-rebuild.md): any traffic slowed a rebuild without limit
- [M8](bug-m8-changes-wait-out-a-lifetime.md): unlinks and renames waited 2 s in a directory that others list
- [M9](bug-m9-ctime-moves-at-close.md): `ctime` changed at `close`, so git took a clean tree for modified

**Security**

- [P1](bug-p1-former-owner.md): a former owner took a file back from root
- [P2](bug-p2-false-chunk-length.md): one append with a false chunk length killed every node that read the file
- [P3](bug-p3-unknown-sessions-and-certificates.md): sessions and certificates that the council did not know were served, and could not be ended
- [P4](bug-p4-token-on-the-command-line.md): a user read the join token, and became a storage node
- [P5](bug-p5-data-directory-of-a-user.md): a user read the data directory, or took its lock
- [P6](bug-p6-port-taken-at-a-reload.md): a user took the node's port during a reload
- [P7a](bug-p7a-privileges-survive-a-write.md): set-user-id and capabilities survived a write from another node
- [P7b](bug-p7b-control-socket-impostor.md): `baton reload` believed a user who had taken the control socket
- [P7c](bug-p7c-new-owner-is-refused.md): a file's new owner got `EPERM` from `chmod` (partly fixed)
- [P7d](bug-p7d-unbounded-listings.md): open directories cost the daemon memory without limit
- [P8](bug-p8-root-without-capabilities.md): root without capabilities opened another user's private file

**Admin commands**

- [A1](bug-a1-import-follows-symlinks.md): `import` let a user read and write any directory as root
- [A2](bug-a2-import-deletes-the-good-copy.md): `import` deleted the good copy before it had a new one
- [A3](bug-a3-import-passes-wider-access.md): `import` and `--check` passed copies that gave more access than the source
- [A4](bug-a4-import-into-the-bare-mount-point.md): `import` reported success into the bare mount point
- [A5](bug-a5-init-overwrites-the-authority.md): a second `init` overwrote the live authority's key
- [A6](bug-a6-fsck-calls-whole-files-lost.md): `fsck --lost` listed files that were whole
- [A7](bug-a7-data-directory-below-the-mount.md): a data directory below the mount point was accepted
- [A8](bug-a8-clock-before-1975.md): a clock before 1975 cut a node off
- [A9](bug-a9-a-refused-upgrade-named-one-reason.md): a refused upgrade named one reason, and its remedy stopped the cluster
- [A10](bug-a10-import-skipped-damaged-copies.md): `import` reported success, and left a damaged copy as it was
- [A11](bug-a11-a-seed-with-a-former-number.md): a reinstalled machine did not mount once its other seeds were retired
- [A12](bug-a12-a-reload-with-a-rack-down.md): with a rack down, a reload of one more node stopped the tree
- [A13 and A15](bug-a13-a15-writes-beneath-the-mount-point.md): programs wrote beneath the mount point, and were told that they had succeeded
- [A14](bug-a14-mount-options-were-ignored.md): `ro` and `noexec` in fstab were ignored
- [A16](bug-a16-labels-were-taken-as-typed.md): a rack label with a stray space was another rack
- [`status`](bug-status-did-not-wait-for-votes.md): it called a new cluster degraded, and gave no reason
- [A fork that was none](bug-a-fork-that-was-none.md): a deposed leader set a sound disk aside
- [A17](bug-a17-import-from-nfs4-and-lustre.md): `import` copied nothing from NFSv4 or Lustre
- [A18 and A19](bug-a18-a19-names-in-reports.md): names in reports were not kept as text; 32-bit programs get `EOVERFLOW` (a departure)
- [A20](bug-a20-seeks-found-no-holes.md): `SEEK_HOLE` found no holes
- [A21](bug-a21-a-tidied-restore-passed-for-whole.md): `restore` reported success for a tree that somebody had half emptied
- [`dev down`](bug-down-fails-for-a-mount-that-has-gone.md): it failed because somebody else had just removed a mount

**Shortages**

- [R1](bug-r1-filling-the-cluster-stops-it.md): filling the cluster through the mount stopped it for good
- [R2](bug-r2-a-hung-disk-counts-as-sound.md): a disk that took no writes counted as sound for ever
- [R3](bug-r3-no-new-threads.md): a few seconds with no new threads left a mapping stale and commits stalled
- [R4](bug-r4-a-shortage-stops-storage-for-good.md): a passing shortage stopped a node's storage for good
- [R5](bug-r5-unwritable-log-kills-the-daemon.md): a log line that could not be written killed the daemon
- [R6](bug-r6-space-of-small-files.md): the space of deleted small files did not come back
- [R7](bug-r7-one-full-disk-gives-enospc.md): one full disk gave `ENOSPC` on healthy nodes
- [R8](bug-r8-reload-on-a-hung-disk.md): a reload while the disk hung ended a working mount
- [R9](bug-r9-a-sick-nodes-mount-was-taken-for-dead.md): the mount of a node with a full or hung disk was taken for dead
- [R10](bug-r10-three-full-disks-stop-the-tree.md): three disks that fill at once stopped the whole tree (partly open)
- [census-1](bug-census-1-no-heir-in-a-full-cluster.md): in a full cluster, no leader could give its shards up
- [census-2](bug-census-2-small-files-took-the-overdraft.md): small files took the room that buffered writes counted on (open)

**Stalls**

- [W1](bug-w1-stall-of-a-file-that-is-resized.md): a file that was read and resized at once stalled for 15 s and more
- [W2](bug-w2-a-slow-link-gives-eio.md): a slow link could not carry a large file
- [W3](bug-w3-restless-council.md): while the council changed leader, a dead node was never fenced or replaced
- [W4](bug-w4-a-restarting-node-keeps-its-locks.md): a node that keeps restarting never gave up its first life's locks
- [W5](bug-w5-a-write-over-many-pieces-stops-the-shards.md): one write over a file of very many pieces stopped every shard on five nodes
- [W6](bug-w6-a-long-lock-queue-stalls-its-shard.md): a long queue for one lock failed its waiters, and stalled the shard
- [W7](bug-w7-a-deep-move-holds-up-all-moves.md): one move in a very deep tree held up every move of a directory
- [W8](bug-w8-waiting-for-a-dead-nodes-file.md): calls that waited for a dead node's file held up other files (partly open)
- [W9](bug-w9-a-restarting-reader-slows-each-write.md): a node that keeps restarting held up each write to a file that it has open
- [W10](bug-w10-a-detached-mount-was-kept.md): a mount that nobody could take over was kept for a minute
- [Long waits](bug-long-waits.md): calls on a healthy node's files took about 5 s (partly open)
- [Shared fetches](bug-a-read-inherits-a-failed-fetch.md): a read gave `EIO` for an outage that was over before it began

**Limits in the kernel**

- [X3](bug-x3-mapping-with-nobody-to-purge-it.md): a mapping stays old while nothing of ours can run (partly fixed)
- [X6, X7 and X9](bug-x6-x7-x9-attributes-inside-the-kernel.md): old attributes that the kernel serves without asking (partly fixed)
- [X12](bug-x12-position-after-racing-appends.md): the position after racing appends is wrong (open)
- [X12](bug-x12-position-after-a-lapse.md): so was the position after an append on a node that was out of touch
- [X13](bug-x13-moves-wait-for-a-dead-nodes-lease.md): after a death, moves of other files waited for the dead node's lease
- [M11](bug-m11-running-programs-and-leases.md): `ETXTBSY` and file leases know only of one node (a departure, but for the next)
- [M11](bug-m11-breaking-read-leases.md): another node's change did not break a read lease
- [Suspend](bug-suspend-by-another-way.md): a suspend that did not open our `/sys/power/state` left old attributes
- [N13](bug-n13-a-snapshot-showed-an-unlink-first.md): a snapshot showed an unlink before the dead remover's kernel did
- [N14](bug-n14-a-failing-rename-brought-a-name-back.md): a rename that was bound to fail brought a removed directory's name back

**Found in 0.3.0, or in its fixes.** Most ids begin with the name of their tester's part.

- [A compaction could keep a committed link from being counted](bug-a-compaction-beside-a-transaction.md)
- [A crash revived a fenced descriptor](bug-a-crash-revived-a-fenced-descriptor.md)
- [A race with `chgrp` kept set-group-id for a non-member](bug-a-race-with-chgrp-kept-set-group-id.md)
- [A reload kept the old release's eBPF programs](bug-a-reload-kept-the-old-ebpf-programs.md)
- [Unmount](bug-a-transient-node-could-not-be-unmounted.md): a transient node could not be unmounted
- [A truncation's reply undid a refresh](bug-a-truncations-reply-undid-a-refresh.md)
- [admin-1, admin-3, admin-6 to admin-8](bug-admin-1-the-new-steps-still-lost-files.md): flaws in the backup and the new restore steps
- [After a pause](bug-after-a-pause-fenced-files-were-refreshed.md): calls waited behind the refresh of fenced files (partly fixed)
- [allowances-1 to -5](bug-allowances-1-gaps-in-the-promise-of-room.md): gaps in the promise of room
- [brim-2](bug-brim-2-a-dead-mount-kept-a-full-cluster-full.md): a dead mount kept a full cluster full
- [brim-2 to brim-4](bug-brim-2-gaps-in-three-fixes.md): gaps in three fixes (open)
- [brim-3](bug-brim-3-appenders-that-were-not-declared.md): positions were wrong if `O_APPEND` came after the `open`
- [brim-4](bug-brim-4-a-returned-writer-was-not-asked.md): a program ran beside a writer whose node had been away
- [census-3](bug-census-3-set-aside-replicas-left-no-room.md): replicas that were set aside left no room for new ones
- [connectors-2 and connectors-7](bug-connectors-2-samba-and-locked-ranges.md): Samba truncated and read locked ranges
- [connectors-3](bug-connectors-3-a-rejoined-machine-forgot-lost-locks.md): a machine that joined again forgot its lost locks
- [connectors-4](bug-connectors-4-du-filled-the-node.md): a user's `baton du` took gigabytes in the node
- [connectors-5, A10](bug-connectors-5-import-kept-another-file.md): a catch-up `import` kept another file's bytes
- [connectors-6](bug-connectors-6-a-container-keeps-a-dead-mount.md): a container with a volume inside the tree never gets the tree back (open)
- [connectors-8, programs-1, programs-4](bug-connectors-8-cp-mixed-files.md): `baton cp` mixed files, and `baton rm` ignored a slash
- [Container](bug-container-a-read-only-view-became-writable.md): a read-only container got a writable tree
- [core-1, core-2](bug-core-1-a-council-of-two-could-not-restart.md): a recovery that had stopped half way could not be finished
- [Crossed](bug-crossed-renames-hung.md): a rename and a removal on two nodes hung for over a minute
- [data-3](bug-data-3-a-ring-write-inside-a-file.md): an `io_uring` write in the middle of a file gives `ESTALE`
- [desks-1](bug-desks-1-a-silent-leader-hid-files.md): a silent leader made a user's files seem absent
- [desks-2](bug-desks-2-a-moved-directory-was-judged-by-its-old-quota.md): a moved directory was judged by its old quota
- [desks-3](bug-desks-3-mapped-zeros-stayed-holes.md): zeros that were stored through a mapping stayed holes
- [holders-1](bug-holders-1-a-false-end-under-a-lost-lock.md): a reader that had lost its lock got a false end of file
- [holders-6](bug-holders-6-a-timer-loses-a-waiters-place.md): a program with an interval timer never got a busy lock
- [holders-9 and F2+b](bug-holders-9-many-lost-locks-slow-every-call.md): many lost locks, or one stuck process, held up every call on the node
- [holders-10](bug-holders-10-bystanders-count-as-holders.md): programs that lost no lock were treated as if they had
- [holders-11](bug-holders-11-a-failed-wait-is-granted.md): a lock wait that failed was granted afterwards
- [holders-12](bug-holders-12-a-query-for-ones-own-lock.md): a query for one's own lock answered backwards
- [host-1](bug-host-1-an-earlier-store-undid-a-write.md): on Linux 6.1, an earlier store undid a confirmed write
- [host-2, host-10](bug-host-2-the-backup-skipped-names.md): the nightly backup skipped names, and split hard links
- [host-3, holders-4](bug-host-3-holders-4-io-uring-saved-nothing.md): writes through `io_uring` were only buffered
- [host-4](bug-host-4-requires-restarts-jobs.md): a job whose unit has `Requires=baton.service` was killed at each restart of the node
- [host-5, Stop, host-6](bug-host-5-a-signal-was-lost.md): a node went on running after `SIGTERM` (partly open)
- [host-7 and host-8](bug-host-7-fstab-and-a-late-cluster.md): with fstab, jobs ran without the tree
- [host-9](bug-host-9-systemd-refused-the-door.md): systemd never stored the door
- [host-11](bug-host-11-snapshots-went-with-the-schedule-off.md): full disks dropped snapshots though the schedule was off
- [A recount let hard links cross a quota's edge](bug-a-recount-let-links-cross.md)
- [`rm -r` failed on an empty directory of mode 0](bug-rm-of-an-unreadable-directory.md)
- [`status` gave an old address, and took empty disks for sound](bug-status-of-addresses-and-empty-disks.md)
- [Two imports removed each other's drafts](bug-imports-removed-each-others-drafts.md)
- [jobs-2 and jobs-8](bug-jobs-2-a-lost-lock-shut-the-whole-gate.md): one job's lost lock gave other programs errors
- [jobs-4 and jobs-6](bug-jobs-4-when-a-push-is-given-up.md): pushes were given up too early, and too late
- [K3](bug-k3-waiting-for-a-readers-lease.md): waiting a whole lease for a node that has the file open (tried, and removed)
- [artists-1 and artists-2](bug-artists-1-retrievals-filled-holes.md): saving a closed file's stores filled its holes, and took a commit for each page
- [artists-4](bug-artists-4-a-false-error-in-the-log.md): the log reported an `EIO` that no call got
- [steward-10](bug-steward-10-a-standing-doubt-held-no-appends.md): an append gave `ESTALE` after a pause that followed a reload
- [A crash failed the reads that waited at the gate](bug-a-crash-failed-reads-at-the-gate.md)
- [Crash+](bug-crash-a-second-crash.md): a second crash within 10 s ends the mount (tried, and removed)
- [A reader kept other nodes from buffering](bug-a-reader-stopped-buffering.md)
- [Stores are lost at a restart that outlasts the lease](bug-stores-at-a-long-restart.md) (tried, and removed)
- [A reload back to 0.3.0 left a zombie sentry](bug-a-zombie-sentry.md)
- [K4+a](bug-k4-msync-missed-a-page-that-was-yet-to-be-dirtied.md): `msync` missed a page that a disk had filled
- [K4+b](bug-k4-waiting-for-pins-before-a-yield.md): a purge still loses direct I/O into a mapping (open)
- [K8, reloads-3](bug-k8-a-move-was-answered-by-an-old-clock.md): a move was answered by the clock of the one before
- [K8+a and P7c](bug-k8-p7c-refusing-and-waiting.md): refusing a move, and waiting for a lease (both tried, and removed)
- [K17+a](bug-k17-munmap-during-a-purge.md): `munmap` after `close` saved nothing during a purge (partly open)
- [K24+](bug-k24-a-lost-read-after-its-mapping-had-gone.md): a lost read went unreported once its mapping had gone
- [K25, reloads-4](bug-k25-a-new-leader-purged-owned-pages.md): a change of leader purged pages that direct I/O was filling
- [keeper-1](bug-keeper-1-holes-were-read.md): one vast sparse file stalled the backup
- [keeper-2](bug-keeper-2-very-long-paths.md): a path of over 4,096 bytes failed every backup
- [keeper-3](bug-keeper-3-the-backup-kept-a-parted-link.md): the backup gave a file another's mode
- [keeper-4](bug-keeper-4-an-orphan-escaped-the-outer-quota.md): an open file escaped the outer quota when the inner one ended
- [keeper-5](bug-keeper-5-a-silent-holder-delayed-other-quotas.md): a paused node's temporary file held up moves into another quota
- [keeper-6](bug-keeper-6-fallocate-was-charged-for-a-hole.md): `fallocate` was charged for the hole before its range
- [keeper-7](bug-keeper-7-a-size-that-never-reached-the-disk.md): a node trusted a size that never reached the disk
- [keeper-9](bug-keeper-9-an-unreadable-log-was-never-rebuilt.md): a log that could not be read was never rebuilt
- [L1+a](bug-l1-a-tripwire-for-syncfs.md): `syncfs` missed stores, and saved nothing before Linux 6.16 (partly open)
- [L1+a](bug-l1-a-bell-for-sync.md): plain `sync` does not wait (tried, and removed)
- [L1+b](bug-l1-syncfs-with-no-sure-barrier.md): `syncfs` with no sure barrier (partly open)
- [last-1, last-2](bug-last-1-an-old-lapse-was-handed-over.md): the note of an old lapse misled the next daemon
- [ledger-1](bug-ledger-1-a-purge-had-no-way-round-a-cut.md): one cut link hung `msync` on other nodes
- [ledger-2](bug-ledger-2-snapshots-beside-a-cut-link.md): one cut link makes snapshots unreadable on a node
- [ledger-3](bug-ledger-3-an-open-at-a-crash-left-a-handle.md): an `open` under way at a crash left a handle for good
- [ledger-4](bug-ledger-4-a-saved-file-counted-as-lost.md): after a crash, `fsync` failed for a file that had been saved
- [ledger-5](bug-ledger-5-a-move-gives-estale-across-a-crash.md): a directory's rename gives `ESTALE` across a crash
- [ledger-6](bug-ledger-6-a-crash-refuses-a-copy.md): `copy_file_range` of an unchanged file gives `EPERM` across a crash
- [N1+ and X8+](bug-n1-x8-timers-stood-for-proof.md): timers stood for proof that a caller had acted on its reply
- [names-1](bug-names-1-a-change-after-a-chmod.md): a user's change was applied after another node's `chmod`
- [names-2](bug-names-2-getcwd-in-a-removed-directory.md): `getcwd` gave the path of a directory that another node had removed
- [names-5](bug-names-5-a-rename-into-a-removed-directory.md): a rename into a removed directory gives `ESTALE` every time
- [artists-3](bug-artists-3-getcwd-in-a-reload.md): `getcwd` is old for a moment during a reload (open)
- [names-6](bug-names-6-an-open-files-old-path.md): `/proc/self/fd` gives a renamed file's old path
- [O10+, O5+](bug-o10-o5-a-loss-went-unseen.md): going on after a blackout lost saved changes in silence
- [owed-2](bug-owed-2-crossed-rmdirs-take-two-seconds.md): two crossed `rmdir`s take 2 s
- [owed-3, owed-4](bug-owed-3-false-errors-after-a-restart.md): false errors after a restart (partly open)
- [P7b](bug-p7b-a-user-took-the-nodes-sockets.md): a user who took a node's socket kept it from being reloaded
- [programs-2](bug-programs-2-stores-are-dated-when-saved.md): stores are dated when they are saved (partly fixed)
- [programs-3, programs-5, programs-8](bug-programs-3-commands-refused-real-paths.md): commands mistook paths
- [programs-6](bug-programs-6-an-append-from-a-mapping-is-torn.md): a large append from a mapping was torn on a healthy node
- [programs-7](bug-programs-7-a-renamed-link-shows-as-deleted.md): a hard-linked file that is renamed on its own node shows as deleted
- [programs-9](bug-programs-9-warm-leaves-the-disk-cache-empty.md): `baton warm` succeeds and leaves the disk cache empty
- [Quota+](bug-quota-open-unlinked-files.md): open unlinked files passed a quota without bound
- [Quota+](bug-quota-overshoot.md): three ways past a quota
- [rebuild-1](bug-rebuild-1-slow-disks-ended-the-council.md): on slow disks the council deposed its leader, and could not elect another
- [rebuild-2](bug-rebuild-2-renames-stop-a-full-cluster.md): renaming files on a full cluster stops it
- [rebuild-3](bug-rebuild-3-a-reload-on-a-failed-disk.md): a reload on a failed disk ends a working mount
- [rebuild-4](bug-rebuild-4-two-names-with-one-hash.md): two names with one hash give `ENOSPC` (open)
- [record-1](bug-record-1-growth-waited-for-strangers.md): a file's growth waited for strangers
- [record-2](bug-record-2-a-stop-gives-waiting-readers-eperm.md): stopping a node that is cut off gives its waiting readers `EPERM`
- [reloads-1](bug-reloads-1-a-busy-node-never-wound-down.md): a busy node never wound down
- [reloads-2](bug-reloads-2-a-starved-copy-got-a-false-end.md): a starved `copy_file_range` got a false end
- [reloads-5](bug-reloads-5-a-reload-refuses-a-copy.md): a planned reload gives `copy_file_range` `EPERM`
- [reloads-6](bug-reloads-6-a-move-waits-for-a-background-job.md): a directory's rename waits with no limit for a background job on another node (partly open)
- [Frequent reloads lost removed files that were in use](bug-reloads-outran-the-keep-alives.md)
- [rights-5](bug-rights-5-set-id-bits-survive.md): set-id bits survive two changes that clear them elsewhere
- [rollout-1 to rollout-4](bug-rollout-1-four-slips-of-the-operators-tools.md): drains, imports and backups at their edges
- [rollout-5](bug-rollout-5-a-crash-during-a-takeover.md): one crash during a takeover ended the mount
- [runbook-1](bug-runbook-1-a-disk-mounted-late.md): a data disk that was mounted after its node had started
- [runbook-2, runbook-9, upgrade-5](bug-runbook-2-the-steps-destroyed-what-survived.md): the runbook's steps destroyed what had survived
- [runbook-3](bug-runbook-3-lost-seats-formed-their-old-council.md): lost seats booted and served the old tree
- [runbook-6, runbook-5, Read-only+](bug-runbook-6-a-recovery-undid-decisions.md): a recovery undid operators' decisions
- [runbook-7, runbook-8](bug-runbook-7-a-recovery-changed-a-snapshot.md): a recovery changed a snapshot, or left one incomplete
- [sentries-2](bug-sentries-2-a-job-was-killed-over-an-unchanged-file.md): a job was killed over a file that had not changed
- [shards-2](bug-shards-2-a-half-restored-file-was-kept.md): a repair kept a half-restored file
- [shards-3](bug-shards-3-an-evicted-node-wrote-on.md): an evicted node's later change was applied
- [shards-4](bug-shards-4-a-new-directory-was-undone.md): a recovery undid a new directory that had files in it
- [shards-5](bug-shards-5-a-false-alarm-while-reclaiming.md): `fsck` raised an alarm while deleted files were reclaimed
- [shards-7](bug-shards-7-mkdir-filled-a-full-shard.md): `mkdir` elsewhere used up a full shard's reserve
- [second-2](bug-second-2-import-linked-a-new-file-to-an-old-copy.md): an import linked a new file's names to an old file's copy
- [second-5](bug-second-5-import-into-a-read-only-directory.md): a user's import could not catch up in a read-only directory
- [second-6](bug-second-6-a-false-end-after-a-reload.md): `copy_file_range` reported a false end after a reload
- [shares-3](bug-shares-3-a-cut-link-kept-room-taken.md): a cut link kept closed files' room taken
- [snapshots-2 and user-5](bug-snapshots-2-a-deleted-snapshot-under-a-new-name.md): a node's `snapshots` directory answered wrongly
- [snapshots-3, -4 and -5](bug-snapshots-3-quotas-are-judged-by-old-figures.md): quotas were judged by old figures
- [Retrieval](bug-a-retrieval-could-save-an-unread-page.md): a page that had yet to be read could pass for stores
- [steward-1](bug-steward-1-the-vault-read-an-old-copys-holes.md): a sparse file that had become small failed every backup
- [steward-2](bug-steward-2-a-file-too-long-for-the-vault.md): a file that was too long for the vault failed every backup
- [steward-3](bug-steward-3-the-restore-read-holes.md): restoring the backup read every hole
- [steward-4](bug-steward-4-one-odd-file-held-up-the-backup.md): one file that rsync could not copy held up the rest of the backup
- [steward-5](bug-steward-5-the-restore-opened-private-directories.md): the restore opened private directories for a while
- [steward-6](bug-steward-6-a-restored-directory-shut-its-group-out.md): a restored sticky directory shut its group out
- [steward-7](bug-steward-7-the-mirror-kept-what-an-archived-file-replaced.md): the mirror kept what an archived file had replaced
- [steward-9](bug-steward-9-links-across-a-quotas-edge-failed-a-restore.md): hard links across a quota's edge failed the restore of lost files
- [stores-1, shards-6](bug-stores-1-maintenance-blocked-saves.md): nodes in maintenance were never given a trio
- [stores-2](bug-stores-2-a-slow-disk-alone-in-its-rack.md): one slow disk that is alone in its rack gives other nodes' writes `EIO`
- [stores-3](bug-stores-3-rot-on-a-full-disk.md): rot on a full disk is never mended
- [stores-4](bug-stores-4-an-absent-nodes-open-files-are-collected.md): a node that is away for nine minutes loses the replaced files that it has open
- [stores-5](bug-stores-5-a-removed-directory-is-collected-in-use.md): a removed directory that is still in use gives `ESTALE` after ten minutes
- [stores-6](bug-stores-6-a-drain-condemns-a-waiting-append.md): a drain condemns the chunk of an append that is still waiting
- [stress-1](bug-stress-1-lock-waiters-jam-their-shard.md): a few thousand waiters for one lock jammed their shard
- [stress-3](bug-stress-3-a-mount-with-no-descriptors.md): a mount with no descriptors gave errors, and an old `getcwd`
- [stress-4](bug-stress-4-read-ahead-uses-up-the-purgers.md): read-ahead on a stalled holder's files blocks other files
- [syncs-3](bug-syncs-3-a-starved-stop-gives-up.md): a stop gave up on stores that it was still saving
- [tally-1](bug-tally-1-renames-over-empty-directories-stalled.md): renames over empty directories waited for each other
- [tally-3](bug-tally-3-a-cut-link-hung-an-fsync.md): one cut link hung `fsync` of a mapped file
- [tally-5](bug-tally-5-a-move-waited-for-its-own-lock.md): a directory's move waited for its own lock
- [trail-1 to trail-4](bug-trail-1-a-stop-dropped-stores.md): losses around a stop and start
- [trail-5, jobs-7](bug-trail-5-a-stop-left-old-pages.md): a clean stop left old pages and ends
- [trail-6, trail-7](bug-trail-6-a-crash-invented-losses.md): a crash gave errors though nothing was lost
- [upgrade-1 to upgrade-4](bug-upgrade-1-versions-went-back.md): a recovery took inodes' versions back
- [upgrade-6, runbook-4](bug-upgrade-6-lost-names-were-on-no-list.md): lost directories were on no list
- [upgrade-7](bug-upgrade-7-a-workstations-seeds-are-retired.md): a workstation never mounts again once its seeds are retired
- [upgrade-8](bug-upgrade-8-snapshots-kept-status-at-lost.md): snapshots kept `status` at LOST, and nothing named them
- [upgrade-9](bug-upgrade-9-finish-shuts-out-a-workstation.md): `baton upgrade finish` shuts out a mounted workstation that is cut off
- [upgrade-10](bug-upgrade-10-lost-during-a-hand-over.md): files were called lost while a survivor was handing them over
- [user-1, holders-2, holders-3](bug-user-1-an-exit-used-up-the-error.md): `fsync` succeeded after writes were lost
- [user-2, user-3, snapshots-1](bug-user-2-accepted-writes-are-refused-for-room.md): accepted writes were refused for lack of room
- [user-6](bug-user-6-hard-links-escape-a-quota.md): hard links escaped a quota, and `ln` in one directory gave `EXDEV`
- [user-4, user-7, holders-5, -7 and -8](bug-user-7-a-refused-write-harms-others.md): one program's refused write harmed others
- [A mount's long waits showed nowhere](bug-waits-were-invisible.md)
- [A user's requests cost a node too much](bug-what-a-user-can-cost-a-node.md)
- [X6+](bug-x6-old-permissions-after-a-timeout.md): an `open` passed by permissions from before a `chmod`
- [X13+](bug-x13-contended-renames-aborted-each-other.md): contended renames between shards aborted each other
- [Torn](bug-torn-a-read-beside-a-store.md): a read beside a store into a mapping had a word of neither version (open)
