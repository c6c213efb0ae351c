# The checker took a short read for an old size

**How it showed.** The trial `blackout` (seed 843903744) reported "a stale or impossible size" once. Node 4 had read 1,104 bytes of a stripe of 1,496, which node 2 had saved 0.3 s before.

**Cause.** It was [the known short read](../../audits/outside-audits.md), which is [a departure](../../../docs/departures.md#reading-and-writing). When a page fails, Linux's `filemap_read` returns the bytes that it has already copied, and the daemon has no say.
The recorder reads whole files until it gets 0 or an error. But for a stripe or a locked range it made one `pread`, and the checkers took that count for the file's end.

**Why it was no old size.**

- The stripe lies at 2,992 to 4,488. The read stopped at 4,096, and its bytes were the newest.
- It began 2 ms after the kill of all nodes was ordered. It returned 46 ms later, in the same millisecond as a dozen other calls on node 4 got `ENOTCONN`.
- The file never shrinks. Node 4 had read that stripe whole 20 ms before, and a read that began with this one got all of 4,488 to 5,984.

The history cannot show what a second read would have given, so we repeated the case. Four threads each kept dropping the second page of a file and reading those 1,496 bytes, and their node was killed five times.
Of the 20 reads that met a kill, 9 failed and 11 gave 1,104 bytes. Each of the 11 was followed by an error, never by 0.

**Fix.** After a short count that ends at a page's end, the recorder reads one more byte. Unless that gives 0, it marks the answer `cut_short`.
The checkers `freshness` and `locks` leave a marked count unjudged only if the call overlapped a fault that lets its own node's calls fail. They judge its bytes as before.

So these are still breaches: a false end of file on any node, a short count inside a page, and any short count on a healthy node.
One case can no longer be told from the departure: during its own node's fault, an old size that is a multiple of 4,096, and is gone by the next call.
The file system has not changed, and [B4](../../../docs/promises.md#the-requirements) stays marked as broken.

| Option | Why not |
|---|---|
| Read on until the range is full | The second read can refresh the size, and so hide an old one, on a healthy node too. |
| Excuse every short count during a fault | It would pass a false end of file on a node that is out of touch, which is where one is likeliest. |
| Record an error if the second read fails | A node that was cut off may be back by then. The first read's bytes would also go unjudged. |
| Have the file system fail the whole call | Only direct I/O would show the daemon the whole call, and that gives up the page cache. |

**Tests.** In `baton-check`: `only_a_fault_of_its_own_node_may_cut_a_read_short` for the checkers, and `a_read_is_cut_short_only_at_a_pages_end_that_is_not_the_files` for the recorder.
The trial's history still fails as it stands, and passes once that read has the mark.
