# L5: `fsync` saved nothing of another node's writes

**How it showed.** Found by a tester of the core. Node 1 wrote 100 KB and kept the file open. Node 2 then called `fsync` on a descriptor that it had open already, and got 0. `stat` on node 3 gave
size 0, and once node 1 was killed the file was empty for good. A supervisor that syncs its workers' log does that, and so does a job whose ranks each write a stripe before one of them syncs.

**Cause.** `fsync` drained only its own mount's buffer. `open` and `read` recall another node's write token, but it did not.

**Fix.** After its own writes, `fsync` recalls the write token as a read does (`Client::save_others`). It asks nobody if its mount has the file's token, or has just committed under its write token.
Then it waits until every kernel, its own included, shows the version that it has learnt, since the writer may never settle that. A mount counts the versions that its own changes have made, so those cost its kernel no pages.
`close`, `fallocate` and synchronous writes still answer only for their own node.

The kernel holds the file's lock during `FSYNC`. So an `fsync` that waits for a dead node gives the file's name the same treatment as a write that does ([W8](../stalls/w8-waiting-for-a-dead-nodes-file.md)).

**Cost.**
- Without a token, `fsync` is one more request, and up to two more and a refresh of its own kernel if another node has written. That is the case for each `fsync` of a shared manifest.
- It takes the write token from another node, which then writes through for a while. It waits about 10 s for a dead holder.
- On a node that is cut off it waits and gives `EIO`, even with nothing of its own to save.

**Tests.** `syncs`, in the simulator's `cluster` suite. In the `calls` suite, `an_fsync_saves_another_nodes_writes_and_has_mappings_show_them` and `dead_writers::an_fsync_of_a_dead_writers_file_leaves_the_directory_free`.

**Two bugs in that fix,** both found by its tester.

- *An `fsync` or `msync` purged the writer's own mapping,* though no other node had changed the file, and direct I/O into it was lost [as in K4](k4-read-into-a-mapping.md). A mount took its own truncations
  and holes for another node's changes, forgot its count at a reload, and gave itself no credit when another node's `fsync` had the leader ask for a refresh. Now it counts every change of content that it makes, and
  refreshes, for an `fsync` here or elsewhere, only if some version is neither its own nor shown already. A change counts as its own only if the answer's version exceeds one that was known beforehand by exactly what the
  change adds. An append that lands elsewhere than the kernel thinks still takes a refresh. This costs one `stat` at a reload for each file that is open for writing.
  The tests are `syncs::truncations_and_holes_*`, `an_fsync_elsewhere_*` and `a_reload_costs_*`.
- *A node whose lease was over trusted its write token under any lock,* so its `fsync` gave 0 and fetched nothing of a living writer of other bytes. Now only a lock on the whole file will do, and under a
  smaller one `fsync` waits and gives `EIO`. The test is `syncs::a_write_token_that_has_passed_on_vouches_for_nothing_under_a_lock_on_other_bytes`.

**What that broke in turn,** as the next tester found.
- An `fallocate` that changed nothing took another node's write for its own, if the write token was on its way back. The refresh was skipped, so a mapping stayed old in 7 rounds of 40, and a store beyond the old size was lost.
  It now counts only if the same token has lasted until the answer (`refreshes::an_fallocate_that_changes_nothing_is_not_taken_for_another_nodes_write`).
- If a mount's first opens overlapped, none vouched for its version, and the next `msync` purged. The first to end now does (`syncs::first_opens_that_overlap_leave_no_refresh_owed`).
- An `fallocate` that lengthens a file with no write token still passes for another node's change, and costs one purge. That is one more trigger of [K4](k4-read-into-a-mapping.md), and has an expected failure. The mount cannot tell it
  from a call that changed nothing beside another's write. The shard could say, but it keeps its answers in a replicated table, where replicas that replay an older log would then differ. That was not tried.

## Tokens that had ended, and stores (L5+b)

Found by reading, and listed by an outside auditor (a model). `fsync` gave 0 and fetched nothing in three more cases.

