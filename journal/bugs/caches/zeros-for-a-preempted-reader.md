# Zeros: a reader that is preempted while the file grows

**How it shows.** A thread reads a file through the page cache while it is lengthened, and gets the new length, with zeros where the old last page ended. It was found by reading the kernel, and later seen as [K22](k22-zeros-after-a-truncation.md).

**Cause.** `filemap_read` and `filemap_splice_read` take a reference to the page, and only then read the file's size. They hold no lock, send no request, and do not check the page again.
We purge the padded page before the size rises, but a thread that already has it copies from it all the same. So either that page gets the true bytes, or the size waits for the thread.

`sendfile` takes that path even on a handle that bypasses the page cache, until a patch of 2026 to `fuse_splice_read`. Our build of 7.3 also seems to limit a read to the size that it saw first:
of 889 stalls during growth none gave an old page with a new size, against 14 of 371 during truncation. So there it takes a truncation and then growth.

## The fix

**Between a purge and a rise, each dropped page that reached beyond the size must have been let go of** (`fuse-coherence/src/size/readers.rs`).

1. An eBPF program lists such pages as they leave the cache, whoever drops them. Another reads a page's count of references. If none is in use, the size rises at once.
2. Otherwise a census looks at every thread of the machine, until each has been seen outside a cached read, or to have finished one. So a pipe's reference holds nobody up. A thread that keeps its CPU shows no stack,
   and is cleared by its counts of reads and of user time, or is put off its CPU. Time alone clears nobody. Without eBPF every such rise takes a census.
3. A writer on the same node raises the size by itself. It holds the write token until it has woken, so that the file cannot be cut, and a page padded, in between (`overshoots.rs`).

This replaced K22's record of each reader's `GETATTR`, its turns between readers and writers, and its three time limits.

| Option | Why not |
|---|---|
| Put the new bytes into the old page first | `fuse_notify_store` raises the size before it copies. A mapping of our own cannot reach a page that has been dropped, and the kernel drops pages without asking. |
| Never cache a padded page | Nearly every warm `read` of a small file would be a request, and a mapping needs the page. |
| Wait for a grace period (`membarrier`) | The thread is in no RCU section by then. |
| Ask `POSIX_FADV_DONTNEED` whether the page is in use | It too sees only pages that are still cached. |
| The count of references alone | A pipe keeps one for as long as it likes. |
| The census alone | With 1,800 threads on a loaded machine, listing them takes 40 ms and following them 25. |
| List only pages that have extra references as they go | The tracepoint comes just before the deletion, so a reader can still take the page. |

**What failed.** At first most rises beside a busy reader took a census: a race of truncations and writes made 24 rounds in 8 s instead of 144. A page that is read twice waits in its CPU's batch for the active list,
which keeps a reference. `move_pages` with no pages drains those batches, and now comes before the census.

The census first told a sleeper's file by its number alone. With two mounts on one machine it could wait for the other's reader, and that for its own write token. Once, a token was seized, and a `sendfile` then gave an old length.
That last step was a bug of its own, as follows.

## An old length after another node's call

A mount answered a `Refresh` for its own commit at once, since own changes must cost no purge. But its kernel hears of such a change only when the call is answered.
Meanwhile another node's `fallocate` could find its work done, settle the file and return, and a `sendfile` here still had the old length.
So now the mount does refresh while a call has a hold, or while the file has readers and a change is unanswered or its caller has yet to raise the size (`surely_shows` in `client/src/watch.rs`).

The first guess was that the robbed mount answered `stat` from its buffer. It does not. The first cure looked only at holds, but writes and truncations let go of the token early, and need no seizure:

| The first node's call | Old lengths before | After |
|---|---|---|
| `fallocate`, stalled until its token is seized | 6 of 16 | 0 of 16 |
| `truncate` by name | 177 of 554 | 0 of 342 |
| A synchronous write | 236 of 627 | 0 of 358 |
| A plain write | 81 of 710 | 0 of 365 |

