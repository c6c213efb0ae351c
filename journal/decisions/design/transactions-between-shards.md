# Transactions between shards: the coordinator logs only its decision

**Problem.** New directories spread over the shards, so most `mkdir`s and `rmdir`s, and most renames between directories,
touch two or more. They must be atomic through any leader's death, and a shared output directory may take part in hundreds
at once.

**Options**, compared on paper by the commits that the caller waits through.

| | commits | |
|---|---|---|
| Log a begin, lock each shard in turn, decide, finish | 4 to 5 | Needs no guess about other shards. |
| Prepare everywhere at once, the coordinator too, then decide | 2 | The coordinator's directory is held as well. |
| Look first, prepare the *others*, then run the local part and decide in one entry | 2 | A stale look means another try. |

**Choice.** The last. The deciding entry is an ordinary change that carries the votes, so it gets the fence check and the
duplicate table for nothing. Nothing is logged before it, so a transaction that no leader is running and no log has
committed is aborted. The simulator counts 6 round trips and 4 requests for a rename across shards, against 2 and 1 within one.

**Things that the design did not say, and that matter.**

- *Claims on names commute.* If a prepare held the whole directory, renames into it would run one at a time. It holds one
  name, and only `stat`, listings and `rmdir` wait for all. A test requires 100 at once to take under ten times as long as one.
- *Those readers could then starve*, since some claim is always there. While one waits, the directory takes no new claims.
- *A refusal holds its claims too.* "Not empty" on one shard and "has that name" on another must be true at one instant.
- *A stray copy of a prepare*, arriving after the commit, makes a second intent under the same name, and the coordinator's
  record would commit it again. So a decision names each intent's log index.
- *A new directory needs no claim.* Its number gets out only by a commit, so it is made at the prepare and deleted on an
  abort. Whoever made it can fill it at once. If the chosen shard takes 250 ms, the directory stays on its parent's.

**What failed.** With the council's leader dead, the simulator found renames that took 4.0 to 5.2 s against a limit of 4.
They waited for the same dead node up to three times: for the new term's notice, for a recall to time out, and for the
request to the council to time out. Roles now hear from their agent who leads the council, and recalls and calls between
shards follow the map instead of waiting out their timeouts. Several of those seeds also held a 2 s wait with no fault in it,
two mounts each waiting for the other's directory lock, which the kernel adapter breaks by barring the directory.
