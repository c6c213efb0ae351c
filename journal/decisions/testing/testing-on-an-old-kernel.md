# Testing on an old kernel

**Problem.** The fallbacks for kernels before 6.18 had never run. `scripts/test-old-kernel` runs the tests of real mounts on Debian's 6.1, under QEMU 7.2 with no help from the hardware.

The figures are for one test that starts five nodes, with the guest's boot, on one core of a loaded machine.

| Option | Outcome |
|---|---|
| A thread for each emulated CPU | A guest whose kernel patches its own code dies of `int3`: 8 of 8, with no BatonFS in it. Attaching a tracepoint does that. |
| One thread, two CPUs, the host's clock | The nodes could not keep their leases. Four clusters of four failed to start, after 66 to 128 s. |
| One thread, two CPUs, a clock that counts instructions | No result in 200 s. |
| **One CPU, and that clock** | It passed in 40 s, which the guest took for 5 s. The guest's idle time is skipped, and the host's load does not show in it. |

So a guest has one CPU, and races that need two at the same instant do not show there.

## What it found

Besides [K2 and K4](../../bugs/caches/k2-k4-on-older-kernels.md), on Debian's 6.1.0-47. The first three come of one difference: before Linux 6.16 FUSE writes back a copy of a page, and the page is clean at once.

| How it showed | Cause | Now |
|---|---|---|
| On healthy nodes `msync` gave `EIO`, and the log blamed a crash (`circles::a_file_that_is_resized_by_name_*`) | A truncation holds the copies back. A yield's purge found only clean pages, and forgot their twins. A request of our own through the queue was supposed to flush the copies out, but they were not in it yet. | A yield waits until the inode has no copy left, which an eBPF program reads (`kernel/witness/write_backs.rs`). So does an unlock, which could overtake them too; that was found by reading. |
| A lengthening stood for a second, and then went on regardless (`circles::lengthening_a_file_does_not_wait_*`) | The wait for such a copy has another name in a stack. | Both are known. |
| 181 and 192 loads of 199 were old just after another node's `munmap` ([K17](../../bugs/caches/k17-munmap-did-not-settle.md)) | `fuse_vma_close` waits only for the pages. It sends nothing that waits for an answer. | The daemon has no moment at which to hold the call, so it [holds the other node's load](../../bugs/caches/k17-munmap-did-not-settle.md#before-linux-616). |
| A trial node in a pid namespace gave `EIO` just after a crash | Before 6.5 the dead mount stays, and callers were checked for its locks although it had none. | Such a mount is passed over. |

Taking the file's lock would also have shown that a truncation is over, with no eBPF. But the truncation goes on to wait for a read that waits for the yield.

## What was run

179 tests, over several builds, at about a minute of a core each. 165 pass, 9 fail for bugs that are open on every kernel, and 5 for what 6.1 lacks, which `expected-failures.txt` now lists.
They are most of `mappings`, `appends` and `pins` in `calls`, `mount_point` and `older` in `fencing`, and four of `coherence`. The rest has not been run there, so more may fail.
Five tests of pins and stores also pass on Debian's 6.12.100.

For 0.3.0, 76 tests ran on 6.1.0-47: `restart`, `requests`, and an eighth of `calls`, `coherence`, `fencing` and `mappings`. 59 pass, and 7 fail as was listed. The other ten:

| Tests | Why they fail |
|---|---|
| Seven of `restart` | They expect the mount to outlive a crash. They are now listed |
| Both of `requests` | Create, write and close costs 4 requests to the shards, against a bound of 2. The cause was not sought. The other 13 calls are within their bounds |
| `busy::overlapping_creates_*` | Its answers are right, but it demands that creates overlap, which takes 6.16 |

Two guests with five brakes each were told to suspend, by `mem` and by `freeze`, with an alarm set. Neither was heard from again.
[A control](../../bugs/caches/suspend-by-another-way.md#suspend-a-real-suspend) has since cleared the brake.
