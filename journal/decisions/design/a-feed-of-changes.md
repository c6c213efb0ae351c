# A feed of changes

**Problem.** Nobody could say who had removed a shot, and `inotify` gave no event for 20 frames from another node. The Raft log cannot serve, since checkpoints cut it. Snapshots' diffs have no user, and miss short-lived files.

Only the chosen options were built, unless figures are given.

## Who made a change

Creates, removals and renames had a caller. The others now carry the user of the call. Buffered writes are committed by another task, so the file remembers whose they are, and another user's write first commits them.
We first put that in the path of plain writes. A test on a real mount showed that the pieces of appends go by another, so it is now where every buffered write is admitted.

## Storing events

| Option | Verdict |
|---|---|
| A row for each event | Each would cost the state file an insertion and later a deletion |
| Pages of 4 KB, each rewritten by every event until it is full | 4.4 to 4.8% of the leader's thread, and 11 to 13% of each follower's. We had guessed that copying 2 KB was free. Seven tenths of it was allocating and copying |
| Pages of 960 bytes, copied twice instead of five times (chosen) | 3.2% of the leader's thread, and 7 to 9% of each follower's, in one run |

The target was 3%. With its sockets and disk the leader pays 2.5%, and all five daemons together 4.4%. What is left is three lookups in the table: reading and writing the open page, and finding a written file's name.
A table that could append to a row would spare the first two.

The method is `baton bench crowd exclusive --mounts 50 --size 100` on a release build, on four cores of a busy machine, with the data on tmpfs. A task makes two events.
The share is that of `perf record --call-graph dwarf` samples with a frame of the feed. It leaves out the checkpoints' part, which is one row for about 16 events.

The simulator's table of costs changes in one row: a rename between shards sends 178 more bytes, a tenth more. No operation has another message, commit or sync. Trimming is one entry for each 256 KB.

A stream of small writes would push everything else out. One event a second would leave the last write untold. So a write removes an equal event from the open page, and is added at the end.

## Paths

| Option | Verdict |
|---|---|
| The mount sends the path | About 100 more bytes in every request and entry, and a mount need not know it |
| The present path, found when it is read | Wrong after a move, and there is none after `rm -r`, which is when an audit is wanted |
| The path at the time (chosen) | A directory that is moved, removed or given other permissions leaves a row. Shards have no common order, so an event is matched with those rows by the leaders' clocks |

A rename between directories is two events, each in the log of its directory's shard. With one, a replay could not order it against the other names of the second directory.

## Who filters

| Option | Verdict |
|---|---|
| Each reader's node gets everything | 400 nodes would each read the whole cluster's changes |
| The reader lists its tree and tells the shards | A watch would begin by reading millions of directories, and could not go back in time |
| The leader finds each event's path (chosen) | It asks the shards above once for all its readers, in rounds of 50 ms. An idle reader costs each leader one request in 2 s |

An answer about a directory counts only for events that came before the question, so nothing is ever invalidated. The price is that, while anyone is watching, each busy leader asks again in every round.
The shards of the top directories then get up to 20 requests a second from each busy shard: 8,000 a second at 400 shards. That is computed, and has not been run.
A count of directory moves, kept with the lock on them, would spare the middle of each path but not its top, so it was not built.

A user must have had the right to a name both then and now. By the present permissions alone, opening a directory would reveal what was removed from it beforehand.
