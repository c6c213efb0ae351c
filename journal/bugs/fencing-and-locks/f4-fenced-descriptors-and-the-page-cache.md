# F4: a fenced descriptor still read and wrote through the page cache

**How it showed.** After a node had lost its lease, a second program there used the file. The old holder's store into its mapping
then replaced the successor's synced data, or was served as the file's content. A reader that had lost its shared lock got half of
each version.

**Cause.** Handles were fenced, but pages belong to the inode. The kernel fills and saves them through any handle, and asks nobody
before it serves one.

**Fix.** While a file has a fenced handle that can read, it has no pages on that node. The fence purges them; reads into the page
cache and write-backs fail through every handle; and new handles go past the cache.

**Tests.** `fencing`: `a_fenced_mappings_stores_are_neither_saved_nor_served_through_another_descriptor`,
`a_reader_that_has_lost_its_lock_cannot_read_on_from_anothers_pages`.

**Cost.** Until the fenced handle is closed, every mapping of that file on that node raises `SIGBUS`, the file cannot be run there,
and older descriptors that read through the cache give `EIO`.

## F4+: a file that has not changed

A review (a model) counted that cost as a bug. The commit "Keep a job that has lost a lock from loading later bytes" allowed pages while the file had the
[version that it had at the loss](f13-a-job-read-on-after-losing-its-lock.md#f13-mappings), and no handle on the node could store. Others could then map and run it.

But so could failed descriptors: their mappings, and their `sendfile` outside the job, gave the unchanged bytes. The manual promises that every such descriptor fails, and a program may take
a load that works as proof that it still has its lock. Pages belong to the file and a load asks nobody, so they cannot be given to new descriptors alone.
"Kill no job over an unchanged file, and fail every fenced descriptor" took that part out.
`holders::no_descriptor_of_a_file_whose_lock_was_lost_gives_bytes_even_if_it_is_unchanged` failed before, and `a_file_whose_lock_was_lost_can_be_mapped_and_run_by_others_until_it_changes` is expected to fail.

The review's idea, a fresh node id for new opens, was not built:
sizes, purges and twins are all kept under a file's own id, and the supervisor's table has room for no other.
`holders::a_file_whose_lock_was_lost_can_be_mapped_by_others_after_a_change` is expected to fail.

## Ending the job that is in the way

It was proposed to kill a job that still has a failed descriptor after 30 s, or only one whose descriptor has just cost a neighbour its mapping. Neither was built. Nothing tells a job that ignores `EIO` from one that has not been
given it yet, or from an editor that has shown the error and waits for its artist, with the scene unsaved. [A kill was tried for F16](f16-populating-a-fenced-mapping-spins.md), and lost such work. The neighbour loses nothing, and can be run again.
And whoever may read a file could then end other users' programs by mapping it. `holders/mappers.rs` kills only where a job would otherwise be given wrong bytes.

## A new inode under the same id

Neighbours need other pages, but not another id. A lookup that gives an id another type makes `fuse_iget` mark its inode as bad and unhash it, and the next lookup makes a new one, with a page cache of its own.
The commit "Try replacing the inode of a file whose descriptors have all failed" has a small FUSE server that does so. On Linux 7.3:

| Call | Outcome |
|---|---|
| A load or `sendfile` through a new descriptor | It works. |
| A load or `sendfile` through the old one, while the new one has the page | `SIGBUS`, and `EIO` |
| `sendfile` through the old one, at its end | **It reports that end**, which nothing can move any more. So the inode must be poisoned first. |
| `fstat` of the old one | **`EIO`**. The search for a lost lock's job knows descriptors by `statx`, and would have to use `fdinfo`. |
| A lock query on the old one | It reaches the server, as that search needs. |
| `mlock` of the old mapping | It still spins, so F16 stays. |
| `fstat` or a reopen of a **neighbour's** `O_PATH` descriptor | **`EIO`**, for good |

So it would spare most neighbours, if the file has no working descriptor when the first of them opens it. It was not built into the mount. It fails `O_PATH` descriptors that work today, and the daemon never hears of those, although
`witness/paths.rs` could look for them. The ledger and the handover would also have to say which handles belong to a replaced inode, or the next daemon would drop the neighbours' stores. This is the design to build next.
