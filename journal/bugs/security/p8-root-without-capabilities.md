# P8: root without capabilities opened another user's private file

**How it showed.** With no fault, one node kept linking and unlinking a user's file of mode 0600. On another, a program with user id 0 and no capabilities, as in a container, opened that name
with `O_CREAT`. Now and then it could read and write the file. Found by a tester of the fix for [N10](../names/n10-open-with-create-gave-estale.md).

**Cause.** When `CREATE` finds its name taken, the kernel checks no rights, so the daemon must. It let user 0 open anything.

**Fix.** Root is checked like anybody else: by the mode and the access control list, and then by the capabilities that `/proc` shows (`ops/create.rs`).
If we cannot see those, `ESTALE` has the kernel walk again and decide.

**Cost.** Up to four reads of `/proc` when root needs its capabilities for such an `open`, or for an exclusive create in a busy directory.
Root that is hidden from `/proc` gets `ESTALE`, with no effect, if it loses the race twice for a file whose mode does not let it in.

**Not changed.** For `chmod`, `chown` and the like (`ops/owner.rs`), the kernel does check root's capabilities, and its verdict stands, though the owner that it knows may be old ([P7c](p7c-new-owner-is-refused.md)).
A second check could refuse wrongly: an overlay makes such calls with its mounter's capabilities, and `/proc` shows the thread's.

**Test.** `credentials::root_without_capabilities_does_not_open_a_private_file` in the `calls` suite.
