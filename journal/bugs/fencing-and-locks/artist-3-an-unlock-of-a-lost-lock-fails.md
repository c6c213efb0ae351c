# artist-3: a worker that unlocks before it closes is shut out after a lost lock (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** A worker held an `flock` through a pause of 13 s. `LOCK_UN` gave `EIO`, so Python's `filelock` never closed the descriptor. The worker and its children then got `EIO` for every file until it was restarted.

**Cause,** by reading. `request_lock` refuses a fenced handle for an unlock too (`client/src/locks.rs`), and the job is refused while that handle is open.

**Fix to try.** Let the unlock succeed, and leave the error to `close`. Or count the failed unlock as the job having been told.

**Test,** which is expected to fail: `unlocks::a_worker_that_releases_a_lost_lock_as_a_library_does_can_go_on`, in the suite `fencing`.
