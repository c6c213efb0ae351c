# W8: calls that waited for a dead node's file held up other files (partly open)

**How it showed.** After one death, saving a new file on a healthy node waited 7 s, until the dead node's lease ended.

**Causes and fixes.**
- 130 threads each wrote 1 MiB to files that the dead node held. Each reserved buffer memory and then waited for the write token, so
  none was left for other files. `Client::admit` now gets the token first. A write that goes straight through reserves nothing.
- One program overwrote such a file and another unlinked it. The first waited inside `SETATTR` with the file's lock in the kernel, and
  the `unlink` waited for that with the directory's. An `open` for writing now waits for the other writer, as one for reading does.
  The kernel holds no lock then.
- The same, through a descriptor that was open before the dead node took the token. `vfs_unlink` and `vfs_rename` wait for the file's lock
  before they send anything, but it is the lock of the inode that they have found. So while a file is open for writing here, or being truncated, and no token
  rules out another node's writer, its name has no lifetime and their lookups get a spare id. The shard itself does not wait for a writer.
- `link` waits for the file's lock with its new directory's too. But it confirms the old name first, with no lock, so that lookup now waits for the other writer.
- `O_CREAT | O_TRUNC` of a name that the kernel took to be free waited in `CREATE`, with the directory's lock. After 1 s it now gets `ESTALE`, so the kernel
  walks again and waits in `OPEN`. The kernel does that only once, so a thread that has had `ESTALE` in the last minute waits as before, as does a hidden one.
- A `link` through a descriptor looks no old name up, and it was thought that only failing the write could free its directory. But it does check that directory's permissions. So while some request has had a file's lock for 0.1 s,
  each such check looks at the caller's arguments (`ops/stalled.rs`). A link to that file waits in its walk, or is sent back if it has the lock already. That costs walks a read of `/proc` meanwhile.
- A reader's `lseek` and a change of times also wait with the file's lock (tally-2, found by an outside tester of waits, a model). Only writers and `fsync` had counted. Now any request does that may have had the lock for 0.1 s.

**Tests.** `dead_writers`, in the `calls` suite.

**Cost.** An `open` for writing recalls another node's write token even if nothing is then written, and so does a `link` to a file that is open for writing here. Each lookup of a file that is open for writing here
without a token is a request, and reads the caller's stack. If it is renamed or removed then, `/proc` shows it as deleted under its old name, and a watch on the
file itself, rather than on its directory, is not told.

**What is left.**
- A `link` through `/proc/PID/fd`. Which file that is shows only in the caller's memory. `a_link_through_proc_leaves_the_directory_free` is expected to fail.
  The same holds for an old name that the kernel has to look up afresh, since it then holds that name's directory.
- A caller whose stack we cannot see gets no spare id and no such wait, and neither does one that found the name just before a `truncate` by name began.
