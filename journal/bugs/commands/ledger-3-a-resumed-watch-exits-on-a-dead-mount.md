# ledger-3: a `baton watch` with a cursor exits if the mount is dead (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Started after its node had been killed, it exited with "Transport endpoint is not connected", where it should wait. No event is lost if it is started again.

**Cause,** by reading. `baton/src/paths.rs` fails on the dead mount, outside the command's wait.

**Fix to try.** Take `ENOTCONN` and `EIO` there for "not mounted".

**Test,** which is expected to fail: `readers::a_resumed_watch_that_starts_on_a_dead_mount_waits_for_it`, in the suite `guards`.
