# A red run should mean a bug

**Problem.** Three submissions were refused for one test each. The commits before this one show the causes that were no bugs. Tests of a suite shared a process, so one
test's child inherited another's descriptors. They shared a mount namespace, so a test that made a new one kept the others' mounts alive. Limits in seconds ran
beside threads that spin: one wait of 0.1 s became 12 s. And 12 simulator seeds, all 28 fault trials, `twin` and five proptest blocks drew from the system, so one commit could pass and then fail.
A whole run took 25 minutes on 32 cores, since most suites ran one after another.

## What the tests cost

One run of each, in the dev profile, on seven cores of a machine whose other 25 were busy, with compilers on all of them.

| Tests | Number | Seconds, summed | CPU seconds |
|---|---|---|---|
| `calls`, `coherence`, `hostile`, `mappings`, seven at a time | 263 | 1,800 | 1,330 |
| The other real mounts, seven at a time | 213 | 2,080 | 1,180 |
| fsx | 1 | 348 | 1,933 |
| A fault trial, for one seed (nine runs) | | 38 to 70 | 190 to 260 |
| All other crates | 627 | 476 | 657 |

## Options

| Option | Outcome |
|---|---|
| Mark the timed tests, and let the others share | Not built. Nearly every test on a real mount waits for something with a limit, and the product's own leases are limits too. A mark that is forgotten is the old fault again |
| Pools of cores, each serving one kind of test at a time, with two spinning tests on four cores | Written, and dropped before its first commit. The table shows that all tests fit with cores of their own, which needs only a lock for each core |
| One core for each test | Not tried. Races need the caller and two daemons to run at the same moment, and one test keeps a core apart from its others |
| **Cores of its own for every test: 1, 2, 4 or 8** | Chosen. A new test is safe with no mark |
| Fewer than eight cores for a trial | No. A trial uses over four on average, and eight is what it had |
| A pid or network namespace, which would clean up by itself | No. A daemon gets no fork events in either. The sandbox adopts orphans instead, and kills its descendants |
| nextest's own time limit | It signals one process group, and daemons have sessions of their own. It would also count the wait for cores |

A new mount namespace has a copy of every mount. Other tests' mounts are not among them, since each is in its own namespace. A developer's cluster is, so the sandbox detaches those copies first.

## The schedule on 32 cores

This is worked out from the table, and was not timed as a whole. The trials go first, four at a time: 28 of them, with three more seeds, at about 57 s each take 7.5 minutes. The rest is
1,800 × 4 + 2,080 × 2 + 348 × 8 + 900 core-seconds, or 8 minutes, with fsx and the slow healing tests at its start. That leaves 4.5 of 20 minutes for the build. Each further trial costs
14 s, and each further 10 s test of a race 1.3 s. On two cores the real-mount tests run one at a time, which takes over two hours.

## Seeds

The root seed is a hash of the Rust files and manifests in `crates/`. A commit's id would change with the docs, and git's hash of the directory would miss edits that are not committed, and needs git.
The journal named three seeds that had failed trials, and no test ran them. They now run every time. fsx keeps its 50 fixed seeds and gains one.

## Wrong guesses

- We expected fsx to be the tail of the run, and started it first. It takes six minutes, but each of its daemons writes about 30 MB/s, to the disk whose syncs the trials time. It now starts after them.
- The first directory for each test made paths 17 bytes longer, and pjdfstest's sockets no longer fitted into their 108. The names are now shorter.
- Keeping a cluster's directory when a test panics is not enough. Many tests take their cluster down in a helper and assert afterwards, so the logs are kept until the test has passed.

## Two tests that failed once each

| Test | Cause | Forced by `strace -f --seccomp-bpf -e inject=` | Change |
|---|---|---|---|
| `a_stop_saves_buffered_writes_and_frees_locks_at_once` | A false warning. A mount that leaves is condemned until its expiry is committed. The leader looks for condemned sessions every 100 ms, and logged "expiring a session" for any that it found | `fsync,fdatasync:delay_enter=150000`: 3 of 3 runs failed, and now none. 79df4b7 warns too | The warning comes where a lease runs out. An eviction has its own |
| `a_moved_directory_can_be_walked_below_a_covered_mount_point_given_as_a_flag` | Other clusters had all 128 fanotify groups, so the node that the test starts by hand refused to mount, as it should. `scripts/test` makes it a trial node, but `cargo test` did not | `fanotify_init:error=EMFILE`: it fails at the same line, and passes with `BATON_TRIAL=1` | None |

