# K15: a store beyond the kernel's size was dropped, although `msync` succeeded

Found by a tester of the mount.

**How it showed.** Two nodes appended records to one file. One found its own record with `pread`, marked it as done through a mapping, and called `msync`. Of 500 marks, 81 were lost, with no fault and
no error. `sendfile` on that node stopped short of the record too, even if it had been written with `O_DSYNC`.

**Cause.** The kernel cuts a write-back, and `sendfile`, at its own size for the file. While another node's append was unsynced, that size was too low, and three things showed a program bytes beyond it:
an append, which raised it only by its own length; a `read` past the page cache, which does not raise it; and a fault on the last page, which was filled to the file's true end.

**Fix.** The first two now give the kernel the size before they return.

- An append that has landed further on does so if the file is open for reading on its node (`purge_for_write`). It knows the size, so it asks no other node while it has the file's lock.
- A `read` does so if the file is open for reading and writing there (`make_storable`).

**Cost.** One more exchange with the kernel for each such call, and for the `read` a `stat` as well. A call within the size that the kernel is known to have pays nothing. It was not timed.

**Tests.** `tails`, in the `mappings` suite.

**What that left open.** A store into bytes that only the mapping has shown, before the refresh for their append has reached the node. `tails::a_store_into_another_nodes_record_that_only_the_mapping_has_shown_is_saved` showed it.
A `read`, `fstat` or lock before the store is enough.

**What failed.** A fault has its page locked, and a knock would wait for that. So we had the fault raise the size by a store that copies nothing, as a truncation does, with knocks and truncations waiting until that had landed.
That test passed, but the tester of the fix found two things:

- It lost confirmed data. Unlike a write, a fault does not have the file's lock, so the reply to an `fchmod` or `futimens` could set the size back. The next one had the kernel clear the gap, and those zeros passed for stores: other nodes' records were
  zeroed in up to 14 files of 50. The replies to `link` and `O_CREAT` cannot be discarded either.
- It did not end the bug. A fault must leave the size alone while a knock is out, and with two appenders a mark was still lost in 14 rounds of 63.

So we took it out.

**The second fix** is [one logged owner](../../decisions/correctness/one-owner-of-storable-pages.md). The fault does raise the size, but waits first for any reply that could set it back, and a knock runs under the claim, so none is out when the file grows.
The test passes, as does `tails::a_store_into_a_record_that_was_appended_just_after_a_truncation_is_saved`.

## Threads that clear late

Two forms stayed open, both found by reading. They have one cause. A knock, or the caller of a truncation, sets the kernel's size, and clears what lies beyond it only when it next runs.
The suite `mappings::cuts` keeps that thread from its CPU with a real-time one. That lost a store in each of these ways, in 3 runs of 3:

| While the thread is starved | The rule now |
|---|---|
| A file that is open, but has had no fault, is truncated. Another node appends, and a first fault stores into that record | A truncation holds the write token if any handle can read |
| The same, but the file is first opened after the reply | That `open` waits for the truncation's caller |
| The append lands while a truncation by name has let the token go. Reading had missed this one: it needs no first fault | On retaking the token, a node that owns the pages answers with the size that it finds. It used to answer with its own, so that dirty pages beyond the cut would go, but those are now yielded to the append |
| A knock waits for the last page, that for its write-back, and that for a lengthening truncation, which gave up on the knock after 2 s | The truncation waits for the knock before it changes anything, and is refused if it holds the knock back |

A refusal is `ESTALE` for a call by name, which the kernel repeats, and `EINTR` for `ftruncate`. We cannot see who has a page locked, so it comes when the knock has slept for a second with no read or write-back
under way. That time only chooses between a wait and an error. Any other call that lengthens a file now waits for a knock for as long as for anything else, 15 s.

If a token or a lease is lost in that instant, or those 15 s pass, the reads in the thread's way wait or fail. No test forces that.

| Option that lost | Why |
|---|---|
| Let the truncation go ahead, and keep the pages in the knock's way unfilled. Built in "Keep stores out of the way of a thread that clears a file's old end" | The knock comes to wait for the locked page, so the read must fail. We guessed that the fault's second try would queue behind the knock. But it reads in its own thread, and takes the lock again first. The test died in 3 runs of 4, and lost nothing once it tried failed faults again |
| The same, with real-time priority for the knock. Built in "Try letting a truncation pass a knock that has real-time priority" | `cuts::an_ftruncate_that_holds_a_knock_back_*` then passed. With the test's hog above that priority, as when a host takes a virtual processor, the test died in 2 runs of 3. A priority is no proof, and a dead program is worse than `EINTR` |
| Keep the truncation's caller in the kernel until the knock has passed | After the reply it sends no request, and waits only for pages that the knock needs too |
| Lower the size by a `SETATTR` of our own, which has the file's lock | A writer has that lock while it waits for the read that needs the lower size. Not built |

Our first test of the knock passed on the old code, because its `msync` saved the page before the knock had woken.

**The model** had overlooked both: it took no account of a truncation's caller in a fill, and excused a knock that its own mount had overtaken. It now has the clearing as a step, and a mount with the file closed. It finds a lost store or a circle
without any one of the three new rules, and none with them, in 5.7 million states. It has no separate rule for the size in the reply, which was always the newest there.

**Cost.** The token was [timed before](../stalls/w1-stall-of-a-file-that-is-resized.md): about 0.5 ms for an `open` with `O_RDWR`, `ftruncate` and `close`. A file that is open only for writing pays nothing.