The first row ends with the first cure, and the others begin with it. The stall was a temporary wait in `outwait_readers`: a starved reader held a rise up for only 2 s.
The tests are `refreshes::an_fallocate_that_finds_its_work_done_waits_for_the_kernel_of_the_node_that_did_it` in `mappings`, and the simulator's `syncs::an_fsync_that_seizes_the_token_of_an_unfinished_call_waits_for_that_kernel`.

That left a mount which had kept its read token through its own changes. It was no watcher, and so was sent no `Refresh` at all.
**So a change of content now makes its author a watcher**, before it is proposed (`watch_for_author` in `shard/src/leader/watchers.rs`). No message is new. The author's own `close` does not ask it,
and another node's change ends the watch with its recall if the file is closed. Otherwise the next sweep does, within 10 s. Until then the first `fsync` elsewhere costs one `Refresh`, or a window if the author has died.

| Option | Why not |
|---|---|
| A settle asks every holder of the read token | An `fsync` of a popular file would call every mount that has looked at it, and wait for any dead one. |
| The leader remembers each file's last author | That is a watch under another name, with its own expiry to get right. |
| The author tells the leader when its call has ended | A message for each commit. |

The wait is one that an author without its token always had. `SyncElsewhere` in `crates/models` asks for that refresh at any point after a truncation's commit, and makes no circle.
The simulator's `syncs::an_fsync_waits_for_an_unfinished_call_on_a_mount_that_never_lost_its_read_token` failed before. Real mounts never showed the bug, on 192 new files and then on 540 more.

## Beside a truncation

**An append that overshoots.** It took its offset from a size that another node had just cut, so on waking it drops its pages and raises the size beyond the file's end. If a `READ` has one of those pages locked,
the writer waits for it. No right answer is safe then: bytes can only be padded, and the writer raises the size straight after the unlock, with no request. Waiting is a deadlock. That leaves prevention, or an error.

The first cure failed that `READ`, unless it was a fault's, which was padded. That was wrong twice. A `sendfile` could take the fault's page and stall, and got zeros. And a `sendfile` failed beside any truncating rewrite.

**Now no read is padded below a writer's end until that writer has raised the size** (`overshoots.rs`). The rest keeps that from failing anything:

| Step | Why |
|---|---|
| The write token is held from before the write is placed | It was taken afterwards, so a truncation could come between, and plain writes overshot too. That was the rewrite's `EIO`. |
| We raise the size ahead of a writer that may overshoot | Our 7.3 waits for a page before its raise only if that lengthens the file. Its other wait comes after the raise. |
| A writer that is held up has finished if its stack shows that other wait, or its count of writes has moved | The file's lock cannot show it, since the writer still has that, or has it again. |
| While a call drops padding, reads that would bring it back are held | The purge gave up after 64 tries, and could leave a padded page. This was found by reading. |
| Only threads that have begun a cached `read` of the file are let finish | Up to eight censuses of the whole machine made the appends slow. This saves errors and decides no answer, so it may rest on a `GETATTR`. |

Two more ways to padding were found by reading, and are mended with no test. A writer may wait for a page below its last piece, and was taken to have finished after a second of that.
And when a later piece fails, the kernel still raises the size for the earlier ones.

One node appended 300 bytes every millisecond beside two readers, while another cut the file to 100 bytes every 4 ms. These are appends, and then failed reads, from one run of 4 s each, with a dev build on a loaded machine:

| | `sendfile` | `read` | Faults | Faults, open for writing too |
|---|---|---|---|---|
| The first cure | 40, 95 | 32, 0 | 30, 0 | 370, 0 |
| No padding, with the size *lowered* before the reply | 146, 450 | 1,082, 0 | 161, 367 | 128, 266 |
| The size raised ahead, where the writer is known to overshoot | 207, 0 | 708, 0 | 232, 0 | 165, 171 |
| **And wherever no token keeps the file from being cut** | 172, 0 | 751, 0 | 243, 0 | 202, 0 |

The last column's files get no hold, since other nodes' stores would wait for it. So their writes pay for a rise if they lengthen the file without its token.

