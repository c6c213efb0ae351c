# sequel-2: a suspended appender stopped its node's reload

**Found by** a tester (a model), in the fix of pages-5, before any release had it.

**Seen.** A job appended while its node was frozen and another node moved the end. The freezer of cgroup v1 then suspended the job. A reload failed after 45 s, with "the kernel is still busy". The record and its position were right after the thaw.

**Cause.** Linux freezes a thread before it takes a ptrace stop, and `await_stop` waited for that stop with no limit (`fuse-sys/src/position.rs`).

**Fix.** A caller whose stack shows it frozen on its way out of the kernel has left its call, and cannot look at its position. So the tracer seeks then, and ends, which lets the caller go.

Seeking as soon as the reply has gone would be wrong: the kernel sets the position only when the caller has woken, and more pieces may follow.

**Test.** `gate::such_an_appender_that_is_frozen_holds_up_no_reload_and_has_the_right_position`, in the suite `mappings`. It needs the freezer of cgroup v1.

**Cost.** The tracer now polls, so a caller whose position is put right goes on up to 10 ms later. A thaw in the moment between the look and the seek lets the caller stop as usual, and go when the tracer ends.
