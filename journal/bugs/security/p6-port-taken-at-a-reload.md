# P6: a user took the node's port during a reload

**How it showed.** A user looped on `bind`, and won at a reload. The new daemon could not start, and the mount's open files died.

**Cause.** The listener was closed by `exec`.

**Fix.** It stays bound through `exec`, but stops listening, with options that let only the same user bind beside it (`node/port.rs`). Passing
on the listener itself was tried first: a new daemon that hung before it started then kept the port from the stand-in. While no
daemon runs, only a port below 1024 is safe from users; SECURITY.md says so.

**Test.** `guards`: `reloads::a_user_cannot_take_the_port`, and the one after it for the stand-in.

**While no daemon runs,** a port is held by nobody, and Linux reserves none above 1023. So root's default is now 447, and 448 for `join`. The test is
`enrolment::no_user_can_take_the_port_that_a_node_gets_by_default`.

**Cost.** Firewalls need the new ports. Nodes that exist keep theirs.

**Between two daemons of the packaged service,** systemd's store now holds a second placeholder. It is stored with `FDPOLL=0`, since a socket that does not listen reports a hang-up.
It does not listen, so that peers are still refused at once. It is stored only from level 8: an older release could not bind beside it.
The test is `packaging/tests/no-user-takes-the-port-between-two-daemons.test`, which failed before.

**Still open for a port above 1023** at boot, after a stop, and without that service. `reloads::a_user_cannot_take_the_port_of_a_node_that_has_crashed` shows it, and is expected to fail. Root can bind
beside the user's listener, with `TCP_REPAIR`. That was tried in a small program: root got the next connection, but the user won them back by binding the socket to the interface, which
ranks it higher. And accepted sockets stayed in repair mode. Killing whoever has the port could end an innocent service. A socket unit would cover a boot and a stop too, but would accept connections for a node that is not there. It was not built.

**A holder that outlives the node was tried,** in the commit "Try holding the port with a process that outlives the node". On a cluster, a user's `bind` then failed after the node was killed, and the node started again.
But after a stop root's plain `bind` failed too, as an older release's or any other service's would, and processes were left after `baton dev down`. It does nothing for a boot. It was removed.
One that ends at a clean stop would cover only a crash outside the packaged service, and was not built.
