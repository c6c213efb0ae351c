# connectors-2 and connectors-7: Samba truncated and read locked ranges

An outside tester of connectors (a model) found both, with the manual's `smb.conf`.

**How they showed.** A save over a file that another node had locked was refused, and left the file empty (connectors-2). A fetch got half of one version and half of the next, beside a program that updated the file under a lock (connectors-7).

**Cause.** Samba truncates at the open, and asks about locks only at the first write. For a read it tests for a lock, and then reads with none. It does both on ext4 too, but the manual promises that a locked range is refused.

**Fix** (`fuse/src/ops/samba.rs`). For a thread whose name begins with `smbd`:

- A truncation through a descriptor takes an exclusive lock on the bytes that it removes, without waiting.
- Files are read past the page cache. After each read the mount tests for a lock, and then that the content's version has not moved. If it has, it reads again under a shared lock.
- The refusal is `ETXTBSY`, which the client sees as `NT_STATUS_SHARING_VIOLATION`. Locks that Samba has taken through the same descriptor do not count.

| Option | Why not |
|---|---|
| A setting or a shipped module of Samba's | None that we know of tests for POSIX locks at an open. Its source was not at hand, so this rests on the list of modules and on trials with 4.17. |
| Mandatory locks for every program | POSIX locks are advisory, and `flock file sh -c ': >file'` and its `fcntl` kin must work. |
| A setting for gateway nodes | Gateways that were set up by the old manual would go on losing files. |
| A shared lock round every read | Two commits for each, and farm programs would find locks that nobody took. That now happens only after a read has raced a change. |

**What is left.** A write is still tested and then made, so it can land just after another has locked its range. A fetch of several reads is not atomic, as for any reader that locks nothing.
A save that is refused half way, for a lock that was taken after its truncation, leaves a short file. Samba ignores `flock`.

**Cost.** One read of `/proc` for each open that would use the page cache, each `ftruncate` and each test for a lock. On a gateway, one more query to the shard for each read, and no page cache.

**Tests.** In `gateways`, `the_samba_recipe_shares_data_owners_and_locks_with_other_nodes` found the file empty before, and `samba_does_not_read_half_of_an_update_that_was_locked_after_its_test` read `ba`.
A first form of the second raced a real server for 30 s, passed without the fix, and was dropped. Both of the tester's cases pass.

**What its tester (a model) found.**

- rights-2, a regression: with nobody locking, 1 to 3% of fetches beside a save were refused, for the mount's own lock. Tests for locks, and the mount's other such locks, now wait those out.
  `samba_finds_no_lock_where_nobody_has_taken_one` failed before.
- rights-1: a fetch of 1 MiB could still get half of a locked update, and one that is 8 KiB shorter could not. The kernel splits a larger read, and each part was checked alone.
  The mount now finds the whole `pread` in `/proc`, reads and checks all of it at the first request, and answers the others from that. Failing a later part would not do: the kernel would return a short count, and no error.
  A lower `smb2 max read` would only split the fetch into more reads. It costs one more read of `/proc` for each request, and a copy of each large read. A reload between two parts still splits the read.
  `samba_does_not_get_half_of_a_locked_update_in_one_large_read` failed before.

**What a tester of jobs (a model) found.**

- jobs-3: a reload between Samba's test and its read turned the check off. A new daemon now turns it on if Samba has any file open. `samba_does_not_read_a_locked_range_though_its_node_was_reloaded_after_its_test` failed before.
- jobs-5, a regression: a file's only locker got `EAGAIN` from 2% of its calls, for the mount's own lock. A refused `F_SETLK` now tests what is in the way, and tries again unless that is a program's. That is one more query for each refusal.
  `a_files_only_locker_is_not_refused_for_what_samba_does` failed before.
- By reading: a client with locks of its own had its second read made unchecked. It now gets 16 checked tries first. That has no test.
