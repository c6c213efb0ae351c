# user-1, holders-2, holders-3: `fsync` succeeded after writes were lost

**How it showed.** Found by two outside testers (models), of users' programs and of open files. After a pause of 15 s, PostgreSQL lacked 16,498 of 1,000,000 committed rows and logged nothing.
`job >frame && sync frame` succeeded with an empty frame. After a crash or a reload, `fsync` succeeded on descriptors that had been open at the loss.

**Causes.**
- A writer's `FLUSH` counted as telling somebody. The kernel also sends one at an exit, `dup2` and `exec`, and drops its result. A synchronous write or an `fallocate` used the debt up too.
- A handover folded every handle's debt into one for the file.
- The debt was only in the daemon's memory and its ledger. It went with any mount that ended, and nothing recorded which buffers had gone with that. No tester had tried this.

**Fix.** `client/src/losses.rs` has the rule: only `fsync` pays the debt. From level 8 the handover has each handle's own. Below that, and after a crash, every reader of such a file is told once.
`fuse/src/debts.rs` lists, under `/run/baton/mounts`, the files with unsaved writes, with pages that can be stored into, or with an untold loss. A new mount takes all of them for lost. If the list cannot be written, each write is committed before it returns.

Two false errors went with it. A crash that costs only a lock no longer counts as lost writes (holders-10b). From level 8 a reload no longer fences a writer that had only lost writes, which cost the file's readers their pages (holders-7).

**Options.**
- *Telling a real `close` from an exit* by the caller's system call. A shell ignores the result of a real one too.
- *The list in the data directory.* A mount must go on when that disk is full, hung or refused. A reboot ends every writer, and a local disk owes nothing after one either.
- *A file for each debt,* as for locks. That is two more system calls for each small file, on the mount's own thread.
- *Owing for ever.* A job that is run again would get `EIO` for a frame that is whole. So a truncation to 0 on that node, or the file's deletion, ends the debt to later descriptors: the lost bytes would be gone anyway.

**Cost.** A few lookups in memory for each write; it was not measured. An `fsync` can now fail once for a loss that a `close` has reported. After a mount has died, it can fail once for a file that was saved in the last second
without anybody waiting for that, or that had clean pages in a writable mapping. If `/run` cannot be written, stores into mappings that die with the mount are not reported.
It had [four gaps](../restarts/trail-1-a-stop-dropped-stores.md).

**Tests.** The suite `losses`. `programs` takes a shell, SQLite and PostgreSQL through a long pause, a crash and the death of the mount. `fsyncs` has the rule.

## The checker did not know of the debt

`two_disks_that_have_lost_writes_heal_and_cost_no_answer` failed once for one `EIO` in 102,702 calls. Five seconds after its restart, a killed node first synced a log to which it had lost writes, and rightly reported them.
A second reviewer (a model) read that trial's history. An append was under way at the kill and ended with `ENOTCONN`, and the new daemon logged two files with unsaved writes.
For five seconds both appenders only closed the log. The first that synced it got the error, and no later one did. So it was owed.

The first excuse was for one failed append to each log within 30 s of a victim's return. It was wrong both ways:

| It let pass | It could still fail a right trial |
|---|---|
| an append that never synced | The quiet log is often not synced for over 30 s. |
| an error after a sync had succeeded | Any earlier error used the excuse up, though only `fsync` pays. |
| a log that the node had not written near the fault | A rewritten file whose first saves only closed a duplicate, or a mapped one, is owed the error too. |

Histories now say which calls sync, and `check/src/verify/debts.rs` has the manual's rule. `debts::` in `bad_histories.rs` has both sides of each condition.
A checker outside cannot know what the daemon had saved, so "in doubt" is the manual's bound for a crash: written in the last 2 s.