The warning came 100 ms into a new leader's term, so it looked like a lease that a handover had cut short. That was only the leader's first look: stopping a follower gave the warning too, with no handover.

Under `cargo test` the second test also failed once at its last line: the daemon did not see its unmount. A sandbox that starts while the test covers its mount detaches the cover,
and keeps its copy of the mount beneath. Starting one at that moment gave the same failure. That is not mended; it reaches only clusters outside a sandbox.

## Three failures in a run that had passed

7130bbc passed the whole suite once, and failed three tests in the next run on the same machine. Two further rounds of those suites under heavy load showed none of them, so repeating the suite is a poor way to find such races.

| Test | Cause |
|---|---|
| `a_directory_that_every_mount_moves_about_stays_alive` | A bug: [a move that undid a later one](../../bugs/caches/k8-dot-dot-is-the-old-parent.md#a-move-that-undid-a-later-one) |
| `a_shrinking_file_is_never_padded` | Probably K23, a bug that its workload showed once amplified |
| `nor_after_an_unlink_of_a_second_name_*` | Probably `baton status` in its set-up, which called a new cluster degraded before its voters had reported |

The last two are inferred, because the log had been cut before their messages. So `scripts/test` now ends with the message of each failure.

## A test that passed by winning a race

`a_reload_replaces_the_ebpf_programs_even_while_they_are_attached` failed in CI. It waited until the daemon had just two programs on the tracepoints for pages: the witness's.
But the program that lists tails goes on one of those too, some time after the first read, and stays. So the test passed only if it looked before that.
An earlier failure had been met with a wait, on the wrong guess that the count was still on its way to two.

A pause of 2 s before the look failed the old test at once, with three programs listed. The test now waits for all three, before and after the reload, and none may be an old one.
It fails if the successor keeps its predecessor's links.

## A test that killed the council's leader by chance

`room`'s `buffered_writes_wait_for_a_dead_store_that_has_room` failed once in a soak. It kills node 4, one of three stores with room, and must then be able to buffer 20 MiB.
Its set-up restarts the cluster, and this time node 4 led the council. The successor took over in 40 ms, had no report of the dead store's free space, and so promised no spare room.
The mount heard that after 11 MiB, and rightly made the next write wait for a commit, which gave `EIO` after 15 s. No accepted write was lost.
The test now kills node 3 if node 4 leads. Its size, its limits and its assertions are as they were.

That left the leader's death untested, so `accepted_writes_wait_for_a_dead_store_that_led_the_council` brings it about on purpose. A `write` may give `EIO`, but `fsync` must then save all that was accepted.
It passed 21 runs: 12 had all 20 MiB accepted, and 9 had 19.1 MiB. With a silent store taken for a full one, as it once was, it failed three runs of four with `ENOSPC`. We did not trace the fourth.

## A test that left a step of the runbook out

`recover`'s `the_runbooks_steps_restore_a_shard_whose_five_disks_are_destroyed` hung in three of about 14 runs with `baton mirror`. When the destroyed disks had all three copies of a file,
the snapshot that the mirror keeps still had the ruined chunk, so `baton fsck --wait 3600` was never content. The runbook says to delete such snapshots, and the test now does. A hung run passed as soon as that command had been run on its cluster.

## What a soak did not find

About 1,900 runs of tests on real mounts, twelve trials among them, on a saturated machine, showed only that failure, the one above and two from the machine's own disk being full.
`a_stalling_disk_costs_no_error` passed its one run, and `reads_into_a_mapping_and_writes_from_it_outlast_further_mappings` all of its 15 or so. Neither one's earlier failure is explained.

## Messages that were cut off

A run with three failures kept the message of one. `scripts/test` printed all messages first and all names after them, and a script's message began with its whole text, about 900 characters for one of them.
What was kept of the log's end was six lines, or 640 characters. Nor did a hang have a message, or a wait say more than that nothing had happened.
The sandbox now writes each failure's reason into the results, without the script, and the last lines have one for each test, in about 900 characters together.
The nodes' logs are printed as one, in order of time: forty tails of 15 lines had shown little but how each node starts.

## Still open

Disks and memory are shared. Races are still hunted by loops rather than forced, so a test of an open bug may pass, and a seed does not fix the timing on real mounts.
Three time limits have gained an assertion of their cause, by counting lines of the log. Those were seen to pass, but not to fail without their fixes.
