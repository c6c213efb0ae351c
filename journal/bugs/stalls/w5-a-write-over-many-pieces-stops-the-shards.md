# W5: one write over a file of very many pieces stopped every shard on five nodes

**How it showed.** Overwriting 8 MiB that had four million one-byte pieces gave `EIO`, and calls on other files waited up to 17 s. Any user could do it.

**Cause.** [Truncations and holes](../../decisions/failover/truncating-in-steps.md) removed 2,048 extents an entry, but data removed all that it covered at once. Every replica
applied that on the thread which all of its node's shards share.

**Fix.** Data leaves a cut too. The cut holds the pieces that are yet to be laid, and counts their chunks as named, so that no store deletes them
meanwhile. Files with cuts take turns. While a cut goes forward the leader says `Advancing` in place of `Working`, and a mount counts that as
progress for as long as it lasts: for the change itself, for `close`, for a recall of its write token, and for readers that wait.

**Tests.** `one_entry_overwrites_only_so_many_extents…` in `baton-shard`, and `pieces::a_write_over_very_many_pieces…` in `baton-sim`.
The test of contents against a byte array removes two extents an entry, so it covers the laying in steps.

**Cost.** Such a write takes a commit for every 2,048 extents, and leaves its data in as many extents. While any cut of a shard goes forward, no
request there runs out of patience. A record, a log entry and a refusal have changed.
