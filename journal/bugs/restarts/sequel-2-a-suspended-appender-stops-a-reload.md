# sequel-2: a suspended appender stops its node's reload (open)

**Found by** a tester (a model), in the fix of pages-5.

**Seen.** A job appended while its node was frozen and another node moved the end. The freezer of cgroup v1 then suspended the job. A reload failed after 45 s, with "the kernel is still busy". The record and its position were right after the thaw.

**Cause,** by reading. Linux freezes a thread before it takes a ptrace stop, and `await_stop` waits for that stop with no limit (`fuse-sys/src/position.rs`).

**Fix to try.** A frozen caller cannot look at its position. So seek once the reply has gone, and end the tracer.

**Test.** None yet.
