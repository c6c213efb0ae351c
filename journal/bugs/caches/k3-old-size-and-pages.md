# K3: an open file kept its old size and pages after another node's `close`

**How it showed.** `sendfile`, `splice`, AIO and mappings used the old end of the file for good, and a store beyond it was dropped. A busy reader got the
version before after most closes.

**Cause.** Those calls use the kernel's pages and size without asking. A recall purged pages *before* the commit, when they can be read again at once, and set no size.

**Fix.** Recalls no longer purge. The leader knows which mounts have a file open (`shard/src/leader/watchers.rs`), and after a change it has them *refresh* it: fetch the
attributes, purge, and set the size. The writer's `fsync`, `close` or synchronous write waits for that (`client/src/watch.rs`), and so does a truncation or `fallocate` that no `close`
will follow, or whose descriptor is synchronous. The commit
does not, since a purge waits for write-backs, which are commits. A change that nobody settles is passed on within half a second. Taking a lock always refreshes.

- A silent watcher is revoked, as in a recall. One that answers is waited for until the writer gives up with `EIO`.
- Watchers live in the leader's memory. After a new term, a revocation or a reload, a mount names its open files before it acknowledges the notice.
- At first every `close` waited for a new leader's notice to settle, which undid [an earlier gain](../../decisions/failover/the-mount-that-died-with-the-leader.md). A promise to withhold a file
  from a mount now also says that it has not opened the file for reading.

At first a mount that had been revoked refreshed all its open files at once. With 20,000 of them, after a pause of 5 s on a busy machine, none finished in time, all were
tried again, and the mount never recovered. The `blinking-holder` trial found that. They now go eight at a time (`watchers::a_mount_refreshes_its_many_open_files…`).

**Cost.** A `close` or `fsync` of a file that another node has open, or has just looked at, takes a round trip more, and that node a `stat`. If that node has died, it
waits for the window once. A lock costs a `stat` unless the file's token comes with it. The protocol has a new call, `Refresh`, and three new queries.

**Tests.** `mappings`: `refreshes::*`. The simulator's `watchers::*`.

**A node that is out of touch** cannot be refreshed, and dropping its pages leaves its size. Its readers now wait at [a gate](../../decisions/correctness/a-gate-instead-of-false-sizes.md). Three calls take the kernel's size
and pass no gate in time, and stay open: `FIONREAD` counts to the old end (`lapses::that_count_is_not_old_*`), a load beyond that raises `SIGBUS` (`gate::a_load_beyond_the_old_end_during_a_lapse_waits`), and
`copy_file_range` from there gives `EPERM`. Waiting for that node's lease [was tried](../stalls/k3-waiting-for-a-readers-lease.md).

**The design that the gate replaced** follows, up to "Found in review", as it was written then. Its tests have been renamed. As the window ends, the supervisor raises the kernel's size of each file that is open for
reading to beyond 2^62 (`fuse/src/supervisor/sizes.rs`). `sendfile` must then send a read, which waits. At first the daemon did this, and only for files with no writer, which left out a daemon that is
stopped or restarting. A latch in shared memory keeps a padded last page from coming to lie within such a size.

A mount that a leader has revoked may still reach the council, and so keep a window, while that leader goes on after the old one. Each file that has not been refreshed by then is inflated too.

That costs a look at the size of every open file after a reload. The tests are in `lapses`.

At first only a write or `ftruncate` at exactly such a size was refused. But a lock from `SEEK_END` takes the kernel's size without asking, so two nodes both locked a file's last byte. And a program that
had been given the size could reckon from it. Now no write, lock, truncation or `fallocate` is made within 16 TiB of any size that the supervisor can have used (`lapses::nothing_is_locked_or_changed_near_*`).
That range grows with the machine's uptime, and a lock in it is refused with no fault at all. It would have reached a quarter of all offsets, where programs lock hashes of keys, so
the sizes now start again every 18 hours and it stops at one in 500 (`few_offsets_are_refused_*`, beside the code).

**A mount could hang at such a new start.** A size can then lie below the kernel's, so a read may have its last page locked. The supervisor waited for that page with the latch taken, and the read waited for the latch.
In a sparse file that is really so large it needed no new start, only a pause and read-ahead. But `fuse_notify_store` sets the size before it asks for the page. So the supervisor now ends the turn of a worker that `/proc` shows
waiting there. The tests are `lapses::nor_does_a_read_of_the_page_*` and `nor_does_that_read_*`. With the cycle cut to 2 s, `read_ahead_at_a_huge_size_*` used to hang, and now passes.
A supervisor that is not root sees only the innermost function, and trusts that only while none of its memory is swapped out.

At first a file that also had an `O_APPEND` descriptor was not inflated, because the kernel makes the next append's position from the size, and no reply can correct it. Now it is
(`lapses::sendfile_does_not_end_early_through_a_descriptor_that_appends`), and an append that begins at such a size is refused with `EINTR`. Python, Go and Rust make the call again, but C's `stdio` drops its buffer, so a shell's `echo` lost its line.

