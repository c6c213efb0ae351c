# leads-12: `status` counted a voter that took no entries

**Found by** a tester (a model), on 0.4.0.

**Seen.** One node's port dropped jumbo frames, and `status` said for a minute that any two nodes may fail. After two had, three of five shards had no leader.

**Cause.** A voter counted if its node reported and it was past its probation. Reports are small, so they arrived.

**Fix.** Each replica notes what its leader says that it has applied, and when its own log gets there. After 10 s without that, or without a leader, it tells its agent, as it does of its probation. `status` then leaves its vote out, and names the node.

**Options.** Leaders could report their followers. That needs a new report, which the council would have to order across changes of leader. The follower's word travels in a field that 0.4.0 has too.

**Cost.** A field of the status at level 10, for the name. A voter that is more than 10 s behind for any reason now makes the status "degraded", and so does a broken link between one leader and one follower.

**What is left.** The fault shows only 10 s after a large entry has been sent. A store's copies still count, though its port may pass no chunk.

**Test.** `a_voter_that_gets_no_large_packets_is_not_counted`.
