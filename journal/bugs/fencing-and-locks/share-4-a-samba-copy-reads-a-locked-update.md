# share-4: a copy within a Samba share reads from the middle of a locked update (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** In 3 of 78 and 3 of 36 copies on the server, the copy had a mark that existed only under the farm's exclusive lock.

**Cause,** by reading. Samba tests for locks and then calls `copy_file_range`, whose paged reads never reach `read_unless_locked` (`fuse/src/ops/read.rs`).

**Fix to try.** Answer Samba's `COPY_FILE_RANGE` with a checked read, or with an error that makes it use `pread`.

**Test.** None yet.
