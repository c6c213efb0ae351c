# After a pause: a starved node spent its time on fenced files

**Found by** [the checker on a starved machine](../../measurements/the-farm-again.md#the-checker-on-a-starved-machine). An outside tester of stress (a model) made it repeat.

**How it showed.** A node paused for 15 s with 20,000 dirty files, and then had a twentieth of a core. Reads of its other files were still waiting 65 s after the pause.

**Cause.** The gate opens once every open file has been refreshed, which takes a request to its shard and often a knock. The supervisor's holders started over 1,000 of those at once, ahead of any program's call.

**The first fix.** A file whose handles are all fenced, and cannot read, is treated as closed (`is_only_open_in_vain`, `client/src/watch.rs`). Its next `open` gives the kernel its size.

**Wrong guess.** We first skipped such files only in the two loops that catch up. The count of requests did not fall, since the holders asked too.

**Cost.** None.

**Test.** `mappings`: `crowds::a_node_that_comes_back_does_not_refresh_the_files_that_it_can_no_longer_write`, which counted 205 requests for 200 files before.

The finder's case still failed after that, in 3 runs of 3. The waiting reads ended 15 s and 27 s after the pause in two, and calls later stalled again for over 10 s. In the other they were still waiting after 65 s.

## The second fix: no recurring work for a file that is merely open

The case still failed. Release 0.3.1 spent 35 ms a second on the mount's thread, then 52, nearly all of its share. No one pass was at fault: the work that followed a lapse made the next renewal late, and that was a lapse.

| When | What visited every open file | Now |
|---|---|---|
| Each second | The upkeep worked out all stakes, forfeits, debts, fenced handles and locked handles again, and wrote them to the ledger. | The client lists a file as any of those changes (`client/src/worklists.rs`). The upkeep takes the list, 256 files at a time (`fuse/src/ops/upkeep.rs`). |
| Each barrier, so another program's every write | `await_commits` twice, and `settle_all` | They visit the files that are unsaved or unsettled. |
| Each renewal after any `open` | `name_lasting_opens` | It visits the new handles. |
| Each lapse | Every fenced file was doubted and forgotten again. The supervisor started 1,024 threads for them, each with a request. | A file that is open in vain is no longer doubted, nor shown to the supervisor as written. |
| Each revocation or new leader | All were named to their leaders, by new loops beside the old. Other nodes' writes to them then waited for this node. | Such files are not named. An old loop ends once it is superseded and no acknowledgement can be waiting for it. |
| Every two minutes | A `Stat` for each file with an untold loss, in case it had been deleted | Only closed files are asked about. |
| Each refused commit | `spare_all_but` and `doubt_at_once` | They visit one file. |

A file stays on the upkeep's list while it has unsaved writes, or pages that can be stored into, since nothing announces the end of either.

These runs had 20,000 files, a pause of 15 s and a twentieth of a core, on a machine that other builds and tests kept busy. The time is from the end of the pause until the last slow call on another file had ended.

| Build | Time | The case |
|---|---|---|
| 0.3.1, a release build | 44 s | fails |
| A development build with the lists, which reviewed all files at one go | 21 s, and 26 s with `O_APPEND` | passes |
| The same with batches, and a count of readers to tell a file that is open in vain | 13 s | passes |

The changes were not measured one by one, but for the step between those two builds.

**Wrong guess.** We blamed the upkeep alone, which costs 1.3% of a core for 20,000 idle files. In the profile the passes at each lapse (`is_only_open_in_vain`, `forget_doubt`, `forget_all`, `heard`) were not much smaller.

**Files that can be read too.** With `O_RDWR` in place of `O_WRONLY` the case still failed, with reads waiting after 65 s. Such a descriptor reaches the kernel's size through `sendfile`, so its file must be refreshed.
But that was done by 1,024 holders, eight at a time for each shard, and eight more to catch up. Now a file whose handles are all fenced has no holder, and is refreshed after the others, one at a time. That form then passed twice, in 22 s and in 31 s, and the second run had two more reads of 4 s. In the first 16 s of the faster run, a third of the daemon's time went to a census of the machine's threads (`size/readers.rs`), which was left as it is.

**Tests.** They count, and time nothing.

- `mappings`: `crowds::a_later_lapse_starts_no_thread_for_the_files_that_a_node_can_no_longer_write`, which counted 200 threads before, and 1 now.
- The simulator's `worklists`: `files_that_stay_open_or_fenced_are_not_reviewed_again` and `files_that_can_no_longer_be_written_cost_no_requests_and_no_watches`.
  `a_record_that_follows_only_the_files_to_review_stays_true` checks that the list misses no change.

## What is left

The loss of the lease itself visits each file a few times, once. A lapse still scans the table of inodes, and keep-alives name every open file each two minutes. While some file is mapped for storing, the upkeep scans the handles' flags.

A fenced descriptor that can read still reaches the kernel's size and pages, so its file is refreshed after each lapse, and the gate stays shut until then.
Open files that still work are refreshed as before, so that work grows with their number. With 20,000 open for reading the case passed, in 23 s, in its one run.
