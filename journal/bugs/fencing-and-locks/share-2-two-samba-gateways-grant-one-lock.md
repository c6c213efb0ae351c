# share-2: two Samba gateways both grant an exclusive lock (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Clients of two gateways opened a file for reading, and both locked it exclusively. A farm program also got a shared lock. Handles that can write do exclude.

**Cause.** By its behaviour, Samba takes `F_RDLCK`, since Linux refuses `F_WRLCK` on such a descriptor. Only that gateway knows that the lock is exclusive.

**Fix to try.** None is known in the mount. CTDB should prevent it between gateways, and has not been tried.

**Test,** which is expected to fail: `samba_locks::two_gateways_do_not_both_grant_an_exclusive_lock_through_handles_that_only_read`, in the suite `gateways`.
