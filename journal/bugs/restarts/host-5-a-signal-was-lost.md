# host-5, Stop, host-6: a node went on running after `SIGTERM` (partly open)

**How it showed.** Found by an outside tester of the packaged service (a model); an earlier audit had seen Stop. 4 of 20 nodes lost a `SIGTERM` that came while they were stopped.
One that came during a reload was lost too, so `systemctl stop` took 90 s, killed the daemon, and left a stand-in running.

**Causes.** Tokio's handler wakes the runtime through a descriptor, and some of the daemon's threads have none. And `exec` forgot a signal that the handler had taken.

**Fix.** The node blocks its five signals before it starts a thread, and reads them from a `signalfd` when it is ready for one (`node/signals.rs`). They stay pending across `exec`, so the successor takes the mount over and then stops.

Releases up to 0.3.0 would never unblock them. So the successor's trial says whether it does. If not, the node unblocks them first, or, if one is pending, runs its own binary again to obey it.
Blocking them only in the threads without descriptors, or only just before `exec`, would leave another thread's handler free to take one at the last moment.

**Cost.** A signal that comes while a node starts waits until it has its data directory and its port.

**Tests.** `signals`, in the suite `restart`.

## A stop between two daemons

A signal needs a daemon to take it. If none does, the supervisor starts a stand-in as after any crash. That is so if `systemctl stop` comes in the second between a crash and the restart,
and if `SIGTERM` comes during the handover of a `SIGUSR2`. So a stand-in asks systemd each second, and stops cleanly once its unit is inactive with no job (`node/unit.rs`).
It gives up asking once the unit has failed, because `reset-failed` before a start would look the same.

The supervisor could instead watch a pipe in systemd's store of descriptors, which a stop closes. But a failure closes it too, and that is when a stand-in is needed.

The test is `restart`: `failures::a_stand_in_stops_with_its_unit_and_not_after_a_failure`, with a mock of `systemctl`. The finder's case passes under systemd 252.

Under a real systemd, the two `a-stop-*` in `packaging/tests` fail on 0.3.0, and pass now.
