# names-1: a user's change was applied after another node's `chmod`

An outside tester of names (a model) found it, and names-3 and names-4. P8's remainder was known from reading.

**How it showed.** Root ran `chmod 555` on a directory and listed it. A user's create, rename or unlink that was under way on another node then changed the listing: one round in eight with no fault, and a second later across a short cut.

**Cause.** Only the caller's kernel checked, before its request. On one machine the directory's lock keeps a `chmod` out until the change is made. Nothing did across machines.

**Fix.** The daemon judges each change again, by the caller's real groups and capabilities (`fuse/src/ops/rights.rs`). It sends the mode, owner, group and a digest of the list that it went by, as a *premise*.
The log entry refuses the change if that no longer holds, and the daemon judges again. For a rename to another shard the premise is a step of the transaction, whose claim on the name holds off a `chmod`.
That covers creates, links, unlinks, renames, truncations by name, `touch` and `user.` attributes. It needs level 8.

- **names-4:** the shard excused only user 0 from the sticky bit. The premise now says whose inode may lose its name, by `CAP_FOWNER`.
- **P8:** user 0 without the capability must now own the inode in the log entry of a `chmod` or `chown`. This has no test of its own.
- **names-3:** the kernel dropped set-group-id from an `fchmod` by an old group. A new group is now pushed to other kernels, as a new owner was.

| Option | Why not |
|---|---|
| Send the caller's groups, and let the shard judge | Up to 65,536 groups in each entry, and capabilities depend on the caller's user namespace. |
| Have the `chmod`'s recall wait for changes in flight | A cut-off node is revoked, and its change still arrives. |
| Give `ESTALE`, so that the kernel checks again | It tries only twice, so harmless `chmod`s would fail calls. That is kept for callers that `/proc` does not show, and for a create that was answered early. |

**What is left,** by reading.

- A hidden caller, as through `io_uring`, has the kernel's verdict taken on trust if the answer depends on its other groups, if it is user 0, if it truncates or sets an attribute, or if it was sent back for that inode in the last minute.
  That trust ends if the mode or the owners are not the ones that the kernel has. So a `chmod` can miss such a caller only if another thread shows the kernel the new mode between its check and the daemon's look.
  For names that is mended too: the first change to have a directory's lock after new permissions is sent back, unless it just has been. `rings::a_removal_through_a_ring_*` in `calls` failed before. A reload forgets that mark.
  A change of the list alone needs no such thread.
- An `open` is not judged again, nor are the directories above the one that changes. A local file system holds neither between its check and the call's end, and the kernel [checks by current permissions](x6-old-permissions-after-a-timeout.md).

**Cost.** About 20 bytes in each such entry. A caller that the mode does not plainly allow costs one to four reads of `/proc`. A `chgrp` of a file that others have cached waits for them, as a `chown` does.

**Tests.** `permissions` in `guards`. Three failed before: the race, at its 18th round; the sticky directory; and the old descriptor. The fourth shows that harmless `chmod`s fail no call.
The simulator's model of names has `chmod` and an ordinary user, with and without faults: `differential::no_change_is_applied_that_a_chmod_has_forbidden`. With no premises it fails at its first seed.

**What its tester (a model) found.**

- rights-3, a regression: `fsetxattr` through `io_uring` gave `ESTALE` to a user who relied on a capability, since a call through a descriptor has no second try. The kernel's verdict now stands there. This has no test.
- rights-4: a rename within a sticky directory used the first name's premise for both. That is fixed, and the test of sticky directories failed for it before. A hidden caller's `CAP_FOWNER` is still not seen.

## Seeing a ring's credentials

All that was left for `io_uring` had one cause: `/proc` shows a worker's `real_cred`, and it acts under `cred`. An eBPF program now reads that (`fuse-sys/src/threads.rs`), so a ring's change is judged like any other.
A worker makes such a call synchronously, so its `cred` stands while it waits. Its user and group must be the request's. Capabilities count only if they are of the user namespace whose maps `/proc` shows, or of the daemon's own.

| Option | Why not |
|---|---|
| For a minute after a change of permissions or a reload, allow only what the user and primary group prove | It is a timer, and gives a false `EACCES` to whoever has a right by another group. |
| Mark changes of the list too, and hand the marks over | It rests on `ESTALE`, and `fsetxattr` has no second try. Capabilities and set-group-id would stay wrong. |
| Find the thread on its request's wait queue | It may not be there yet, so each question could have to wait. The program looks its id up in the pid namespace's tree instead. |
| Read `cred` for every caller | The kernel's NFS server lets an owner truncate a read-only file, which we would then refuse. It could not be tested here. |

**What is left.** The rule for hidden callers above still holds on a trial node without eBPF, and for a thread of another kind that acts under credentials which are not its own, as the kernel's NFS server and an overlay do.
A ring's *write* or `fallocate` still clears set-group-id unless the group is its primary one: its thread need not be waiting.

**Tests.** In `calls`, `rings::a_removal_through_a_ring_does_not_pass_by_a_list_*`, `a_rings_capability_*` and `a_rings_truncation_*` failed before. `a_ring_sets_an_attribute_*` passed, and guards against a false refusal.

## Credentials from before an `unshare`

An outside test found a regression. Root registered a personality with a ring and entered a user namespace, and changes under that personality then gave `EACCES`: its capabilities were not of the namespace that `/proc` showed, so the program answered that it had none.
The program now also compares their namespace with the daemon's. If it is the same, they count over every user and group, whatever the maps say.

Treating such a caller as hidden was the other option. But any user can make two namespaces, and could then slip past another node's `chmod` again.

**What is left.** Credentials that were registered in one user namespace other than the machine's, and are used from another, have no capabilities. `/proc` does not show their maps.

**Tests.** `rings::roots_registered_credentials_*` failed before. `a_user_namespaces_capabilities_*` passed, and guards against a gain of rights.
