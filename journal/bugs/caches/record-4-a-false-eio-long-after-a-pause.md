# record-4: `msync` gives a false `EIO` long after a short pause (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Two nodes had a file mapped, and the first was paused for 3 s. Five seconds later the second saved a store, and died. The first one's `msync` gave `EIO`, with nothing lost. It is the false error of [L5](l5-fsync-left-another-nodes-writes.md), which outside audits had seen and not traced.

**Cause,** by reading. A revocation clears `is_heeded` until this mount's next commit or `open`. `note_forfeits` then owes it any forfeit, even of clean pages (`client/src/forfeits.rs`).

**Fix to try.** Count forfeits of pages apart from those of write tokens. Set `is_heeded` again when the `Watch` after a revocation shows no other writer.

**Test,** which is expected to fail: `outages::a_pause_that_is_long_over_does_not_make_another_mappers_death_an_error`, in the suite `mappings`.
