# News of names and owners in a crowd

**Problem.** When every mount renamed or removed its own directory at once, one leader's work grew with the square or the cube of the mounts
([CROWD-2](../../bugs/stalls/crowd-2-renames-of-directories-cost-the-cube.md), [3](../../bugs/stalls/crowd-3-removals-of-directories-flood-the-council.md), [5](../../bugs/stalls/crowd-5-moves-and-links-poll-for-a-claim.md), [8](../../bugs/stalls/crowd-8-news-goes-out-one-by-one.md)).

**Why batches alone cannot end it.** A rename returns only once the other kernels have followed it. To follow takes the parent's lock, which a mount's own rename holds until it returns.
So of two movers that each must follow the other, one has to wait before its commit. N such movers go one at a time, and each tells N mounts.
The only way below the square is that a mount need not follow. Most need not: their kernels have the directory only because of an `ls -l`.

## The design

| Change | What it removes |
|---|---|
| A mount that hears of a directory's move or removal sends `FUSE_NOTIFY_PRUNE` for it, and for up to 256 names below it that cached listings show. The kernel forgets it only if no working directory, descriptor, mapping, mount or walk holds it or anything below it. The `FORGET` is the proof. | The turns, and every question back |
| Each mount has an outbox. What comes while a message is out goes in the next. After news from several mounts, the next message waits 0.1 ms for each mount that is being told. | A message for each change and mount |
| The answer lists the changes that are done, and goes once none has finished for 5 ms. | A deadlock: a mount may be unable to follow one change of a batch until another has returned. |
| Movers that need a turn queue at the root's leader before they claim it. The claims still decide, so a lost queue costs only messages. | The cube, where kernels keep the directories |
| A file's rename is repeated without its attributes, and a batch of new owners costs one `StatEach`. | A question for each change and mount |
| Transactions with one participant wait in a line there. | Aborts and their retries |
| A shard's waiting moves from one directory into one other share the lock on moves, and its reading of the ancestors, and run together. | Their going one at a time |
| One watch for each mount's silence. | The council's square |

## Numbers

Messages that the busiest shard thread sent, without Raft's, for one call from every mount. One run of each, with round trips of 2 ms, on four cores of a machine whose load was over 100, so times mean little.
The figures before are of 58fa23a0, and at 40 mounts the tester's, of 0.4.0.

| Call | Before, at 10; 20; 40 | After | What is left at 40 |
|---|---|---|---|
| Rename own directory, after all have listed the parent | 862; 7,393; 59,307 | 163; 393; 944 | 358 recalls, 323 pushes |
| The same, after all have seen each | 863; 8,222; 67,000 | 120; 469; 2,018 | 1,408 pushes, with repeats to mounts that had no processor |
| `rmdir`, after all have seen each | 667; 2,272; 15,998 | 153; 315; 545 | 220 recalls |
| `rmdir`, after all have listed the parent | 131; 759; 2,483 | 123; 292; 675 | 358 recalls |
| Rename own file that all have open | 387; 1,128; 5,050 | 147; 496; 1,267 | 472 answers, 398 recalls |
| `chown` own file that all have seen | 219; 599; 4,436 | 154; 359; 849 | 318 answers |
| `chown` one file | 155; 607; 2,554 | 137; 265; 467 | 264 answers |
| Move own directory to another parent | 235; 652; 3,649 | 214; 420; 985 | 100 proposals |
| Link to one file from own directory | 72; 171; 801 | 53; 108; 301 | 51 proposals |
| Rename own directory from an earlier term | 159; 618; 2,588 | 204; 385; 1,908 | 911 recalls, 669 pushes |
| `rmdir` of one from an earlier term | 125; 377; 1,064 | 131; 314; 1,093 | 628 recalls |
| Rename own directory that all have *open* | not run; 8,112; not run | 877; 3,619; 21,460 | 14,515 answers, 4,699 pushes |

The changes were measured together, and the kinds of message tell them apart. At 20 mounts, pruning took the answers for `rmdir` from 1,899 to 40.
The queue and the batches took the last row's pushes from 7,600 to 595. Batches took a file rename's pushes from 392 to 102, and the lines took a move's proposals from 129 to 37.
In the simulator, where every mount has a processor, four times the mounts cost 2.9 times the pushes for moves, and 4 times for owners.

Two changes came after that table.

- **The shared lock.** With lines alone, the tester's case for moves still took 7.3 s at 44 mounts, where it allows 4. With it, 48 moves take under 0.5 s in the simulator, and at most four locks. The case itself was not run again.
- **Our own threads' walks earn no token.** Every 32 walks through a busy directory asked for its attributes, which the next rename recalled. A mount that followed 100 renames of open files made 15 requests, and now makes 3.

The tester's other three cases, at 44 mounts with a sixteenth of a core for each shard thread, took at most 1.7 s (CROWD-2), 1.7 s (3) and 2.9 s (8) in five layouts each, with no error, new term or revocation.

## What lost

| Option | Why not |
|---|---|
| No turn for a directory in which `/proc` shows nobody working | Not built. It misses descriptors and mounts, and a walk that is about to enter. |
| The new attributes in the push | Not built. They would reach kernels before the author's own has caught up, which a question waits for. |
| `StatEach` only to fill the cache | Built first. At 40 mounts 2,007 questions were left, probably because a file that has just been recalled from all is not granted. Handing the answer to each asker left 344. |
| A fixed 10 ms for the answer to the last message | Built first. Mounts that lacked a processor got a message for each change, and each was repeated through a relay: 8,404 and 10,092 messages in the second row. The wait now doubles, up to 160 ms. |
| Pruning for a new owner too, and whatever a directory's lifetime | Built first. It [left watched directories with no name](../../bugs/stalls/a-watched-directory-lost-its-name.md). |
| A rest after every message | Not built. One mount's serial renames would pay it three times each. |
| Whole batches answered by one flag, as for owners | It deadlocks until the 2 s are over. So below level 10 each change still has its own message. |

## What it costs

- A mount that does not use a moved directory looks it up again at its next use, with its contents. Files of up to 64 KiB below it lose their pages. If a larger one has pages, nothing below is pruned, and the move is followed.
- In a crowd each of a move's three pushes can wait 40 ms at 400 mounts. Beside a mount that is slow to answer, news for it can wait 160 ms.
- Level 10: a list in the answer to `Push`, the queries `StatEach` and `Turn`, and a flag in `Propose`.

## What stands in the way

- **At 400 nodes it can still be slow.** [On quiet machines](../../measurements/overload-at-full-size.md#crowds) it later took 0.2 to 2 s. In one run on 80 machines, before the shared lock, 400 renames took 19.3 s (median 11.7 s, two failed), removals 5.4 s and moves 19.2 s. One machine had 70% of its time stolen, and another was cut off during the renames.
  The cause was not measured. By reading, directories spread over hundreds of shards, so each leader has about one change and nothing to batch. Each leader's work is linear, but the cluster sends 160,000 messages for each of a rename's three pushes, many on new connections.
  A rename that lasts over a second also renews its notice to all. Two things to try are to push through the parent's leader, and to leave a mount that has pruned the directory out of the later pushes.
- **The last row is a square, by the argument above.** So is any crowd before Linux 6.18, or whose kernels keep a name below each directory that no cached listing shows, such as an absent one.
- **Recalls** are now the largest part of most rows. They go in batches, but each mount gets the next as soon as it has answered.
- **Moves between different pairs of parents** take one lock for the whole cluster in turn, for about six round trips each.
