# pages-1: one large `write` is mixed with another node's write or truncation (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Two nodes each saved one file with a `write` of over 1 MiB, with no fault. In 13 of 40 rounds it held megabytes of both. Beside an `ftruncate`, it held zeros that nobody wrote. 0.3.1 does it too.

**Cause,** by reading. The kernel cuts the call into requests of 1 MiB, and only appends keep the write token between them (`fuse/src/ops/append/appends.rs`).

**Fix to try.** Keep the token until the call ends, as `client/src/pieces.rs` does for appends.

**Test,** which is expected to fail: `whole_calls::two_nodes_large_writes_to_one_place_are_not_mixed`, in the suite `calls`.
