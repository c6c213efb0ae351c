# A ring of each mount's last requests

**The problem.** About half of all runs of CI failed, mostly in rare races that a rerun did not bring back. A failure kept the nodes' logs, which are quiet when the daemon thinks that all is well. So the
order of the requests and recalls that led to a wrong answer had to be guessed.

**The choice.** Each mount keeps its last 4,096 requests, recalls and waits in a ring (`fuse-coherence/src/ring.rs`). A record is written when its work begins and completed when it ends, so what hangs shows too.
One that has been overwritten meanwhile is written again at its end. `baton explain --recent` lists them, and a failed test saves that for each node.

| Option | Why not |
|---|---|
| `tracing` spans at debug level | They format on the request's path, which changes the timing of the race, and they are off when it matters |
| A ring in shared memory, read through `/proc` | It could be read while the daemon is stopped or its thread is stuck, which ours cannot. But it needs a layout that two programs share, and atomics. A failed test wakes its paused nodes instead |
| Names in the records | A name is up to 255 bytes, or an allocation, and would have to be hidden from users by the directory's mode |
| An enum of kinds on the wire | Every new kind would change the format. The ring holds a `&'static str`, which is copied only when someone asks |

**Who sees it.** Root sees all. Another user sees their own requests, and the recalls and waits of a file that they can reach. Others' requests would tell them what colleagues read, and when.

**What it costs.** 416 KiB for each mount. We timed the ring's code by itself, compiled with `-O`, on one core of a busy AMD EPYC: three runs of 20 million records each.

| A record's beginning and end | ns |
|---|---|
| The first of 16 kinds in the totals | 27.7 to 28.0 |
| `GETXATTR`, the last | 28.6 to 29.0 |
| `GETATTR`, which has the length of three others | 37.2 to 37.8 |
| For comparison, one reading of the clock | 30.5 |

A request that programs wait for read the clock three times, and now reads it twice, so it costs about what it did. A `RELEASE`, a `FORGET` or a lock reads it once more. No whole job was timed.

**A wrong guess.** We took it that the node's onlooker could call its own mount at once. But no role takes a mount's word for the format level, so with no word from the council the call went unanswered until its time ran out. The onlooker now follows the level that its process knows.

**What a dump misses.** A daemon that was killed or reloaded takes its ring with it. A cluster that was dropped before the test failed has none saved, nor have those that `baton check` starts. The dump is taken when the cluster is dropped, so threads that spin on after the first panic can push the cause out.
A panic hook would be sooner, but would also delay tests that catch a panic and pass. Pressure is the whole machine's, since a sandbox has no cgroup.
