# snapshots-3, -4 and -5: quotas were judged by old figures

## Who found it, and how it showed

An outside tester of snapshots (a model).

- While the council had no leader, an empty tree refused 100 bytes.
- `baton restore` put 480 MiB under a quota of 50 MiB.
- One `mv` put 20 files of 2 MiB under a quota of 3 MiB.

A change of timing in the simulator then showed that a shard's new leader, which had heard no figures within a second, let everything in.

## Cause

A shard judged alone, by the others' last reports. Before refusing it slept for a report's interval, and waited a second for the council. Neither proved that its figures were new.
What it had let in was counted nowhere until the file's own shard reported it.

## Fix

A shard's own figures can now only let a write or a new name in. Whatever they would refuse goes to the council's leader, as does every move or restore into a quota (`council/src/leader/books.rs`).

- If the change fits beside the other reservations, its room is held. That ends once the change has, and the shard that counts it has answered a later poll.
- It is refused only once every shard with something under that quota has answered a poll that began after the request. A shard first confirms that it leads, and waits for its prepared transactions.
- If only reservations are in the way, it waits for them.

Each report lists the shard's reservations. So a dead leader's, or a stray copy's, end with the next report, and none needs a timer.

Reservations are not logged. At first a new leader of the council ignored its predecessor's, and a deposed one could still give room. One seed of 175 overshot.
Now a leader confirms that it leads before each answer, and a new one polls all shards twice: first until the old reservations have ended, and then for what they took.

One more seed of about 900 overshot. A rename was not judged at all if its name had yet to arrive from an earlier one. It now starts again if its name comes to mean another file.

## Options

| Option | Why not |
|---|---|
| The judge counts what it has let in | Moves from different directories have different judges. |
| Logged shares for each shard | A refusal must then take back the shares of hundreds of shards, with a commit on each. |
| The council calls the shards for their counts | That fails across one cut link. Reports are relayed, and their replies repeat the poll. |

None of them was built.

## What is left

- Stores into a mapping, and a directory that is moved in, still pass a quota, as the manual says.
- Below format level 8 the old judgement stays, since the council may be of an older release.

## Cost

A round trip to the council for each file that is moved or restored into a quota. It was not timed. Those changes, and refusals, now wait for elections, and give `EIO` if a shard that they need stays away.

## Tests

The simulator's `reservations::*`. All four failed before the fix. One bounds the tree at each step of a random run with pauses, and checks that each `EDQUOT` had a cause.