**What failed.** The second row is the commit "Pad no read under a writer that has yet to raise the size". A low size was to prove the writer's raise, and keep readers to one page. But it made every such write lengthen the file.
It counted on *giving way*: a failed read-ahead is seen by no program, if its page is dropped before the reader locks it. That won most races for `sendfile` in one trace, and stays as the last resort. It does little for faults.
In the trace they sent no read-ahead, and a fault whose own read has failed locks the page for its second and last try before the writer has woken.

**A sleeper.** A reader can sleep with the padded page in hand, behind a `READ` of the next page that began before the truncation. The rise waits for it. If that `READ` would raise the size itself, it fails.
If it needs a token or a claim from a node that waits for the rise, the wait lasts until that is seized or the `READ` gives up. This was found by reading, and has no test.

## A dirty page under its own node's truncation (Zeros+a)

The caller clears the rest of the last page in place, so we drop that page before the reply. A dirty one cannot go then, since the kernel writes nothing back during the call. By reading, we took that for the bug.

The commit "Try sending a truncation back while its last page is dirty" gave `EINTR`, and purged. With the file also open for reading, 20 of 20 programs that stored into a mapping and then trimmed the file got that error. So it was removed.

Our test then passed without it, too. The purge that we had given up on sleeps with the page's lock, and drops the page before the caller can have it. The real gap was the timer: after 20 ms we took a purge for stuck that had merely got no CPU.
**It is now given up only once its thread sleeps** (`purge_around_reads`). That costs one read of `/proc` for such a truncation.
The test is `cuts::a_truncation_puts_no_zeros_into_a_pipe_*`, in `mappings`, which failed before.

By reading, the caller can still come first if the purge gets no CPU for 15 s, or sleeps short of the lock, as behind a store that has it.

## What is left

From Linux 6.18 or so `fuse_direct_io` drops a write's pages just before the raise, whatever the size, and stable kernels have that patch. A patch of 2026 moves the drop behind the raise.
In between, a `sendfile` or a fault that an overshooting writer waits for must give way, and so may get `EIO` or `SIGBUS`. That is from the patches: no such kernel was run.
On any kernel the same goes for a writer that is starved while its node loses the write token. A gate that held `sendfile` for one file would let faults be padded again.

**Tests.** `coherence`: `stalls::a_sendfile_that_stalls_with_the_last_page_gets_no_zeros` failed in 3 runs of 3 before. `a_stalled_sendfile_gets_no_zeros_from_an_append_that_overshoots_a_truncation` failed in 3 runs of 8 before it got its error. Two more there stall a `read`, and `a_pipe_that_keeps_the_last_page_does_not_keep_the_file_from_growing` needs the census.
`a_stalled_sendfile_gets_no_zeros_from_a_fault_beside_an_append_that_overshoots` failed in 2 runs of 11 while faults were padded.
`mappings`: `sizes::sendfile_does_not_fail_while_two_nodes_rewrite_and_truncate_the_file` and `no_reader_fails_while_its_node_appends_and_another_truncates` allow no error. `a_reader_that_is_preempted_while_the_file_grows_gets_no_zeros` stops the reader at an arbitrary instruction.

## What a tester tried

Two nodes appended to files and cut them, while two followed with `read`, `sendfile` and `splice`. Two minutes of that, most of it through pauses, cut links, reloads and crashes, gave no wrong byte and no old end.

A census is dear where a pipe or socket has the last page at every append, as for a live log that is sent to a slow client. An append and `fsync` then took 90 ms on either node, against 1.3 to 2.6 ms before the fix.
With no pipe it took 1.6 to 3.1 ms. Those are means of 20, from one run of a dev build on a loaded machine.

Then one node truncated two files every 4 ms, while another wrote them and read them. No build gave a wrong byte. These are from one run of 20 s each:

| | Appends | The slowest | `sendfile` gave `EIO` |
|---|---|---|---|
| Before the census | 1,634 | 0.4 s | 0 of 9,300 |
| With it | 69 | 0.6 s | 0 of 16,300 |
| And failing the reads that an overshooting writer waits for | 66 | 0.7 s | 7 of 16,000 |
