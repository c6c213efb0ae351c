# ledger-4: a starved node gave `EIO`, and lost its locks

**Found by** an outside tester (a model).

**How it showed.** A daemon had 1 to 3% of a core, while some 20 programs read files that other nodes kept changing. Calls gave `EIO`, and often the session expired.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A renewal waited its turn on the mount's thread. | [Another thread sends one](../../decisions/failover/renewing-for-a-late-thread.md) meanwhile. |
| The mount took its own lateness for the council's silence, and turned to other seats. | Attempts at the council and the shards get up to 2.5 s more, by the mount's own lag. |
| The same time counted towards `EIO`. | It counts for a fortieth while the mount is starved. |
| Each late renewal started a survey of every thread's working directory, which took up to 70% of the daemon's share. | A starved daemon rests for nine times as long as a survey took. Those who ask during one survey share the next. |

**Result.** At 1% of a core, with 32 programs, 0.4.0 lost its lock in one run of two, and ten programs got `EIO`. It was set aside after 17 and 28 s. With the fix no run had an error, and it was set aside after 4 or 5 s.

**Cost.** A node that is both starved and cut off gives `EIO` after up to ten minutes. A move that nobody pushed to a starved node is followed later.

**What is left.** In an audit by a tester (a model), a starved node's rename took effect and gave `EIO`. By reading, `fuse-coherence/src/attributes/links.rs` does not scale its limit. Healthy nodes also waited 62 s for a log whose starved appender was reloading.

**Tests.** The simulator's `slow_nodes::a_starved_mount_whose_answers_come_late_gives_no_error`; `a_role_that_never_yields_is_still_heard_from` and `keeper::tests` in `baton-os`.
The surveys' rest has no test, and none starves a real daemon so far, since the outcome would depend on the machine.
