# specs-5: `join` takes a temporary IPv6 address (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** A machine with privacy addresses joined with no `--address`. When that address ran out, every call on its mount gave `EIO`.

**Cause,** by reading. `address_facing` takes the source address of a connected socket, for which Linux prefers a temporary one (`baton/src/enrol/install.rs`).

**Fix to try.** Set `IPV6_PREFER_SRC_PUBLIC` on that socket, and log it when the node's own address has gone.

**Test,** which is expected to fail: `addresses::join_does_not_take_a_temporary_address`, in the suite `guards`.
