# ledger-1: one cut link hung `msync` on other nodes

An outside auditor (a model) found it in a recorded run under faults.

**How it showed.** The link between a shard's leader and a node that had the file open was cut. A third node's `msync`, of a mapping whose descriptor was closed, hung until the link was healed.

**Cause.** Other shards relay a leader's calls round a cut, but `Purge` was missing from their list.

**Fix.** It is on the list. Every other call that a leader makes by those routes was there already. It costs nothing.

**What is left,** by the finder's reading: if no relay works either, each repeat of the query needs a new revocation, and the write-back waits with no limit.

**Test.** The simulator's `cuts::a_reader_that_its_leader_cannot_reach_is_purged` ran out of time before.