**So the daemon has the kernel make the call again** (`fuse/src/kernel/restart.rs`). `fuse_dev_do_write` takes no `ERESTARTNOINTR` in a reply. But a tracer can put it in place of `EINTR` as the thread leaves the kernel, so the daemon attaches for that
moment. That goes for `RWF_APPEND` too, which used to give `ESTALE`. It costs a thread and a stop for each such call. The tests are `lapses::an_append_that_begins_at_an_inflated_size_*` and `shells_that_append_*`.
With 80 threads of `stdio` appending, three pauses or cuts lost 27 lines before, and twelve lost none after. An append to a file whose true size lies among the inflated ones gave `EINTR` for ever, and now gives `EFBIG`.

**Open: a call that cannot be restarted** still gives `EINTR`: one that is asynchronous, hidden from `/proc` or already traced, and any on a machine other than x86-64. The test is `appends::a_hidden_append_that_begins_*`, in `calls`. No reply is better:

- The full count leaves the descriptor at a huge position, and `SEEK_CUR` asks nothing.
- `stdio` repeats a write that gives 0, but Rust, Go and coreutils take that for an error. Any other short count tears the record.
- Not to inflate such files brings back the old bug, which was worse: `sendfile` reported an old end with no error, where this is an error with no effect.

Inflation also caused a bug. `fuse_file_llseek` reads the kernel's size after its `GETATTR`, whatever that said, so a seek to the end whose thread woke over 40 ms late returned the
inflated size. The latch now names the last seek's thread, and the supervisor inflates nothing while that thread's stack shows it in the seek. For a caller that `/proc` does not show, it waits until the
daemon has had the file's lock, which a seek holds throughout. The test is `latecomers::a_late_seek_*`, in `coherence`. It failed in two runs of four before. The cost is a look at the caller's stack for each `GETATTR`
that has a handle, or two more requests if the caller is hidden. In return, a daemon that is stopped in any other `GETATTR` no longer keeps the file from being inflated.
A seek that is still waiting for a purge when the size is inflated has the size set again (`lapses::a_seek_that_waits_for_a_cropped_page_*`).

`FIONREAD` takes the kernel's size without asking, and gave a meaningless count from an inflated one, even for a file that had not changed. It keeps only 32 bits, so an inflated size now has the low 32 bits of
the old one (`lapses::an_inflated_size_does_not_show_*`). That widens the range of refused offsets, which lie beyond 2^62.

A last page that was being read kept the file from being inflated, since the supervisor's attempt to drop it waited for the daemon. The latch now says if no page that reaches beyond the size has been filled since
the last purge, and then nothing is dropped. The daemon takes that back before it fills one, and reads again if an inflation got in first (`lapses::sendfile_does_not_end_early_while_the_last_page_is_being_read`).

**Still open.** `filemap_splice_read` returns 0 at the kernel's size before it looks at any page or sends any request. So only a larger size helps, and in these cases that could give another wrong answer:

- The last page is dirty. `fuse_launder_folio` keeps it until the daemon has answered its write-back, and it stays up to date meanwhile. Within a larger size its padding would pass for data.
  The test is `lapses::no_old_end_shows_during_a_lapse_while_the_last_page_is_dirty`.
- The last page is being read, and the daemon cannot vouch that it is empty: it was filled before and the kernel or the supervisor has dropped it, or the file has been open for reading and writing, or
  the daemon has been replaced since the last purge. The supervisor's attempt to drop it waits, and it cannot tell that from a dirty page.
- A seek to the end has been answered, or is being, and its thread has not run since. The kernel has one size for both calls.

`FIONREAD` sends no request (`file_ioctl` answers it), so no size can make it wait, and it counts to the old end. The test is `lapses::that_count_is_not_old_*`.
`statx` with `AT_STATX_DONT_SYNC` sends none either, and shows the inflated size.

A `fanotify` permission event could hold every read instead. It was not built: it needs `CAP_SYS_ADMIN`, a mark on the file from before it is opened, and an `open` of the file to refuse a call.

**Found in review.** A mount forgot an unsettled change with the file's last handle. After a store into a mapping whose descriptor had been closed, or a truncation by name that could not
wait, a later `open` and `fsync` returned while other nodes had the old bytes. Such changes are now settled in the background, and remembered until then. The test is
`refreshes::an_fsync_waits_for_changes_that_were_made_before_its_descriptor_was_opened`.

**Truncations did not always wait.** One on a node that had the file's pages held the write token, which other nodes' refreshes need. It also stopped waiting when its own node was asked to
refresh, since the kernel takes no size during a truncation, and two nodes would have waited for each other. And a synchronous `fallocate` never waited.

- The truncation now lets go of the token while it waits, takes it again, and answers with the file's size if that has fallen meanwhile (`fuse/src/ops/truncation.rs`).
- While it waits it *stands in* for its own node's refreshes (`fuse-coherence/src/size/freeze.rs`). It drops every page but those of held reads, and raises the kernel's size by a store
  whose copy fails. A size that is too high does no harm, because it only leads to a read.
- The kernel writes no page back during a truncation. So if two such calls meet and both nodes have unsaved stores in a mapping, neither can be refreshed. After 4 s one or both give `EIO`,
  with the truncation made. That is listed under [W1](../stalls/w1-stall-of-a-file-that-is-resized.md).

Such a call costs a round of refreshes, and up to two commits more on a node that has the pages. The tests are the last six of `refreshes`, and
`a_synchronous_truncation_needs_no_close_on_a_node_that_has_the_files_pages`.
