# A suspend that did not open our `/sys/power/state` left old attributes

**Problem.** The kernel's clock stands still in a suspend, so lifetimes must be over before one. [A permission mark](../../decisions/design/attribute-lifetimes.md#a-suspend) held whoever opened that file.
It missed `/dev/snapshot`, and the `sysfs` of each other network namespace. That was found by reading.

**What they have in common.** `SNAPSHOT_FREEZE` calls `freeze_processes`, as a write to that file does, and no image or sleep can be had without it. `try_to_freeze_tasks` then polls for 20 s, with the clock running,
until every thread is frozen. `freeze_task` freezes in place only a thread that is stopped or in a freezable sleep. Any other is sent a fake signal, and has to run.

| Option | Verdict |
|---|---|
| More marks | Any `mknod` makes another `/dev/snapshot`, and a namespace can be used before we have seen it |
| No lifetimes where the kernel can suspend | Right, but that is nearly every distribution's kernel, and a `shot` task then makes 16,660 requests |
| A thread that cannot be frozen | We had rejected that, since it makes the suspend fail. That was a wrong guess: it need only wake by the kernel's own timer |
| One that waits for a FUSE reply | Whoever would reply is frozen |
| **One in `SCHED_DEADLINE` that has yielded** | `yield_task_dl` takes away its CPU until its period ends, and no signal gives it back |

In a trial with a period of 3 s, the freezer of cgroup v1, which also uses `freeze_task`, finished 3.005 s after the thread began.

**Fix.** The *brake* (`fuse-sys/src/power.rs`) starts such a thread every second, with a period of 4 s. It reports that period's end once the thread's stack shows the yield. Attributes get a lifetime only if it ends sooner.
Not even `SIGKILL` can break the promise, so a stopped or dead daemon is covered too. For the same reason the threads have a process of their own: in the daemon they would delay each reload and each end by 4 s.
The marks are gone, and with them the search of every descriptor, the rule for autosleep, and the need for the host's network namespace.

**Cost.** A suspend takes 3 to 4 s longer, where the mark took up to 2. The threads reserve 2% of one CPU, and use almost none. They widen their own affinity, as the class demands.
Where the class is refused, attributes get no lifetimes. The mark also had cached access control lists dropped, so with `cache_acls` one can now be old until the supervisor runs after the resume.

**Tests.** `attributes::no_cached_name_is_used_for_a_window_after_a_suspend`, in `coherence`, stops the node's processes in place of the freezer, and opens no file. It failed before: the walk took 0.2 ms.
Two more there cover a brake that is stopped, killed or refused.

## Suspend+: a real suspend

The first two guests that were suspended [never woke](../../decisions/testing/testing-on-an-old-kernel.md#what-was-run), and there was no control. These ran under QEMU 7.2, on Debian's 6.12:

| Suspend | With no BatonFS process | With two mounts |
|---|---|---|
| `freeze`, with an alarm from `rtcwake` | never woke | never woke |
| `mem`, woken by QEMU's `system_wakeup` after 15 s | woke; the kernel's clock ran on for 50 and 9 ms | woke; it ran on for 3,777 ms |

So the alarm was at fault, and the brake delays a suspend as it should. Afterwards the mount showed another node's change, and a job read on from its open file.
That is `packaging/tests/a-machine-wakes-from-a-suspend.test`. The storage nodes sleep in the same guest, so nothing changes during the sleep. No hardware was suspended.
