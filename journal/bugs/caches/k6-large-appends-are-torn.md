# K6: large appends were torn

**How it showed.** Two nodes appended records with one call each: a `write` of 2 MiB, or a `writev` of 3,000 bytes in 300
buffers. At most 5 of 40 records were whole.

**Cause.** `fuse_direct_io` cuts a call at 256 parts of pages, and each piece was an append of its own. No piece says
whether another follows.

**Fix** (`ops/appends.rs`, `client/src/pieces.rs`). A piece is surely its call's last if it has under 256 bytes, or if `/proc` shows
too few buffers or bytes for a cut. A whole record of that kind still goes through the leader, with no token. Any other piece
takes the write token, however contended the file is, and holds it.

The hold ends at a piece that is surely the last, or at a request that cannot come between two pieces. If the token is wanted
back before then, a thread of ours takes the file's lock in the kernel, which a write keeps across its pieces. Its request is
such a request.

The token can still be lost: it is seized, or the caller sends nothing for 5 s. So each later piece names the offset that it must
get, and fails if the file has moved on. The caller then sees a short count.

**Tests.** `records_that_the_kernel_cuts_up_stay_whole`, and the same with a daemon that cannot see its callers.

**Cost.** Contended records of that kind cost two commits and a recall, and a node that dies during one blocks the file for a
lease. Recalling the token from a node that is writing at the end of a file takes a visit to the door and a pass of the lock.

**Found in review.** Another thread's `fsync` could take the file's lock after a large append, and wait for other nodes that were waiting for the append's token: 5 s. An `fsync`
holds that lock, so it now shows that the call has ended. This was seen and checked with random calls only, and has no test.
