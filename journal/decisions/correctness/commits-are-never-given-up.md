# A buffered commit is never given up

**Problem.** Every change was abandoned after 15 s without an answer, and a buffered commit was then sent again under a new
number. That is harmless while the mount has the write token. But if the first commit had given the token back, or the token was
seized after it, the second was refused. The mount took its data for lost, and `close` gave `EIO` for a file that was saved.

**What can be known.** The shard keeps a receipt for every change until the sender says that it is done with it, or is fenced.
So the truth is there for as long as the session lasts. It was we who threw it away, by abandoning the number.

**Options.**

1. Have the shard say *why* the token has gone. "You released it" proves that the data was saved; "it was seized" proves nothing.
2. Repeat the commit under its first number for as long as the session lasts. But one number in the header both retired receipts
   and cancelled abandoned changes, and it cannot skip. A stuck commit would have let a later, abandoned write land after an unlock.
3. Option 2, with two numbers. `abandoned_below` cancels everything but buffered commits. Those need no cancelling: their token
   orders them, and a lock or unlock waits for them.

**Choice.** 3, which is exact. A slow commit also no longer stores its chunks again every 15 s, but only if the stores have taken
them for garbage, after five minutes.

**What stays unknowable.** A `close` that is itself waiting when the 15 s end gives `EIO`, whatever has become of the data. And
after a fence, every descriptor that was open for writing fails, on purpose.

## A queue is not a failure

Reading on, we found that only a file's *own* uploads and commits counted as its progress. In the simulator, with 5,000 dirty
files and disks that take 200 ms, a leader seized the last file's write token after 12 s, and so lost its data. A `close` would
have failed likewise after 15. Nothing was wrong but the length of the queue. Counting *any* progress on the mount would let a file
whose shard is gone wait for ever. So a file makes progress when a step that began *before* its own succeeds
(`client/src/line.rs`): there are only so many of those.

The same seizure also ran while the whole council was away. Mounts send nothing then and no lease ends, so a holder lost its data
for keeping to the rules. That time no longer counts.
