# rollout-5: one crash during a takeover ended the mount

**Found by** an outside tester of upgrades (a model).

**How it showed.** With `--survive-crashes`, the new daemon of a reload was killed as it took the mount over. Open files gave `ENOTCONN`: after 3 of 3 aimed kills, and 9 of 66 at random in a reload's first 150 ms.
A release that panics on its predecessor's handover would die just there, and get no stand-in.

**Cause.** The daemon accepted the old supervisor's offer as soon as it had decoded it. Until it had filled its own ledger, some tens of milliseconds later, nobody could keep the mount.

**Fix.** The daemon first fills its ledger, which needs neither the session nor the kernel. Only then does it start its supervisor, and that accepts the offer.
An earlier death leaves the handover, locks included, to the next daemon or the stand-in. A later one is an ordinary crash. The protocol is the same, so an older release can be at either end.
The witness's descriptors are now read from their shelf with `MSG_PEEK`, since a death between taking them and putting them back would have lost them.

| Option | Verdict |
|---|---|
| The daemon accepts later, by itself | Before it starts its supervisor, a kill leaves the mount to none. After that, to two. |
| The new supervisor gets a copy of the handover | Its stand-in would be the binary that has just died. |

Neither was built.

**Cost,** not timed. A takeover waits for the new supervisor's start, which it used to overlap. A supervisor of 0.3.0 waits only 5 s for the acceptance, and then has its stand-in take the mount.

**Test.** `restart`: `crashes::a_daemon_that_dies_as_it_takes_the_mount_over_leaves_it_to_the_next` failed before. The finder's case passes.
So did 24 kills that were spread over the takeover, 18 of them before the new supervisor's pid was written.
