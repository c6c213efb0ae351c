# tokens-4: writes under an `flock` were buffered again

**Who found it.** A tester (a model), comparing 0.4.0 with the manual of 0.3.1.

**How it showed.** A job took an `flock`, wrote 40 records, and its node died. The next holder found 16.

**Cause.** 0.4.0 [buffered all but the first 16 writes](../../decisions/speed/shared-locks-under-a-token.md#writes-under-flock) under an `flock`, for HDF5's sake. We took the promise to cover only byte-range locks, but 0.3.1's words and code covered both.
That undid [F12](f12-a-write-under-flock-was-buffered.md), whose test wrote only once.

**Fix.** Every write under either lock is committed before it returns. The counter is gone.

**Cost.** 100 writes under an `flock` take 102 commits, where they took 21. When both were timed, `write --flock` made 1,212 writes a second this way (0.3.1), and 14,037 with buffering.

**Test.** `locked_writes::a_long_run_of_writes_under_either_lock_outlives_its_node_with_no_unlock`, in the `calls` suite. It replaces the test that pinned the buffering.