| Case | Fix | Test |
|---|---|---|
| Its node was cut off, with the token and a lock on the whole file, which the other writer ignored | That shortcut is gone. | `syncs::*_under_an_ignored_lock` |
| Its token had been seized, and it had not heard | A write token counts only if a commit that began during the call has succeeded under it. | `syncs::*_seized_unheard_*` |
| The writes were stores into another node's mapping | From level 8 the leader has the owner write them back and commit them (`SaveStores`). | `fsyncs::an_fsync_saves_stores_into_another_nodes_mapping` |

The shortcut had stayed for the fault trials' sentry, which polled with `fsync` and took any error for a lost lease. It needs only a call that asks nobody and fails on a dead descriptor, so it now closes a duplicate.
A yield would have fetched the stores with no new message. But it drops the pages, and so [loses direct I/O](k4-waiting-for-pins-before-a-yield.md).

**Cost,** by counting requests. An `fsync` with nothing to commit and no read token takes one more. One of a file that another node has mapped for storing takes two more and that node's write-back, and waits out its lease if it is dead.

## Writes that died with their node (L5+a)

This had been declared permanent, because nobody can tell whether a dead holder had anything buffered. That is a reason to give an error.
From level 8 an inode counts its *forfeits*: each write token or ownership of pages that ended with its session, was seized, or was returned after its writes had been refused. `fsync` fails once on each handle that was open when the count rose
for another node (`client/src/forfeits.rs`). The tests are `fsyncs::an_fsync_fails_*` in `calls`, and `syncs::writes_that_*` in the simulator. All failed before.

| Option | Outcome |
|---|---|
| Tell later descriptors too, as for a loss on the same node | SQLite syncs a dead writer's journal before it rolls back, so a healthy node's transaction would fail. Not built. |
| Commit each write while another node has the file open | The leader knows only who *may* have it open, so an `ls -l` or a `tail -f` would make small writes 35 times slower. Not built. |

An outside tester (a model) of this fix found that a clean stop counted as a forfeit of every file that was still mapped. A stop that has saved all now disowns them first
(`stops::a_stop_of_a_node_that_has_a_file_mapped_fails_no_fsync_elsewhere` in `losses`).

**Cost.** A few bytes in each inode and view. The error also comes if the dead node had saved everything, and still had the file open.

## Stripes, and a crash

A node that has itself written to the file is not told. Its appender would otherwise get `EIO` for a record that is saved, and add it again, and promise 5 allows a healthy node no such error.
So one rank's `fsync` succeeded though another's stripe had died. Now there is nothing to tell it of: a mount that gets the write token of a watched file has the leader ask the others whether they have written (`Use::Buffer`).
If one has, it gives the token back and commits each write. `syncs::an_fsync_of_one_stripe_fails_if_another_has_died_with_its_node` failed before.

A crash of the daemon forgot the forfeits from before it. The ledger now has the count up to which each open file is owed nothing (`fsyncs::a_crash_keeps_what_is_owed_for_another_nodes_death` in `losses`).
It is one count for all of a file's handles, so a crash can have a loss reported twice.

**Cost.** Getting the token of a file that another node may have open takes one more request, and a message to each such node. While two nodes have written to a file and keep it open, each `write` is a commit, even if one is idle.

## A first write after the death

A node was still not told if its first write came after the other's death. The commit "Buffer nothing for a file that another node has open for writing" asks who has the file open for writing, in place of who has written.
On real mounts the dead node's stripe then survived in 3 runs of 3, against none, and the survivor waited 2 s for the death, not 10.

**Cost.** Beside another node's idle descriptor for writing, a write of 4 KiB takes 670 to 760 µs, against 37 to 44, with the stores on tmpfs.

A reviewer who had not written it (a model) checked the five tests that it changed, since each had set up just that buffer.

| Test, in `syncs` | Verdict |
|---|---|
| `an_fsync_saves_*`, `writes_that_die_*` | Right to differ: a descriptor for writing beside a buffer now takes an outage, which has a test of its own below. |
| `a_mount_whose_own_writes_*` | As strict: the token is still forfeited. |
| `a_write_token_that_has_been_seized_unheard_vouches_for_nothing` | It no longer showed anything, since the write was committed before the `fsync`. Its stale descriptor now only reads, and it asserts the buffer again. |
| The expected failure | It accepted an error too. As `a_stripe_beside_*` it demands the stripe. |

