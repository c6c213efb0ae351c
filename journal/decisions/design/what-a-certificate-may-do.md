# What a certificate may do

**Problem.** SECURITY.md said that a removed node cannot come back, and that no connection can exhaust a node's memory or delay
a lease. Each role checked its callers, but few tests tried to break those claims. We wrote the attacks, and three worked.

| Attack | Before | After |
|---|---|---|
| A removed storage node calls the council as a shard, and announces a term of 2^40 | accepted: no real leader of that shard could ever have announced again | dropped |
| A removed node keeps a command's connection open (found by reading) | still heard, since a command goes by a number of its own | dropped |
| A workstation sends 16 MiB requests that swell when decoded, for 6 s | 1,773 MiB in the root shard's leader | 256 MiB |

The figures are peak resident memory, from one run each of `hostile::floods` on a busy machine. Strangers without a certificate
got nowhere, before or after: with 600 idle or dribbling connections to each node, no node passed 23 MiB.

**Our wrong guess.** We had let a removed node reach the council "so that it can learn that it was removed", and thought of
that as one message. It was the whole role, Raft included. Now a list names the five calls whose answers carry that news, and
one test in front of every handler drops the rest. A new call is closed to the removed unless someone adds it.

**Bounding a mount.** We could have bounded each list in each message. There are dozens, and the next one would be forgotten.
Instead `rpc` bounds what one mount has in hand, by count and by encoded size, before anything is decoded. A dropped request
looks like a lost packet, which every caller must cope with anyway. The bound is for each method, so that a mount which is busy
with one thing never loses its renewals. The council's is far tighter than the others': 32 requests of 16 KiB.

**A mistake on the way.** We also closed `GetStatus` to all but commands, having searched for its callers. Another change was
just then making agents call it, and the two met on the main branch: damaged nodes stopped repairing themselves until the
simulated tests said so.

**The log is a resource too.** Each bad packet cost a line. Now each place in the code gets 50 warnings in 10 s. The limit is
for each place, so that a flood of one kind cannot hide the cause of an `EIO`.

**Still open.** A workstation that opens all its connections and stalls them can hold 16 MiB of input and 64 MiB of output on
each. A role now keeps two connections from a mount or an onlooker, where it kept eight (`one_peer_cannot_keep_many_connections_open`, which fails with eight). By that arithmetic it is about a gigabyte; it has not been measured.
One budget for all of a peer's connections would let a dead one starve its successor.
