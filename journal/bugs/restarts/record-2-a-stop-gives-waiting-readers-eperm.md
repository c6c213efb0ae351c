# record-2: stopping a node that is cut off gives its waiting readers `EPERM`

**Found by** an outside tester of clients' histories under faults (a model).

**How it showed.** 8 of 40 calls gave `EPERM`, where the manual says `EIO` or `ENOTCONN`, in 3 runs of 3 on Linux 7.3. It was also seen twice on a node in touch whose stop was slow.

**To repeat it.** Open and read a file, and cut its node off. From 3 s later start a `pread` and a `sendfile` each second, for 20 s. Send the daemon `SIGTERM` after the first second. Without the stop they all give `EIO`.

**Cause,** by reading. `stop` (`fuse/src/life.rs`) ends the connection with calls still at the gate. The kernel then cannot open their files for the event, and refuses them by itself.
The supervisor's own ending answers them first (`answer_waiters`, `fuse/src/supervisor/ending.rs`), but a stop does not.

**Fix** (`empty_gate`, `fuse/src/ops/gate.rs`). Just before the unmount, a stop fails every call at the gate with `EIO`. If it has poisoned all the open files it opens the gate first, so that later calls fail by themselves.
Failing calls from the start of a stop was not chosen: on a node in touch they would have succeeded.

**Cost.** A stop can take 2 s longer.

**Test.** `restart`: `copies::stopping_a_node_that_is_cut_off_gives_no_reader_eperm`, which was an expected failure.
