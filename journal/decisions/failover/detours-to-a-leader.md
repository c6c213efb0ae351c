# A mount that cannot reach a leader goes through a follower

**Problem.** The design says that a leader which many mounts cannot reach hands over. It does not say how the leader finds
out, nor what becomes of *one* mount that cannot reach it. In the simulator such mounts got `EIO` after 15 s, although they
and the leader were both healthy and in touch with the council.

**Options.** The leader counts recalls that fail, which says nothing of a mount that holds no token. Or mounts complain to the
council, which helps only when they are many. Or the mount sends the request itself through another member of the shard.

**Choice.** The last. One mount is served at the price of a hop, and the leader can count those that come that way. At first
they got no tokens, since recalls would not reach them. When a quarter of the mounts have done so for 2 s, the node hands over all its
shards and declines to lead for a minute; without that, the council's preference would bring them straight back.

**Wrong first version.** A detour was kept for 5 s. So a leader that merely stalled for a second sent every mount round it,
took their tokens away and deposed itself. We saw that on reading it again, not in a run. A mount now probes the direct path
as soon as it takes a detour.

## A leader that cannot reach its peer

**Problem.** Only mounts had a detour. A cut between two leaders failed every rename, link and rmdir that needed both. Writing
the test for that showed a worse case: a leader that could not reach a *mount* could not recall its write token either. So it
seized the token after 12 s, and a healthy node lost buffered writes, although its own detour worked all along.

**Options.** Handing the shard over does not help, since the next leader may have a cut of its own, and it voids every token.
Sharing the mount's code would have brought along its probes, which exist because a mount's detour costs it its tokens.

**Choice.** After one silent attempt, a leader makes each call twice at once: directly, and through a member of its own shard
(`shard/src/relay.rs`). It stops when the direct answer comes first. All of these calls could already arrive twice, so there is
nothing to probe and no timer. A cut costs 0.6 s once.

## Tokens on a detour

**Wrong guess.** We thought that read tokens needed no relay, since the council can revoke them, and that a mount could do without
for the length of a cut. No call failed that way. But every step of every path then cost that mount a relayed round trip, and on a full machine its
render tasks queued for up to 32 s while the median stayed at 0.2 s.

**Choice.** Read recalls take the relay too, and a request that comes by a detour is granted what any other would be. It also tells the leader
to use a relay for that mount from the first recall on. If neither path gets through, the council revokes as before.

**What it bought.** `baton check run cut-link`, old and new side by side, in unoptimised builds on a machine with several times more work than cores: the
slowest task took 39 and 23 s before, and 18 and 14 s after. So it helps, but a machine that is full before the cut still falls behind during it.
