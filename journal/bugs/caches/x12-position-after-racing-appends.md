# X12: the position after racing appends is wrong (partly fixed)

**How it shows.** Two nodes append to one file. Each record is whole and in its place, but `lseek(fd, 0, SEEK_CUR)` afterwards gives
the end of the record as if the other node had written nothing. A program that notes offsets that way notes wrong ones.

**Cause.** `generic_write_checks` sets the call's position to `i_size` under the inode's lock, with no request.
`fuse_direct_io` sends that as the offset, and then adds the count in the reply to it. The reply, `fuse_write_out`, has a count and
nothing else, and a count above the request's is `EIO`. `SEEK_CUR` sends no request either, and no notification reaches a
descriptor's position. So the position is fixed before we hear of the call, and another node may append at any moment before then.

Failing every append whose offset is out of date would turn right data into errors for the many programs that never ask for the position.

**Fix for appends that do not overlap.** The kernel's size can be right *before* the call. A mount tells the leader that it has the file open with `O_APPEND`, and while another has said so, each append settles before it returns.
That takes level 8. Readers do not count, so `tail -f` slows no log.

At first every such `open` asked the leader. That doubled the shard requests of an uncontended open, append and close, and the `requests` suite failed. So a mount with a token says it only when that is recalled.

**Cost.** These are milliseconds for each append of 100 bytes, in three alternating runs of that first version. It was a development build on an overloaded machine.

| | Before | After |
|---|---|---|
| A reader on another node | 2.0, 2.1, 2.1 | 1.6, 2.2, 2.2 |
| An idle appender on another node | 2.0, 2.0, 2.1 | 2.8, 4.6, 6.8 |
| Three nodes flat out | 3.1, 2.9, 4.9 | 5.9, 8.4, 5.8 |
| Three nodes open, append and close in turn | 3.6, 5.9, 9.3 | 5.3, 6.0, 5.3 |

An append also waits once for the window of an appender that has stalled, as a `close` does. Hundreds of appenders were not measured.

**What is left.** Calls that overlap in time have both taken their offsets before we hear of either. With three nodes flat out, 763 to 790 of 1,500 positions were distinct, against 540 to 560 before.
A thread of ours could keep the file's lock on every node but one, and pass the turn on when a program waits behind it. That was not built. Plain writes that lengthen the file and an exclusive create in a busy directory are not covered either.

**Mending the position afterwards was tried,** in the commit "Try mending an append's position through a copy of its descriptor". Before the reply, a real-time thread took a copy of the descriptor, and queued for its position's lock with a seek by the difference.
With two nodes flat out, 326 to 343 of 400 positions were distinct, in three runs. By reading, that lock is a mutex, which the writer's next call takes ahead of a waiter that has yet to wake.
The seek then lands after whatever the program has done, and could move a `read` to the wrong bytes. So it was removed, and cannot replace the [`ESTALE` after a lapse](x12-position-after-a-lapse.md) either.

**Tests.** `calls`: `appends::the_position_after_an_append_is_the_end_of_its_record` failed before. `nodes_that_take_turns_at_a_log_get_true_positions_with_no_sync` is new.
`appends_that_overlap_in_time_leave_different_positions` is expected to fail.

**To avoid it,** lock the file, find its end with `lseek(fd, 0, SEEK_END)`, and write there.
