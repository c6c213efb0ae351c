# W2: a slow link could not carry a large file

**How it showed.** With no fault, copying 64 MiB from a workstation gave `EIO` at 100 to 300 Mbit/s. At 300 it sent 2 GiB and saved
7 MiB. Reading it at 25 Mbit/s had not ended after two minutes.

**Cause.** A mount has up to 72 MiB of images on their way. It took a reply that was a second late for a lost one, ignored it when it
came, and queued the image again behind the first. Hedges added more. Reads did the same.

**Fix.** The transport says with which peers a backlog of 200 ms or more is moving (`Platform::backlogs`), and `rpc/src/traffic.rs`
acts on that:

- Timeouts and patience count from the last movement, for up to ten minutes.
- If there is such a backlog with more than one store, it is our link that is slow, so nothing is hedged and no store is suspected.
- A late answer to an earlier copy of an image is accepted.
- A slow upload counts as progress for `close` and for a recall of the write token.

Small files come from the shards, and had the same fault: in the simulator, of 128 that were read at once at 1.6 Mbit/s, 62 gave `EIO`. Now a call to a shard does not time out
while earlier calls to that node are still being answered (`client/src/detour.rs`). A single answer must still cross the link in 0.9 s.

**Measured**, once each, 64 MiB under `tc`: written at 100 Mbit/s in 17 s with 201 MiB sent, where 192 would do; read at 25 Mbit/s in
25 s with 73 MiB sent.

**Tests.** `sim/tests/cluster/slow_links.rs`.

**Cost.** A request that is really stuck fails later than after 15 s if other bytes keep its connection full meanwhile. The bytes in
flight are not reduced on a slow link, so a small write can wait behind a large one.
