# What the models found

`crates/models` has two stateright models, written from the code after it first ran. Each lists its rules, and a test
drops each rule in turn and requires a counterexample: 20 rules for tokens, 9 for renames.

| Model | Faults in one run | States |
|---|---|---|
| Tokens, a reader caching | revocation, new shard leader and new council leader | 641,625 |
| Tokens, a reader caching | expiry and new shard leader | 1,077,717 |
| Tokens, a reader caching | expiry, revocation and new council leader | 374,112 |
| Tokens, the writer caching | new shard leader and new council leader | 1,601,900 |
| Tokens, the writer caching | expiry, revocation and new council leader | 737,308 |
| Rename against a rival | two attempts each, one election | 714,130 |
| Rename against a rival | three attempts in all, two elections | 449,633 |

Reads without a quorum, tokens kept through a mount's own change, and a new leader's early reads of calm inodes all hold.
There were four holes elsewhere. Three turned up in reading the code in order to model it:

1. **I3 did not cover cached reads.** B learns that A has expired, gets A's lock, and reads a file from its cache. That
   file's leader has an old map, recalls B, and applies a write of A's that was stuck in the network. Requests carried the
   expiry number, but returns of tokens did not. Now they do, and so does the answer to a revocation.
2. **A rename could be seen half-done.** The new name's shard changes leader while the answer is on its way. The sender
   purged that shard's names only, so its kernel kept the old name while others saw the new.
3. **An evicted token could come back** in an older answer still in flight, and then be returned while cached. The
   models have no eviction, so they would not have found this.

The checker found the fourth by itself, after the first had been fixed and we believed I3 was whole:

4. **A change of leader also takes tokens away**, and the new leader may have an old map too. The answer to its
   announcement now carries the expiry number. The lesson: every way in which a token ends is a message from its holder.

**What did not work.** With both mounts caching, a single change of shard leader had not finished after 100 s. A stale
read has one victim, so now one mount caches at a time. Forgetting the holders of a leader that can propose nothing more
took one case from 2,620,324 states to 66,156. Our first rename model could not show the check of a sighting to be
needed, because the only rival also changed the old name; it needed a plain create as well.

**Not covered.** Time is abstract, so the drift margin is assumed, not checked. Logs are assumed to work. There is one
value, one change and one shard in the token model, and no write tokens or locks. The rename model has no directories,
so it does not cover the lock on moves. Neither has link counts, and the simulator later found a hole there that we had
noticed and dismissed as harmless: a link count can reveal a change while its sender's kernel still has the old name.
All four faults at once passed for a reader (5,223,022 states) before calm reads were added; with them it had not
finished after 150 s on a busy machine, so the tests take the faults two or three at a time.
