# holders-1: a reader that had lost its lock got a false end of file

An outside tester of lock holders (a model) found it.

**How it showed.** A program had read half a file under a shared lock when its node was paused for 15 s. The next holder truncated the file. The reader's next `read` or `sendfile` gave 0 and no error.
Reading an empty lock file, which the manual advises as a test of the lock, gave 0 too.

**Cause.** Only `READ` checked the handle, and a call at or beyond the kernel's size sends none.

**Fix.** While a file has a fenced reader its attributes get no lifetime, and a `GETATTR` for a read through that handle fails.
`sendfile` asks for no attributes. So the gate stays shut while a file that was not empty is open under a lost lock, and refuses splices from that file.

| Option for `sendfile` | Why not |
|---|---|
| A mark on that one file | A group's ignore masks are merged, so the open gate's would silence it. |
| A second `fanotify` group | It needs its own taker and handover, and a machine has only 128. |
| Keep the kernel's size high | Other programs' `stat` sets it. |

**What is left,** by reading: a splice through `io_uring`, whose call `/proc` does not show; and a file that the next holder has emptied, if this node is then reloaded.

**Cost.** None until a lock is lost. Then every read on that node passes the gate, until the job closes the descriptor. That was not timed.

**Test.** `handles::a_reader_that_has_lost_its_lock_is_not_given_the_next_holders_end_of_file` in `fencing` got 0 from both calls before. The tester's three cases pass.
