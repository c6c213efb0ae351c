# pages-5: a shell lost a record after its node had been frozen

**Who found it.** A tester (a model). It is the commonest form of [X12's refusal](x12-position-after-a-lapse.md).

**How it showed.** All three of a node's processes were frozen for 3 s, as by `docker pause`, while another node appended. Each of 12 `bash` scripts and 12 C programs there lost its next record to `EINTR`, which neither repeats.

**Cause.** No holder had kept the append from taking the old end for its offset. The kernel fixes the position from that, and no reply changes it, so we refused the call.

**Fix.** The append goes to the true end, and its caller is stopped on its way out of the kernel (`PTRACE_SEIZE` and `PTRACE_INTERRUPT`). The daemon seeks through a copy of its descriptor, and lets it go (`fuse-sys/src/position.rs`).
A call that moves no position, such as `pwrite`, is no longer refused either.

| Option | Verdict |
|---|---|
| Append, and leave the position low | An error is honest, and a wrong position is not. |
| Seek after the reply, with no stop | It loses a race with the caller's next call. |
| Stop the caller of every append that lands elsewhere | A trial patch: [racing appends](x12-position-after-racing-appends.md) had no wrong position in 4,800, against 4,685. But their median wait doubled, and nearly every task's append to a shared manifest would be traced. It needs tuning first. |
| **Stop only a caller that would have been refused** | Chosen. Nothing changes while a node is in touch. |

**Cost.** A thread and two system calls for each such append. A debugger that attaches at that instant is refused.

**Tests.** `gate::an_append_whose_holder_was_killed_is_not_refused`, in the `mappings` suite, which was expected to fail.

**A fault in that fix.** A new tester (a model) had another thread call `execve` while the main thread was traced. That thread takes the main thread's id, so our wait for the id was never woken.
Our copy of the descriptor then kept the dead program's `flock` for good, and no reload could finish. The wait now names no id. `the_wait_for_a_main_thread_ends_when_another_calls_execve`, in `fuse-sys`, shows it.

## What is left

The refusal stays for a caller that cannot be traced within 5 s, as under a debugger or `strace`, and for one whose call the daemon cannot see, as through `io_uring`. Threads that share one descriptor and append at once can still leave a position that is too low.
