# The closing audit

**Problem.** A round of speed work changed how locks pass on, how files are created, what a listing grants and what reaches the kernel's
cache. The checker had been written before any of that, and passing it would say little about paths that it never took.

**What we added**, from the promises and not from the code, and then checked that it reached the new paths.

| Addition | Because |
|---|---|
| A directory that all nodes fill in bursts, with `ls -l` and `cat *` | No recorded directory that changed had more than 512 names |
| One lock that always has a queue | A lock passes on early only if somebody waits, and the old programs rested between turns |
| Three threads on each node racing for lock files | Creates overlap only then. Of one node's 674 winners, 474 did |
| Stripes written in two calls | A first small patch is now written through, which had silently ended our test of buffered ones |
| Forged pages, with good checksums | No fault can make a wrong name or a replica that differs, so `fsck` had never found one on a real cluster |
| `baton check run soak`, and `scripts/witness` | Each kind of fault had met only a fresh cluster, and runs on separate machines were made by hand |

## What ran

`263cf01` was meant to be final. `216d405` is that with the fix for the link count, below. Seeds were fresh. The one machine was shared
with the other suites, and often had three times more work than cores. The seven machines had three cores each, and clocks within 9 ms of each other.
[The verdicts](../../docs/results/closing-check.txt) are kept.

| | `263cf01` | `216d405` |
|---|---|---|
| One machine, every kind of fault | **Failed** after 20 of 30 minutes: 59 faults, 4.1 million calls | **Failed** after 13 minutes: 37 faults, 2.5 million calls |
| Seven machines, with power cuts of one, two and all | Kept: 19 minutes, 50 faults, 3.4 million calls | Kept: under 3 minutes, 7 chosen faults, 0.4 million calls |
| Simulator, all four mixes | 228,511 seeds passed, and **one failed** | 113,936 passed, and that one |
| pjdfstest, and a million operations of fsx | Pass | Pass |
| xfstests | 207 pass, and [the same 17](xfstests.md) fail | Not run |
| The six sabotages | All caught | Not run |
| The seven `healing` tests; POV-Ray with a node killed | Pass; 24 frames equal | Not run |

So **the half hour was not reached, on one machine or on seven.** Another nine minutes on seven machines, on `216d405`, count for nothing:
we began to collect the histories before the last power cut, and gave the machines back before noticing.
While the changes were landing we also ran 46 short trials and 29,753 seeds, with no wrong answer.

## What it found

**A link seen half done.** In seed 701007553 the reply to a `link` was lost. Another node listed the new name, and then a second thread on the first
node saw the old link count. Scripts showed the same for unlinking and replacing, every time. The logic was old, and 198,672 earlier seeds had not met it: a
mount keeps its tokens through its own change, and seeing a *name* recalled only that name. It is fixed, and [two narrower cases](../../docs/semantics.md#what-the-kernel-leaves-open) remain.

**Both soaks on one machine stopped at the same limit.** After disks have been wiped, the next fault waits for a clean `fsck`, for at most 120 s. It still found 6 files,
and in the second run 172, with two of their three copies. Until then no answer had been wrong, and no call on a healthy node had failed. But a trial that stops
reads nothing back, so those runs do not show that every saved file and appended record survived.

We believe that the rebuilds were slow, and not stuck. They give way to programs, and they copy garbage too. The first run's earlier ones took up to 75 s with 4.2 GiB
stored, and the two that ran out had 6.9 and 4.9 GiB. On a new cluster under the same load, what was left to copy fell steadily, by about 30 MB/s, and `fsck` was clean
after 60 s. But we did not keep the failed runs' disks, so that is not proved. We tried waiting for as long as the count of problems falls, and did not keep it:
it would accept any slowness. The limit stands, and a soak of ten minutes or more can fail on it.

**One file stalled for 33 s, and a read of it got `EIO`.** This was on one of the seven machines, just after it had lost its lease and rejoined. One thread was rewriting
the file through `O_DSYNC`, after a write that had failed, and another was reading it. The mount twice logged `cannot set the kernel's size`, 16 s apart. Our reading is that a
read which ends early waits in `Caches::shrink` for the kernel's size, while the writer waits for that read. It happened once, and is **not fixed**. The checker excused both calls,
since they began just before the node counted as back; only the report of long waits showed them.

**A read gave `ESTALE` on a healthy node.** This came after the audit, in the whole test suite on `216d405`: trial `isolate-two --leader`, seed 3161288730, one call of
119,065, 8 s before the fault. A thread opened and read a file, which took 150 ms on the busy machine, while another thread of that node renamed a new version over it. We allow for an `open` that
loses two races in a row, but the history shows only one finished replacement during the call. One guess is that the second try was given a spare id, because the new file's
temporary name was still leaving the kernel (`cache/nodes.rs`). We do not know whether the changes to names' lifetimes made it likelier. It is **not fixed**, and we did not run the trial again.

**A wrong test.** One trial failed because a call took 46 s before any fault. That "call" was 512 creates, on a starved machine. Each is now timed by itself.

## Two old waits, traced

**The 32 s task with a cut link** was not a queue for the CPU, as [we had guessed](../decisions/testing/faults-on-real-mounts.md). It came back in every trial on a busy machine, while the median
stayed at 0.2 s: only the mounts at the ends of the cut were slow. They were given no tokens, so each step of each path was a relayed round trip. They
[now keep caching](../decisions/failover/detours-to-a-leader.md). With one seed, in release builds, the slowest task took 32 s before and 12 s after. That is one run each, and the machine was busier for the first.

**Calls of over 4 s on other files.** The two old histories were gone, but the short trials gave three more, of 4.2, 6.8 and 11.1 s. Each was a rename, or a call queued behind one for its
directory's lock, among names that all nodes were moving between directories on different shards. Such a transaction starts again whenever it meets another, or a shard is out of reach. On a starved machine that took
up to 2 s with no fault at all, and a death adds its window. Under a flapping link it can meet each outage in turn, and the longest ended only when the flapping did. None failed. We inferred this
from the histories and the code, and did not instrument it.

## The waits in the closing check

Seven virtual machines with three cores each, on commit `263cf01`: two runs, 19 minutes, 50 faults and 3.4 million calls. No answer was wrong, nothing was lost, and `fsck` was clean.

| Fault | The victims' files | Other files | The victims' own calls |
|---|---|---|---|
| Power cut of one node (5 times) | 6.3 to 10.7 | 2.2 to 3.4 | |
| Of two, at once or 6 s apart (6) | 10.3 to 17.2 | 2.1 to 3.8 | |
| Of all seven (3) | serving 2.8 to 2.9 s after they were started | | |
| Two killed, or wiped (5) | 3.7 to 9.3 | 2.0 to 3.5 | |
| One or two cut off, in both directions or one (10) | 10.3 to 11.6 | 2.1 to 3.4 | 11.7 to 16.9, and once **32.9** |
| One or two paused past the lease (6) | 10.1 to 11.0 | 2.1 to 3.1 | |
| One paused for 3 or 4 s; no error (3) | 3.1 to 4.3 | 2.0 to 3.0 | 3.0 to 4.0 |
| A cut link, a slow disk, a reload or a restart; no error (12) | 1.0 to 2.7 | 0.3 to 2.4 | 0.6 to 2.7 |

The 32.9 s was a stall of [a file that was read and resized at once](../bugs/stalls/w1-stall-of-a-file-that-is-resized.md). It lasted through the next two faults, a restart and a pause of another node, whose rows leave it out.
