# F1: `ftruncate` through a fenced descriptor emptied the next holder's file

**How it showed.** A node was paused past its lease, and another took its lock and saved the file. The old holder woke, called
`ftruncate` on its old descriptor, and the successor's data was gone.

**Cause.** Each call in the client checked its own handle, and `SETATTR` passed none on. It ran in the mount's next session.

**Fix.** Every request now goes through `fuse/src/ops/fence.rs`. That sorts it by a `match` with no default, waits for a session
that is known to be good, and checks the request's handle. The request is then bound to that session (`Client::only_in`), so it
cannot slip into the next one while it waits for something else.

**Tests.** `fencing`: `a_fenced_descriptor_cannot_truncate`. In `fence.rs`, a test decodes every opcode and compares the fenced ones with a list.

**Cost.** A change, or an open for writing, that is under way when the lease ends now gives `EIO` even if it had not been sent yet.
Calls that arrive while the node is away still wait, and run in the new session.
