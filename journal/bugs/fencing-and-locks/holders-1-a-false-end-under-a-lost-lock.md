# holders-1: a reader that had lost its lock got a false end of file

An outside tester of lock holders (a model) found it.

**How it showed.** A program had read half a file under a shared lock when its node was paused for 15 s. The next holder truncated the file. The reader's next `read` or `sendfile` gave 0 and no error.
Reading an empty lock file, which the manual advises as a test of the lock, gave 0 too.

**Cause.** Only `READ` checked the handle, and a call at or beyond the kernel's size sends none.

**Fix.** While a file has a fenced reader its attributes get no lifetime, and a `GETATTR` for a read through that handle fails.
`sendfile` asks for no attributes. So the job is refused at the [gate](jobs-2-a-lost-lock-shut-the-whole-gate.md), which stays shut meanwhile.

| Option for `sendfile` | Why not |
|---|---|
| A mark on that one file | A group's ignore masks are merged, so the open gate's would silence it. |
| Keep the whole gate shut | That was built first, and gave other programs errors. |
| Keep the kernel's size high | Other programs' `stat` sets it. |

A first form shut the gate only for a file that had not been empty, and refused calls that `/proc` showed to be splices. It missed `io_uring`, and a file that the next holder had emptied before a reload.
The gate now goes by the caller alone. `holders::a_job_that_has_lost_a_lock_is_not_shown_the_end_of_an_emptied_file_after_a_reload` failed with the first form. A ring's splice has no test.

**Cost.** None until a lock is lost. Then every read of those files passes that gate, until the job closes the descriptor. That was not timed.

**Test.** `handles::a_reader_that_has_lost_its_lock_is_not_given_the_next_holders_end_of_file` in `fencing` got 0 from both calls before. The tester's three cases pass.
