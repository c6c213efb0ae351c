# K24: the witness saw a loss in a file that nobody had mapped

**Seen** once, in 750,000 calls of the checker [at 400 nodes](../../measurements/the-farm-again.md), on a machine whose host took over half of its CPU. An append under a lock gave `EIO` on a healthy node,
which logged that direct I/O had filled a page of a mapping after its purge. The checker never maps that file, and makes no direct read into a mapping.

**Cause.** [The witness](k4-a-witness-of-lost-pages.md) records each page that is dropped while anybody has a reference to it, if its file is open for writing. A reader's is enough, or that of a batch of the kernel's LRU lists.
It took such a page for lost not only if it became dirty, but also if it had gone to another use with its record still there, or if there was no room for a record. The log excludes the last.

**How the record outlived its page is not known.** The kernel had skipped that node's program for freed pages 64 times, as it does when a program would interrupt itself.
Our guess was that the program had been preempted. But that kernel does not preempt, and 2,400 purges beside programs that freed pages flat out gave 384 skips and no error.

**Fix.** A page that had no pin, and whose file had no mapping to store into, is lost only if it is seen to be dirty (`NO_MAPPING` in `witness/programs.rs`).

| Option | Outcome |
|---|---|
| Keep no record of such a page | Simpler. But a file system that takes plain references for an asynchronous read could then fill it unseen, after its mapping had gone. Not built. |
| Forgive any page that has gone to another use | It may have been dirty when it was freed. Not built. |
| Attach a second copy of the program | It doubles what every freed page on the machine costs, against a cause that is not shown. Not built. |

**Test.** We cannot make a record outlive its page. `no_number_of_purged_pages_of_an_unmapped_file_is_a_loss` takes the other way to the same error: pipes hold more pages than there are records. Its `fsync` gave `EIO` before.

## What is left

A file that *is* mapped for storing can still get that `EIO`, since there the witness cannot know. And the read of the first option goes unreported if the witness also loses sight of its page.

We looked again at counting an unpinned page as lost only if it is seen dirty, from Linux 6.10, and did not build it. Disks and FUSE pin their buffers by then, but NFS long took plain references (`iov_iter_get_pages_alloc` in `nfs_direct_read_schedule_iovec`), and a daemon cannot tell which file systems do.
A direct read from a filer into a mapping could then be lost with no error. That would trade a needless error, which has not been seen in this form, for a silent loss.
