# SURGE-3: one change of leader made a busy directory collapse for good

**Who found it.** A tester (a model), with 1,000 simulated workstations of `baton bench crowd` on real nodes. It is probably why [1,000 nodes](the-council-of-1000-nodes.md) could not keep up with `shot`.

**How it showed.** A leader that served 700 renames a second in 10 ms each was paused for 2 s. Its successors did 122 a second, under 18 new terms, until the load stopped.

**Cause.** A directory's times show every change in it, so a request that shows them must first recall what each changer has kept. Each request worked that out for itself, and again as answers came: N requests times N changes.
An answer to a change leaves a busy directory out, but only for a mount that has its `Access` token, and while nobody waits to see it. A new term voids those tokens. So every first answer showed the directory,
counted as waiting to see it, and sent all later answers the same way. The leader missed its heartbeats, and the next term began it again.

**Fix.** With over 32 such changes or viewers, one task for the directory recalls all that is kept (`shard/src/leader/busy_directories.rs`). Viewers wait for that task and count nothing.
Answers to changes wait for it too, but not as viewers, so they leave the directory out afterwards. The task outlasts the 300 ms for which a request is held, and forgets the changes of which nothing is kept any more.

| Option | Verdict |
|---|---|
| Leave the directory out even without `Access` | The tester's experiment: six times the rate. But a real mount then sends a `Stat` for its permissions, and each of those is a viewer at the old cost. |
| Take the times at once, and hold the answer until the earlier changes are recalled | Changes would never wait. But a retry cannot be told from a new request, so a round of over 300 ms would start again for ever. Not built. |
| Share the task whenever any change is ahead | It also recalls the viewer's own tokens, which costs two mounts more than they pay now. Not built. |
| **Share it in a crowd** | Chosen. Fewer mounts send the same messages as before. |

**Result.** In the tester's case, 1,000 workstations offer 300 tasks a second, each shard thread has 35% of a core, and the leader is paused for 2 s. One run of each, on a busy machine:

| | Tasks a second | Median, s | New terms |
|---|---|---|---|
| 0.4.0, release build | 134 | 13.5 | 28 |
| The fix, development build | 300 | 0.09 | 2 |

**Cost.** In a crowd, a viewer's own changes are recalled with the others'.

**Tests.** `busy_directories::the_work_for_a_crowd_that_comes_at_once_grows_only_with_its_size`, in the shard's `leader` suite, counts allocated bytes: 187 and 1,265 MB for 100 and 400 mounts before, and 79 and 317 MB now. The two beside it check that a viewer waits for the last mount, and does not starve.
