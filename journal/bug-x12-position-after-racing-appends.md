# X12: the position after racing appends is wrong (open)

**How it shows.** Two nodes append to one file. Each record is whole and in its place, but `lseek(fd, 0, SEEK_CUR)` afterwards gives
the end of the record as if the other node had written nothing. A program that notes offsets that way notes wrong ones.

**Why no daemon can mend it.** `generic_write_checks` sets the call's position to `i_size` under the inode's lock, with no request.
`fuse_direct_io` sends that as the offset, and then adds the count in the reply to it. The reply, `fuse_write_out`, has a count and
nothing else, and a count above the request's is `EIO`. `SEEK_CUR` sends no request either, and no notification reaches a
descriptor's position. So the position is fixed before we hear of the call, and another node may append at any moment before then.

The only way to avoid a wrong position would be to fail every append whose offset is out of date. That is nearly every append to
a shared log, and would turn right data into errors for the many programs that never ask for the position.

**Test.** `the_position_after_an_append_is_the_end_of_its_record`, in the `calls` suite, is expected to fail.

**To avoid it,** lock the file, find its end with `lseek(fd, 0, SEEK_END)`, and write there.
