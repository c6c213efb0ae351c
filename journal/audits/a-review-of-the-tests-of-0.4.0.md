# A review of the tests of 0.4.0

A reviewer (a model) who had written none of them read each change since 0.3.1 to an existing test, checker, nemesis or test script. The rule is that a wrong test is replaced by one as strict.
A test is *right to differ* if the behaviour that it pinned was changed on purpose. The verdicts come from reading, unless they name a run.

| Test | Change | Verdict |
|---|---|---|
| Tests that write with `write_all` | None, but a refusal is now `EINTR`, which that repeats | **Weaker, and mended.** An earlier review had caught most. `hidden_writes_are_not_refused_*` could no longer fail for a refusal. It, `save` in `calls`, and the appends after a lapse, a stall or a reload now make one call. Scripts in Python, and three large appends in `calls`, still repeat it |
| `no_operation_costs_more_than_it_did` | Replaced by the table of costs | Stricter in 18 rows. **The first walk was lost,** since its new row measures other calls. It is back as `a_first_walk_costs_*` |
| `full::the_read_cache_gives_*` | Leaves 23 MiB free, not 20 | As strict. The store takes 3.2 MiB of that for its overdraft, so it has 7 MiB above its reserve, as before. The cache must still go to nothing |
| `full`: `chunk_mib` | Counts only the segments | As strict: the overdraft's file holds no chunk |
| `syncfs::buffered_writes_do_not_keep_*` | 150 MiB in use under a limit of 256 MiB, not nothing under 16 GiB | Right to differ: only a limit that is near now keeps barriers away. The assertions are the same, and `memory_limits` has a far limit, and a job that grows |
| `syncfs::beside_a_large_mapping_*` | Under a limit of the tests' own, either count of requests passes | Right to differ, since that limit may or may not be near. With none it is as strict |
| L5's tests in `syncs` | [Five set-ups](../bugs/caches/l5-fsync-left-another-nodes-writes.md#a-first-write-after-the-death) | Right to differ. The former expected failure is stricter: it demands the stripe, where an error would do |
| The simulator's recoveries, and its nemesis of disasters | They readmit the workstations | Right to differ. The tests of drains first assert that nobody is let in, and the nemesis checks the drain both before and after |
| `snapshots_are_refused_until_an_upgrade_from_level_6_*` | Removed | Its assertions are in `nothing_is_served_or_raised_*` |
| Reloads into 0.3.0 in `sentry` and `signals`; the handovers of levels 6 and 7; the units of lasting absences and of streaks | Removed | They went with their code. Level 8's handover is pinned |
| `scripts/test-upgrade` | No rolling upgrade from levels 6 and 7 | Right to differ. Both are opened after a crash, and 0.3.1 is upgraded under a render |
| `room::bystanders` | Deletes the overdrafts' files to cause the loss | As strict. A new test shows that the write is saved with them |
| `room::stores` | Its tests of `SIGBUS` came and went with that design | None was in 0.3.1. The expected failures of Room and Quotas are back, with the same assertions |
| `a_job_that_fills_the_shards_*` | Deleting a file that the snapshot has gives `ENOSPC` | Right to differ, and the manual says so. But as an expected failure it had asked for that deletion too, so half of it was given up, not mended. A new test empties such shards once the snapshot is deleted |
| Two more of snapshots on full disks | An operator drops the snapshots | Right to differ: none is dropped for room |
| `quotas::renames_links_*`, and `recounts` | A move that does not fit gives `EDQUOT` | Right to differ. An exchange reaches the old state, and the old assertions follow |
| Reads of a deleted snapshot | The first try must fail, not one within 15 s | Stricter |
| The checker's torn words | Passes a mixed word | Weaker, and right to be. Only for a mapped file, on the storing node, during the store, and with each byte from a version that may show. Five histories just outside that must fail |
| Waits in `sharing` and `crashes` | A state in place of a sleep | As strict or stricter: the waiter is known to be queued |
| `rings`, `gate` | `EINTR` for `ESTALE` | Right to differ |
| `dev`: bad round trips | `2x` and `2s` for `2ms` | Right to differ: times may have units |
| `a_large_directory_is_listed_again_*` | One page of names, not two | Right to differ: such pages are larger |
| The sandbox | A panic must have its bug's phrase | Stricter |

## The expected failures

Each of the 53 that count on Linux 6.18 was read beside its phrases. One phrase was added: an append in `appends_that_overlap_*` may be refused after a lapse, which is X12 too.
The 51 that count on 7.3 were run once there: 50 failed with one of their phrases, and one of X12's passed.

Nothing was run on 6.18. `saving_the_stores_of_a_closed_file_shows_no_open` was excused there, and must now pass.

## The outside audit

It ran on a release build of "Record the pause with 20,000 files that are open for reading", with seed 881412312: a rolling upgrade from 0.3.1 with one step back, and then all 22 kinds of fault.
Its eight cores were shared with builds and tests, at a load of about 150. Of its operations 2,168,495 succeeded. No saved data was lost, and `fsck` was clean. It failed all the same.

| Breach | Times | What it is |
|---|---|---|
| `fsync` of a healthy node's own write gave `EIO` | 16 | New, from L5's rule for stores: the nodes' logs have 25 of its warnings. In 13 of them the descriptor had been opened at the write, or at the lock just before it, mostly as a dead node's lock passed on. [One that is opened after the death now gets no error](../bugs/caches/l5-fsync-left-another-nodes-writes.md#a-false-error-after-the-death). The other three had been open through the fault |
| So did `msync`, under a lock | 8 | The same rule, on descriptors that had been open through the fault. It is meant, but promise 5 allows no such error, and 0.3.1 gave none |
| Renames waited 4 to 11.7 s | 199 | Known as slow moves, and nearly all of directories. With such a load the run cannot tell whether they have got worse |
| One `copy_file_range` waited 4.8 s | 1 | Beside two isolated nodes. Not traced |
| `getcwd` was old | 3 | K8, each on a node that was paused or mute |
| `copy_file_range` gave `EPERM` | 1 | On a node that had just been evicted, so probably K3 |
| `sendfile` ended before a saved record | 1 | At a page's end as its own node was killed: the known short read |
| X12 | 2,420 | Allowed. The audit is in Python, so it can no longer see a refused append |

A second run was on a debug build with that fix, with seed 231177143 and four faults: `pause-15`, `mute`, `isolate` and `kill`. Of its operations 449,841 succeeded, no saved data was lost, and `fsck` was clean.
No job that took a lock over got an error. Ten `msync` or `fsync` calls still gave `EIO`, in the jobs that keep their descriptors through a fault, and seven renames waited up to 5 s.

It also said that a manifest in two snapshots had other bytes than in the end. That is the judge's mistake: it rebuilds a record that was cut short with the wrong length in its cells, and with the right one all four snapshots match.
The cut is real, and the judge allows it. A `writev` of 300 buffers failed as its node was isolated, and left its first 4,096 bytes. The other two snapshots end after the first piece of such a call on a healthy node. We did not compare that with 0.3.1.
