# Only the holder gives up its writes

**Problem.** A leader seized a write token whose holder had shown no progress for 12 s, which drops the buffered writes. Each release added an excuse: a long queue, a slow upload, an absent council.
Testers (models) then found three more healthy holders that lost their files: one [waited for that very leader](../../bugs/fencing-and-locks/crowd-1-a-stalled-shard-seized-tokens.md), one [had a slow link](../../bugs/stalls/leads-4-a-draining-socket-seemed-still.md), and one [was starved](../../bugs/fencing-and-locks/leads-5-a-starved-writer-lost-its-tokens.md).
A leader cannot see why a holder is late.

| Option | Verdict |
|---|---|
| Two more excuses: a claim on the inode, and a node that is set aside | The next cause of delay would lose data again. A swamped leader was already known as one. |
| Never seize | A mount that reaches the council but no store would keep a file from all others for ever. And seizure also broke deadlocks between holds. |
| End the session of such a mount | It would lose its locks and all its other files too. |
| A new answer, "I am stuck" | It needs a format level, and the holder can simply release the token. |
| **Any answer keeps the token, and the holder judges itself** | Chosen. |

**The holder** (`client/src/stuck.rs`) knows what the token waits for.

- The shard: it waits, for as long as that takes.
- The stores: it drops the writes after 14 s with no movement, but only while the map shows a trio that others could use.
- A hold: it returns the token after 12 s, and saves all that is buffered first.

No time counts while it is starved, or cut off from the council.

**The leader** (`shard/src/leader/writers.rs`) keeps one timer, for a holder that renews its session but answers by no route for 20 s. That holder may never hear that it is wanted, so nobody else can decide.
An answer counts even if it is 10 s late, and a stall of the leader's own counts as one second. A node that is set aside is never seized from.

**Cost.** Others wait 14 s or 20 s for a holder that is cut off, where they waited 12 s. Behind any other holder they wait with no limit while it advances.
During an upgrade, a 0.4.0 mount that reaches no store keeps its file until it is evicted, and a 0.4.0 leader still seizes.

**A wrong guess.** The limit for the stores was 20 s at first. An existing test allows 15 s.
