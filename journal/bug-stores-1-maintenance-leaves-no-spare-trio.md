# stores-1, shards-6: running nodes in maintenance are not used for spare trios or repairs (open)

**Found by** an outside tester of stores and collection (a model).

**How it showed.** The `close` of a new 100 KiB file gave `EIO` after 15 s, and saves worked again after 60 s (stores-1, 5 runs of 5). A tester of shards, also a model, found trios that still had two copies 100 s after a death, though four disks had room (shards-6, 2 of 2).

**To repeat it.** On five nodes, either of these; with no maintenance both are right.

- With three racks, put nodes 0 and 3, which share one, in maintenance. Kill node 2, which is alone in its rack. After 5 s save 100 KiB on node 1.
- Save 150 files of 40,000 bytes. Put nodes 3 and 4 in maintenance, and kill node 2. Watch `trios_by_copies` in `baton status --json` for 100 s.

**Cause.** `add_trio` and `repair_trio` (`council/src/plan/trios.rs`) pick only serving nodes, and `all_accept` (`council/src/state/placement.rs`) refuses any other.

**Not fixed yet.** The fix to try: let both take running nodes that are in maintenance or draining when fewer than three others serve.

**Test.** It has none.
