# What other people's tests found

**Problem.** pjdfstest, fsx, our checker and the simulator all passed. But we had written or chosen all their workloads, with
render jobs in mind. So we ran [xfstests](xfstests.md), a real renderer, Prometheus, and a browser on 400 nodes.

**A truncation that stopped a shard.** xfstests 074 writes every second 512 bytes of 30 MB files, and then truncates them. It
ran out of time, and we nearly listed it as merely slow, like fifteen others that did so on a busy machine. But we had kept
every node's log, and this was the only one of 316 that was not empty: `EIO`, on a healthy cluster.

A truncation removed extents 32 at a time, and looked for each batch from the same starting key. A deleted key that is in the
last checkpoint stays in the overlay as a mark, and a scan steps over it, so the work grew with the square of the extents. The
unit tests could not see it, because their tables have no checkpoint. With 30,000 extents in the simulator, on a busy machine, it
took 7.5 s of real time, against 1.2 s to write them. Each scan now starts where the last one ended.

A truncation is still one entry, and the shard does nothing else meanwhile: 3.9 s for a million extents, in the dev profile on a
busy machine. Shrinking the file in steps would bound that, but others would see sizes that nobody had asked for.

**Set-id bits.** We had told the kernel that we would clear them. It marks the writes and truncations that must, and we took
that for all of them. It says nothing at `fallocate`.

**POV-Ray** found nothing. Our first comparison failed on every frame, because a Targa file holds the time of day.

**400 nodes.** The web page was readable as it was, and its data took 0.13 to 0.6 s to gather once connected. But `baton top`
listed no nodes at all: it gave each mount 0.5 s to answer, which 400 handshakes at once did not fit in. And `/health` said that a
node in maintenance "cannot renew its lease", which raised an alert for the one absence that is planned.

**The cause of every `EIO`.** Several paths gave one without a word, such as a descriptor that had failed earlier. Each now says
why, and the FUSE edge adds the process. To check, we replayed 1,200 simulator seeds with their logs: each of the 431 calls that
ended in `EIO` had a cause logged on its node in the 1.1 s before.

**Losing the quorum, by the runbook.** `baton status` said only that most of the council was down. An admin with 400 machines
needs to know which five those are. Each agent keeps its last map, so `status` now asks for that, and tries each seat.
