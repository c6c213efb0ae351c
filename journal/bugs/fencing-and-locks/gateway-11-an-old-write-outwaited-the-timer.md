# gateway-11: an old write outwaited the timer after a failover

**Fixed.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** A gateway woke after a failover while a paused farm node had a file's write token. A write from before the pause waited 10 s in its `OPEN`, and then replaced newer data.

**Cause.** Old writes were turned away for 2 s.

**Fix.** The timer is gone. A gateway that has a new session [fences the server](../../decisions/design/fencing-the-nfs-server.md).

**Test.** `packaging/tests/nfs-locks-hold-or-their-holders-are-told.test`, in the part with a write and a copy that wait. It checks that none of the server's old threads is left.
