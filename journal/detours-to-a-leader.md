# A mount that cannot reach a leader goes through a follower

**Problem.** The design says that a leader which many mounts cannot reach hands over. It does not say how the leader finds
out, nor what becomes of *one* mount that cannot reach it. In the simulator such mounts got `EIO` after 15 s, although they
and the leader were both healthy and in touch with the council.

**Options.** The leader counts recalls that fail, which says nothing of a mount that holds no token. Or mounts complain to the
council, which helps only when they are many. Or the mount sends the request itself through another member of the shard.

**Choice.** The last. One mount is served at the price of a hop, and the leader can count those that come that way. They get
no tokens, since recalls would not reach them. When a quarter of the mounts have done so for 2 s, the node hands over all its
shards and declines to lead for a minute; without that, the council's preference would bring them straight back.

**Wrong first version.** A detour was kept for 5 s. So a leader that merely stalled for a second sent every mount round it,
took their tokens away and deposed itself. We saw that on reading it again, not in a run. A mount now probes the direct path
as soon as it takes a detour.
