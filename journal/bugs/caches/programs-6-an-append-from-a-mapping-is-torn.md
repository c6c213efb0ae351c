# programs-6: a large append from a mapping was torn on a healthy node

**Found by** an outside tester of real programs (a model).

**How it showed.** An `O_APPEND` write returned 1 of its 3 MiB after 5 s, with no fault, and 2 of 24 MiB after 10 s, beside one death. That part stayed in the file, with another node's line after it.
The count is true, but a program that writes the rest leaves a split record. Each form showed in 4 runs of 4.

**To repeat it.** On five storage nodes, either of these:

- Save files `a` and `b` of 3 MiB. Node 0 maps `a`, and node 1 maps `b`; neither touches its mapping. At one instant each appends its whole mapping to the other file, in one `write`. Half a second later node 2 appends a line to each file.
  With no third appender the calls only stall, for 5 or 10 s. If two other files are mapped, all is well.
- A workstation saves `source`, of 24 MiB. Node 0 maps it, and loads the first 2 MiB. The workstation writes 9,000 bytes at its start, and its daemon is killed before any `close`. Node 0 appends the whole mapping to `log`,
  and 3 s later node 1 appends a line there. With no kill the append is whole.

**Cause.** The call keeps its target's write token between pieces of 1 MiB. The kernel faults the next piece in, and that read waits for the source's token: both callers' stacks showed `filemap_fault` under `fuse_direct_io`.
After `PAUSE_MAX`, `client/src/pieces.rs` gives the token up, and `fuse/src/ops/appends.rs` refuses the next piece. Anything else that holds a fault up for 5 s, such as swap or slow NFS, should do the same.

**Fix** (`fuse/src/ops/long_appends.rs`). At a call's first piece the daemon copies the rest from the caller's memory, with no token held, and appends the whole record. It only confirms the pieces that follow.
So a caller that gets no CPU between pieces keeps no token either. A reload waits for such a call, and a crash during it fails its descriptor: a successor would append those pieces again.

| Option | Why not |
|---|---|
| Keep the token for longer | It lengthens the first form's deadlock. |
| Gather the pieces, and append at the last | If that fails, the kernel still returns the earlier pieces' count, even for `O_SYNC`. Nothing says that a call has ended early, either. |
| Only fault the buffer in first | In the first form the other append takes those pages away again. |
| Reserve the range | Readers would see zeros. |

**Cost.** A look at `/proc` and one more copy for each append of over about 1 MiB, and up to 256 MiB of memory. It was not measured.

**Tests.** `calls`: `appends::large_appends_from_mappings_of_each_others_targets_are_whole` has the first form, and failed before. `a_large_append_that_ends_early_leaves_just_what_it_counts` guards the copy against
a bad buffer and `RLIMIT_FSIZE`.

## What its tester found

An outside tester of this fix (a model) found three faults. Each has a test in `calls`, under `long_appends`.

| Id | Fault | Fix |
|---|---|---|
| queues-2 | At a quota the file had more than the call counted. The record ended inside one of the kernel's pieces, and we refused all of that. | That piece gets a short count. |
| queues-3 | A reload failed after 45 s. It had parked the read-ahead that the copy was waiting for. | Reads of pages go on while a copy is under way. |
| queues-6 | After an append of exactly 1 MiB, the next call's first piece passed for a later one, and no copy was made. | The thread's count of finished writes tells the calls apart. |

It also saw a short count after a crash, with the whole record in the file. The descriptor then gives `EIO`, so the rest cannot be written twice
(`restart`: `crashes::a_crash_amid_a_long_append_leaves_a_true_count_or_fails_the_descriptor`).

## Three more forms

Two shortcuts skipped the look at the call: for a first piece under 512 KiB, and for a write at the end of a buffer. So a call with hundreds of buffers was still torn, and so was an `RWF_APPEND` after plain writes.
Now only small writes to a file with no known appender skip it. AIO that submits a single write is copied too.

**Cost.** Two reads of `/proc` for each buffered append of 256 bytes or more, and for each plain write of 512 KiB. An append of 300 bytes went from 22, 26 and 24 µs to 32, 36 and 34, in a development build on a loaded machine.

**Tests.** The `long_appends::*_is_whole_after_a_stall` all failed before.

## Rings and batches

For `io_uring` the fault was worse than a short count. `io_write` goes on after a short write to a plain file (`need_complete_io`), so it appends the rest as a record of its own.

We had believed that nothing shows where a ring's buffer is. But an eBPF program already followed the request to its `kiocb`, to read its flags. A ring's `kiocb` lies in its `io_kiocb`, whose `async_data` has the very `iov_iter`
that FUSE is advancing. That gives the addresses of the rest, and `cqe.res` the total. On Linux 6.1 that alone failed the test, since a single buffer has no `async_data` there. Its address is then the submission's. An AIO call's lies in its `aio_kiocb`, which has the address of the caller's `struct iocb`, and so tells the calls of a batch apart.
`fuse-sys/src/witness/submissions.rs` reads both, and the record is then copied like any other.

A ring's worker has no count of finished writes, and no call in `/proc`. So a later piece is confirmed only if its `kiocb`, its total and its starting position are the record's. Otherwise the next append by that worker could be confirmed and never written.

| Option | Why not |
|---|---|
| Refuse the first piece of an append that cannot be copied | It fails every large append through a ring, nearly all of which are whole. For the forms that are left, it would turn a rare split into a sure error. |
| Always take the address from the submission (`io_rw.addr`) | For a vector that is the program's array, which it may use again once the entry has been submitted. |
| Copy records of up to 2 GiB | Any user could make the daemon take that much memory, by appending from an untouched mapping. A node that is killed for memory loses more than a split record. |
| Copy those to a local file | Not built. A workstation has no disk of ours, and on a storage node it would take the stores' room. |
| Look at every plain write of 256 bytes or more, for a first `RWF_APPEND` | It costs some 10 µs for each, as above. Now the look is made if the node is not buffering at that offset, where `place` looks anyway. |

**Tests.** `calls`, under `long_appends`: `a_rings_is_whole_after_a_stall`, `a_rings_of_hundreds_of_buffers_is_whole_after_a_stall`, `one_in_a_batch_is_whole_after_a_stall` and `a_descriptors_first_by_its_own_flag_is_whole_after_a_stall_though_it_has_hundreds_of_buffers`
all fail on 0.3.1. `rings_and_batches_append_each_byte_once_wherever_the_kernel_cuts_them` guards the confirmation.

## What is left

These still keep the token between pieces, and are split if they stall for 5 s:

- records that find no room in the 256 MiB;
- splices, writes through the page cache, and calls from outside the daemon's pid namespace;
- a ring's writes from a registered buffer, whose iterator has pages and no addresses. Those are pinned, so only a lack of CPU can stall them;
- a batch's append that follows one of exactly one full piece to the same file, since it passes for a later piece of that;
- a file's first `RWF_APPEND` if it has hundreds of buffers, and follows plain writes under the same write token.

If a buffer becomes unreadable after the copy, as when its file is truncated, the call returns a short count and the file has the whole record. A write that follows it at once gives `EIO`.
