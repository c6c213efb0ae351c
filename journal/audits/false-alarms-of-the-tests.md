# False alarms of the tests

After [the checker had blamed a right file system](../bugs/commands/two-recorders-drew-the-same-versions.md), a reviewer (a model) looked for other ways in which a run can fail by chance.
It read the checker, the sandbox and CI's scripts, and repeated the tests that no other soak covered. All runs were on Linux 7.3, on eight cores that they shared with each other and with builds.

## What was found

| Alarm | How often | Cause | Change |
|---|---|---|---|
| `tmpfs_keeps_every_promise`: a record "was read as torn" | 6 of 966 runs met it | A file on tmpfs grows page by page, so a reader can see part of an append. In a small program, 14% of `fstat` calls saw part of a write. | The test leaves out a torn last record, or a file of an odd size, if that look overlapped a write to the file. |
| The same test: `EDEADLK` | 4 of 966 | Two threads of a recorder take POSIX locks on two files, and Linux takes them for one owner. BatonFS detects no deadlocks, so no trial can meet this. | The test leaves those calls out. |
| A history that cannot be read | Not seen in a trial. In a small program with 70 threads, 1 of 1,000 kills, and 7 if they never paused. | `SIGKILL` reaches threads one by one. It can cut one's `write` short while another still adds its line, so the cut line is not the last. | The history's writer has a lock. With one, that program had none in 1,000. |
| `until_cached` waited in vain for a directory's lifetime | 1 of 27 runs of one test | [A hand-over after the start](#a-hand-over-after-the-start) | `baton dev up` waits for it. |

The first two were faults of the test, and the checkers' rules are unchanged: on BatonFS a torn record or `EDEADLK` is still a breach.
We also expected tmpfs to show zeros beside a truncation, and mixed words. Neither came in 2.4 million and 360,000 reads, so the test allows neither.

## A hand-over after the start

A new shard's preferred leader stands at once, but now and then another node wins, and hands the lead over about a second later. `baton dev up` could return before that, as it did in 3 of 220 starts.
The new term voids every mount's tokens. The failed test had opened a directory 80 ms earlier, and then used only the descriptor. A directory gets a lifetime only while its mount holds the names on its path, and no call looked those up again.
Any test that counts requests, or asks who leads, ran the same risk.

On a new cluster, `up` now waits up to 5 s for each shard's preferred leader. None of 270 starts then ended early. The median start took 1.3 s, and 1.4 s before.
Pausing one node as it starts does not provoke the race, since the founding waits for all. So the assertion in `up_lays_out_five_nodes_*` catches a relapse only by chance.

| Option | Why not |
|---|---|
| Walk the path again in `until_cached` | It mends only that helper's tests. |
| Wait in the tests' `Cluster::up` | Scripts, trials and benchmarks start clusters without it. |
| Have the mount look the names up by itself | It would save requests after any new term, for programs that use a directory only by descriptor. No answer is wrong without it, and it is not built. |

One more run of that test failed alike, because other runs had taken all of the machine's 128 fanotify groups. A mount without its gate gives no lifetimes. One `scripts/test` stays well below that limit.

## What was run

| Tests | Runs | Result |
|---|---|---|
| Those of `expected-failures.txt`, judged by their phrases, before the changes | 543: two rounds of all 52, and ten of the 43 that mount and are not a trial. One test 15 times more. | The two failures above. None hung, or left a process. No phrase was changed. |
| Those 43, after the changes | 129 | Each failed with its phrase, or passed. |
| The 250 that need no cluster and are outside the simulator's crates | 5,750 | All passed. |
| The two on tmpfs, after the changes | 162 | All passed. Too few to show the gain, though four earlier runs had passed by the first allowance. |
| The suites `dev`, `disks`, `full`, `members` and `requests`, and the checker's own | Once, after the changes | All passed. |
| `scripts/test-service`, `scripts/test-old-kernel --profile old-paths`, and the upgrade from the last release under a render | Once, after the changes | All passed. |

Two listed tests passed in every round on this kernel: `syncfs_saves_the_stores_of_a_job_that_is_near_its_limit` and `appends_wait_through_a_lapse_that_begins_*`. We did not look into why.
Nothing was run on Linux 6.18.

## What was read and found right

| Suspect | Why it is harmless |
|---|---|
| Clocks of two recorders | They share one monotonic clock, and calls that touch count as overlapping. No rule depends on the uptime. |
| Calls that failed or never returned | Each checker lets them take effect, or not. |
| Ports | Each cluster draws one of 4,064 blocks of addresses and one of 20,000 ports from the kernel's randomness, below the ephemeral ports. |
| Reused pids | `baton dev` checks a process's start time, and signals through a pidfd. |
| Loop devices, control groups and temporary names | Each is new, or is made exclusively. |
| The date | A search of the tests found none that compares today's date with a fixed one. |

## A second reading

A model that had written none of them read these changes, and four more: the checker's [versions](../bugs/commands/two-recorders-drew-the-same-versions.md) and [short reads](../bugs/commands/a-short-read-was-taken-for-an-old-size.md), the truncation to one byte in `mappings::stores`, and the new test in `room`.
Two accept more than they did: the checker's own test on tmpfs, and the rule for a read that its own node's fault cuts short. Both had rejected behaviour that is documented. The others are as strict.
