# pages-2, pages-3: a kill or a snapshot keeps part of an append (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** After a node was killed, a manifest had 1 MiB of a 3 MiB record, joined to another node's next one (pages-2). With no fault, 60 of 60 snapshots ended inside such a record, and 14 of 40 inside a `writev` of 300 small buffers (pages-3). Records of 900 KiB were whole.

**Cause,** by reading. A record's pieces are committed apart. A lone appender's batch is sealed wherever it fills (`client/src/write.rs`), and beside another writer each piece is drained by itself (`client/src/pieces.rs`).

**Fix to try.** Upload batches as now, but commit only up to the end of a call.

**Tests,** which are expected to fail: `whole_calls::a_kill_leaves_no_part_of_a_large_append`, in the suite `calls`; `whole_calls::a_snapshot_has_no_part_of_a_large_append`, in the suite `calls`.
