# share-4: a copy within a Samba share reads from the middle of a locked update (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** In 3 of 78 and 3 of 36 copies on the server, the copy had a mark that existed only under the farm's exclusive lock.

**Cause,** by reading. Samba tests for locks and then calls `copy_file_range`, whose paged reads never reach `read_unless_locked` (`fuse/src/ops/read.rs`).

**Fix to try.** Answer Samba's `COPY_FILE_RANGE` with a checked read, or with an error that makes it use `pread`.

**Test,** which is expected to fail: `samba_calls::a_copy_on_the_server_does_not_read_half_of_a_locked_update`, in the suite `gateways`.
