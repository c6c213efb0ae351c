# stores-6: a drain condemns the chunk of an append that is still waiting

**Found by** an outside tester of stores and collection (a model).

**How it showed.** The append gave `EIO` when the dead node's lease ended: "a change came too late, after its write token or its chunks were gone". It showed in 5 runs of 5.

**To repeat it.** An append of 64 KiB waits for the write token of a node that has died. Within that lease, the appender's node writes and truncates another file on that shard, while a drain is copying and one of its targets is paused for 3.5 s,
so that it misses the deletions. Without the pause the append waits 9.8 s and succeeds.

**Cause.** The target asks the shard about chunks that have gone since they were listed (`store/src/rebuild.rs`), with none of the sweep's five minutes of grace. `condemn` (`shard/src/state/reclaim.rs`) raises the floor of the whole session,
above the append's older chunk. A buffered write would be uploaded again, but `write_through` (`client/src/write.rs`) passes the `EIO` on. By reading, so do `O_SYNC` and locked writes, and `commit_stores` (`client/src/patch.rs`).

**Fix.** From level 8 the shard answers `AGAIN` for any chunk under a floor. `store_and_commit`, which both now use, stores the bytes again. **Cost:** a second upload, in that case only.

**Test.** `late_chunks` in the simulator's `cluster` suite, which failed before. It asks the shard about the chunk as a store would. The steps above did not show the bug in the simulator, and we do not know why.
