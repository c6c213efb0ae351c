# A supervisor or sentry that had just started missed its daemon's death

**How it showed.** `fencing`'s `a_killed_node_that_is_not_root_ends_though_there_is_no_control_file_system` failed once in CI. `baton dev kill` had waited 5 s for a sentry that never ended.
The test's loop, four copies side by side on a saturated machine, showed it once in 195 kills. The daemon had one thread left, in a lookup on its own mount. The sentry was asleep, waiting for the signal of its parent's death.

**Cause.** Both processes ask for that signal as they start, and then check that their parent is still the daemon. But the signal is for the parent *thread*. If the mount thread has ended by then, the kernel has
given its children to another thread of the daemon, so the check passes. If that thread waits for the mount, it ends only when the supervisor or sentry ends the mount, and they wait for it.
So a daemon that died within some tens of milliseconds of starting its supervisor could leave its callers waiting for ever.

**Fix.** The shared table names the mount thread, and `Alarm::wait` looks whether it is still there, with signal 0, before each sleep.
Asking for the signal between `fork` and `exec` would only have narrowed the gap.

**Test.** `a_mount_thread_that_went_before_the_alarm_was_made_is_missed`, in `fuse/src/supervisor/alarm.rs`.
