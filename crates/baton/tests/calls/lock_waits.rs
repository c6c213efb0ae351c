//! A wait for a lock that the kernel restarts looks like a new one.

use crate::Cluster;

/// No signal may start the ten seconds again.
#[test]
fn a_waiter_with_an_interval_timer_passes_a_stuck_queue() {
    Cluster::up().sh(r#"touch mnt/0/lock; exec 3<mnt/0/lock; flock --shared 3
        flock mnt/1/lock true 3<&- &
        until baton explain mnt/3/lock --json | grep '"seconds"'; do kill -0 $!; sleep 0.1; done
        timeout --verbose 20 python3 3<&- -c 'import fcntl, signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.siginterrupt(signal.SIGALRM, False)
signal.setitimer(signal.ITIMER_REAL, 1, 1)
fcntl.flock(open("mnt/2/lock"), fcntl.LOCK_SH)
signal.setitimer(signal.ITIMER_REAL, 0)'"#);
}
