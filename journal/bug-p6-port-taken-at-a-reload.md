# P6: a user took the node's port during a reload

**How it showed.** A user looped on `bind`, and won at a reload. The new daemon could not start, and the mount's open files died.

**Cause.** The listener was closed by `exec`.

**Fix.** It stays bound through `exec`, but stops listening, with options that let only the same user bind beside it (`node/port.rs`). Passing
on the listener itself was tried first: a new daemon that hung before it started then kept the port from the stand-in. While no
daemon runs, only a port below 1024 is safe from users; SECURITY.md says so.

**Test.** `guards`: `reloads::a_user_cannot_take_the_port`, and the one after it for the stand-in.

**Cost.** None.

**Still open while no daemon runs.** `reloads::a_user_cannot_take_the_port_of_a_node_that_has_crashed` shows it, and is expected to fail.
A port is held only by a live process's socket, and Linux reserves none above 1023. A socket unit, or a lower default port, has not been attempted.
