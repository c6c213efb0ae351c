# Waiting for states instead of sleeping

**The problem.** The tests on real mounts have about 230 sleeps. Some wait out a timer of the product, and some spread a race over many rounds; both are right. The others assume that a call has arrived
somewhere after a fixed time, which a loaded machine breaks. The proposal was named pause points in test builds.

**What we found.** We read the 40 or so sleeps that follow the start of a thread. Those that order a test nearly all wait for a call to *arrive*, and already hold it there by pausing a node or keeping a lock. So they need to see a state, and not to stop the daemon.
The product shows those states itself, in every build: `baton explain --json` has a file's queue for locks, and [`baton explain --recent`](a-ring-of-recent-requests.md) has the requests that are unanswered. No pause points were built.

| Test | Slept | Now waits for |
|---|---|---|
| `sharing`: three tests of waiting for a lock | 700 ms for each waiter | The waiter in the leader's queue |
| `restart`: `a_change_in_flight_fails_rather_than_be_made_twice` | 300 ms | The write or `fsync` unanswered in the daemon, and the listing too unless it has finished |

**A wrong guess.** The first version of the last waited for the listing to be unanswered, and failed one run of 15. The ring that the failure kept showed the listing done in 2 ms, with three nodes paused. The old sleep had hidden that this happens.

**Where pause points would pay.** Between two steps within the daemon, where no outside means holds it. `mappings/cuts.rs` and `coherence/sleepers.rs` now starve threads to get there.

## A disk for each test

This was not built. Tests share the disk's speed, so one test's syncs can lengthen another's.

| Option | What it takes | What it loses |
|---|---|---|
| tmpfs | The sandbox has a mount namespace already, so it is a few lines. Three tests of `sharing` passed with `TMPDIR=/dev/shm` | Syncs take no time, so races that need a slow commit may stop showing. It needs a delay in `baton-os`'s sync, and the disks count as memory in the tests of memory |
| ext4 on a loop device, in tmpfs | A `mkfs` and a loop device for each test, and root | The same delay is needed, but the file system is a real one |
| A limit on each test's I/O | A cgroup for each sandbox | ext4's journal stays shared, and syncs wait for that |

With either of the first two, the logs must be copied out after a failure, and the trials, fsx and the tests of disks keep the real one. First show that the races in `expected-failures.txt` still fail there.
