# K23: a size that fell late cleared a page under its reader

**How it showed.** `pages::a_shrinking_file_is_never_padded` failed once on a loaded machine. Its message was not kept, so that this was its cause is inferred.

**Reproducing it.** A copy of the test in C, which counts wrong answers and goes on:

| What was added | Rounds | Wrong reads |
|---|---|---|
| Real-time hogs, long timer interrupts, buffers that fault, pauses, or several copies at once | about 2,200 | 0 |
| Readers in `SCHED_IDLE`, and the daemon's helper threads too | 646 | 4 |

All four had zeros from the truncated size to the end of its page, in rounds where the readers' own node truncated. A fifth was caught with ftrace, on the `filemap` and `fuse` tracepoints:

1. The file is cut to 28,927 bytes. Three readers' `GETATTR`s are waiting, and the write that lengthens it again arrives.
2. One `GETATTR` sees the buffered write, and the size rises. Its reader sends a `READ`.
3. Another has attributes from before the write, which is fair, since that has not returned. It starts a knock.
4. The `READ` is answered in full. 34 µs later the knock is answered, the size falls, and the kernel clears the rest of that page in place, in the reader's hands.

**Cause.** The page was purged when the smaller size was *learnt*. Nothing kept it from being filled again before the size *landed*, if the file had regrown. Another node's truncation and write do the same.

**Fix** (`fuse-coherence/src/size/falls.rs`). The knock itself purges that page. A read that would bring bytes beyond its size waits until the kernel has that size. If one slips in, the kernel is made to discard the knock's reply.
A reader that has the cleared page and has yet to look at the size is a case of [Zeros](zeros-for-a-preempted-reader.md).

| Option | Why not |
|---|---|
| Only discard the reply, and hold no read | A loop of `sendfile` could refill the page before every knock. |
| Hold such reads whenever the kernel's size may be too high | During a truncation here no size lands, and its caller waits for those pages. |
| Let such a read supersede the attributes | It comes too late once the knock has been answered. |

**Wrong guess.** That the reader had outlasted the timer of K22. The wrong reads took 3 to 21 ms.

**Test.** `coherence`: `falls::a_read_gets_no_zeros_from_a_truncation_that_reaches_its_kernel_after_the_file_has_regrown` forces the order with `userfaultfd` and `ptrace`. It failed in 3 runs of 3 before.
The race in C has since given no wrong read in about 1,000 rounds, 400 of them with idle readers. That is too few to prove much by itself.
