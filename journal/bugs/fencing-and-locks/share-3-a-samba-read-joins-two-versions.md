# share-3: one Samba read gets half of each of two locked versions (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** A farm program rewrote a growing file under a lock. After some thousand good reads past its end, one reply had 1,000 bytes of each of two versions.

**Cause,** by reading. After a short `pread`, Samba calls it again for the rest, and `read_for_samba` checks each call alone (`fuse/src/ops/compat/samba.rs`).

**Fix to try.** After a short read, refuse a call that goes on from there if the file's version has moved.

**Test,** which is expected to fail: `samba_calls::a_read_past_the_end_does_not_join_two_locked_versions`, in the suite `gateways`.