## Stores, and four ways round that rule

The same review found that the rule did not always hold.

| Case | Fix | Test |
|---|---|---|
| A truncation or a long append takes the token with a hold, which asked nobody. Later writes were buffered under it. | Each token knows whether it is unopposed. Under any other, a write asks, at most once a second, and is committed before it returns. | `syncs::a_stripe_beside_*` |
| The question overtook the answer to the other node's `open`. | An `open` that is under way objects too. | `syncs::a_stripe_outlives_*_was_late` |
| The other node was out of touch, and so was not asked. | Until its next commit to the file, a forfeit is owed to its writers too. | `syncs::a_writer_is_told_*` |
| The buffer came before the other node's `open`. One that may create the file does not fetch it. And a later writer hid a loss from an earlier reader. | The same, unless the `open` has shown that nobody has the token. | `syncs::a_loss_from_before_*` |
| The lost changes were stores, which nothing can hold back. | From level 9 an inode notes which of its forfeits was the latest of pages. Those were owed to writers too, until it was [removed](#telling-writers-of-pages-tried-and-removed). | `fsyncs::a_writer_is_told_once_*` in `calls` |

All five tests failed before. `fsyncs::a_long_append_*` did not: an append is committed anyway once the leader knows of the other writer.

The first version took any `open` at the leader to fetch the buffer, and trusted a writer until its node was revoked. Two of these tests refuted that. Now a writer is spared only on evidence.

| Option | Outcome |
|---|---|
| Tell every descriptor but appenders of every forfeit | It needs no level, and less code. But a node takes the token for a moment at each truncation, and once a second to ask. Its death then would fail the other writers of a striped file, though nothing was lost. Not built. |
| A second count, for pages | The crash's ledger and each handle would need a second number too. One mark in the first count does as well. Not built. |
| Count an unfinished long append as a loss | Its call has not returned, so nobody has been told that it was written. |

**Cost.** A byte or so in each inode and view. The first write under a hold's token takes one more request if another node may have the file open, and each piece of a long append beside another node's writer is a commit. Neither was timed.
A writer gets the error even if the dead node had saved all its stores. Before Linux 6.6 a plain `read` through a descriptor that can also write takes pages, and so counts as a mapping.

## A false error after the death

[The outside audit](../../audits/a-review-of-the-tests-of-0.4.0.md#the-outside-audit) saw a job take a dead node's lock, write, and get `EIO` from `fsync`, through a descriptor that it had opened after the death. 0.3.1 gave no error there.
The end of a session recalls nothing, so the cache served the `open` with the old count, and the first answer from the leader then looked like a new forfeit.

An `open` for writing now asks the leader if the cache says that another node has the file's pages. That costs one request, and only for such a file. `fsyncs::a_writer_that_opens_a_file_after_*` in `calls` failed in 3 runs of 3 before.
A reader's `open` still asks nobody, so its `fsync` can give that false error, as in 0.3.1.

## Telling writers of pages: tried, and removed

The commit "Tell a writer's fsync of stores and writes that died with another node" has the code. A writer that had the file open through the death got one `EIO`, even under a lock and though its own writes were saved.
The outside audit counted that against the promise that healthy nodes get no error, ten times in 450,000 calls.

We first kept it, since the other choice is an `fsync` that vouches for stores which are gone. We even changed `stores::a_store_that_outlasts_its_lease_is_refused` to expect the error, as a store really is lost there.
That was a wrong guess. Three more fault tests of `lapses` then failed, and in two the stopped node had only called `sendfile` through a descriptor that can write. The shard knows who owns pages, and not whether any was stored into.
So healthy writers got errors where nothing could have been lost, and 0.3.1 gave none. The mark for pages is gone, and all four tests are as they were.

Still to try: let the owner of pages tell the shard before a mapping first becomes writable, so that only such an owner counts.

## What is left

A writer is not told of stores that died with another node; `fsyncs::a_writer_is_told_once_*` is an expected failure. An appender is never told, by choice: it would add a saved record again. Before `baton upgrade finish`, no node that has written is.

By reading, a new leader can let a node buffer in the moment before another has named its open files to it. That one is not told if the buffer is then lost, which takes a second death within the second for which a write stays there.
