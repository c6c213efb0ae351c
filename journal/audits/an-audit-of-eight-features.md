# An audit of eight features, and a review of the tests that they changed

A reviewer (a model) who had written none of the code traced the breaches of one run, and read each change to an existing test.

## The run

An outside checker that is not in this repository ran on seven nodes, with seed 938970271 and all 22 kinds of fault. The build was the "Renew the journal's index" that follows "Tell the feed of attributes that are saved with a file's writes".
The machine was overloaded. Of its operations 1,363,934 succeeded and 7,718 did not. No saved data was lost, and `fsck` was clean. It failed all the same. Times are seconds into the run.

| Breach | Times | Cause |
|---|---|---|
| `fdatasync` and `msync` gave `EIO`, the second with no fault | 2 | [True reports](#two-true-reports) of that node's own lost writes |
| `fsync` and `msync` gave `EIO` on a healthy node | 2 | [L5's rule](#two-reports-of-another-nodes-death) for a node that has been out of touch. Nothing of theirs was lost |
| A rename gave `ESTALE`, after 23 s | 1 | [An old bug, now fixed](#a-rename-gave-estale) |
| A wrong position after an append | 2,049 | X12. [Each overlapped another](#positions-after-appends) |
| `getcwd` was old | 1 | K8, on a node that was paused with its supervisor |
| Renames waited over 4 s, and up to 11.1 | 259 | Known as slow moves. Not traced |
| An `open`, a store or a lock waited 4.3 to 5.3 s | 5 | Beside a reload, or two isolated nodes. Not traced |

### Two true reports

Node 1 wrote to a scene at 156.5 s and was killed before its `close`, which gave `ENOTCONN`. So was node 4, at 303 s. Each logged at its restart that the last mount had ended with unsaved writes.
Each node's next sync of that file, at 204 and 367 s, failed once, [as the manual says](../../docs/failures.md). The checker allows that only after a write has given `EIO` or `SIGBUS`, and not after `ENOTCONN`.

### Two reports of another node's death

Both descriptors had been open for minutes, and both nodes logged "another node may have lost writes to the file".

| Call | Its node's read tokens were revoked | The other node |
|---|---|---|
| Node 3's `msync` at 362 s | At 357 s, with those of two more healthy nodes, just after a new leader of the council had taken over | Nodes 1 and 2 had stored into the file, and went down at 355 s |
| Node 0's `fsync` at 384 s | At 372 s, in the same instant as those of node 6, which was deaf | Nodes 2 and 6 had stored into the file. The first was stopped, and the session of the deaf one expired at 381.5 s |

A writer is spared that error only while it can object to others' buffering, and a revocation ends that until its next commit ([L5](../bugs/caches/l5-fsync-left-another-nodes-writes.md#stores-and-four-ways-round-that-rule)).
The logs have four more such errors, which the checker excused. Each also followed a revocation of its own node. No `flock` or buffered attribute was involved, and none of the eight features changed that rule.

It is documented, but it is still an error on a healthy node, against promise 5. The count of forfeits does not tell a write token from pages, so a revoked writer is told of pages too.
A lighter run on the build from before the features, with five jobs, eight of the faults and 73,559 operations, had no breach. So we do not know whether revocations of healthy nodes have become more common. This run logged 176 revocations in all.

### A rename gave `ESTALE`

Node 0 began to move a contended directory at 258 s, was paused from 262 to 277 s, and got `ESTALE` at 281 s. The logs do not say why. Reading found [a timer of 20 s](../bugs/names/a-second-try-that-outlasted-its-claim.md) that fits
those times, and a test then gave the same error by that path. That code is older than the features.

### Positions after appends

The checker calls an append racing if its whole operation, `close` included, overlaps another node's. We asked more of the 2,049, among 6,848 appends to two manifests.
Each had an append of another node between its `open` and the return of its `write`. No position was too high, and none left out a record whose `write` had returned before that `open` began.
The history does not time the start of a `write`, so a record that landed between the `open` and the `write` cannot be told from one that overlapped the `write` itself.

## The tests

A test is *right to differ* if the behaviour that it pinned was changed on purpose. The verdicts come from reading.

| Test | Change | Verdict |
|---|---|---|
| `a_starved_daemon_costs_no_error` | New, and excused by "Interrupted system call" | **Too weak, and mended.** That phrase excused any other broken promise in the same run, even lost data. Now the trial is excused only if interrupted appends are its only breach |
| Three tests in `absences` | They wait for absences that last | **Weaker, and mended.** Those with a short lifetime were no longer tested through a recall, a stop or a reload. Each now runs with both kinds |
| Four bounds in `requests` | 6 for 3, and 10 for 8, for a stranger in a tree with lists | Right to differ. A request of the daemon's own thread, which was not counted, became the caller's, which is. A tree with no lists now has the tighter column |
| The frozen node, and `cache_acls` | They first run `baton acls allow` | Right to differ: a tree's first list is refused beside a frozen node. The assertions are the same, and `acls` tests that refusal |
| `the_second_wait_for_an_access_control_list_*` | Removed with the background fetch | Right to differ. `a_page_brings_its_inodes_lists_*` asserts that the lists are cached, and dropped at a change on either node |
| The scribe's `batches_gather_*` | Watches acknowledgements, not futures | Stricter: none is sent before its sync, after a failed one, or once the disk has recovered |
| `space::after_an_hour_*` | Allows 80 bytes more for each event in the feed | Right to differ: the feed keeps them on purpose, and its own test bounds their number |
| `deleting_everything_leaves_*` | Ignores the feed's head | Right to differ. It is one key, matched exactly |
| `shot`'s requests, and the table of costs | Lower bounds, and new rows | Stricter, but a rename across shards has 10% more bytes, and 32 contended appends take 30 syncs for 24 |
| The rest | New fields, or more assertions | As strict |

**A starved node counts its needed fellows** ([the change](../bugs/space-and-shortages/a-starved-node-ran-out-of-room-as-it-caught-up.md)). That touches no safety: a replica still drops its table only once a majority has passed it.
Two starved nodes cannot defer to each other, since only one that is needed counts. But a needed node may be hollow, and then it follows nothing until its snapshot fits. If it never does, a starved fellow whose own would fit stays out.
That takes three of a group's five members full or dead, which is beyond promise 5. It was found by reading, and is not changed.
