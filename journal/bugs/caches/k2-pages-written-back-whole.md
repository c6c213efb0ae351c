# K2: a mapped page was written back whole, over others' saved bytes

**How it showed.** Two nodes that counted in their own locked bytes of one page lost a third of their counts. On one node, stores undid synced
`pwrite`s to the same page. A counter under a lock lost half its counts unless each store was followed by `msync`.

**Cause.** The kernel sends the whole of a dirty page, and we saved all of it. An unlock did not wait for dirty pages.

**Fix.** While a file is open for reading and writing, each cached page has a *twin*: the bytes last read into it or written from it (`fuse-coherence/src/pages/twins.rs`).
Only bytes that differ from the twin are saved, as one write (`client/src/patch.rs`). Up to 16 runs are committed as they are. More are laid over the file's
current bytes while the write token is held. A write-back never lengthens the file. An unlock first purges the file, which writes its dirty pages back.

The kernel also changes pages in place. A hole's pages are therefore purged first, a cached write updates the twin, and zeros beyond the size at which a
write-back was cropped do not count as stores. Twins go along in a handover.

**Cost.** Up to 256 MiB of memory, beyond which the pages used longest ago are purged. The first read-write open of a file purges it, and so does each unlock
of a mapped one. A crash of the daemon loses the twins, so stores that had not been written back then fail the file's writers, as buffered writes do.

**Tests.** `mappings`: `stores::two_nodes_that_store_into_one_page_keep_each_others_bytes`, `an_unlock_saves_what_was_stored` and
`a_write_back_leaves_the_writes_and_holes_around_its_stores`.

**What the fix broke.** A store of the byte that the twin has already cannot be seen. That is harmless while the page is current, but another node's write or store left it old, and the
two were mixed: `AAAAZZZZ`, stored while `bbbbbbbb` was written over `AAAAAAAA`, gave `bbbbZZZZ`. It needed no fault. In 150 rounds of one `msync` beside another node's write of the same 20,000 bytes, 13 left a mixture.

**So one node at a time has such pages.** A mount *claims* the file before it reads pages with twins (`client/src/claim.rs`). Before the leader grants another claim or the write token, or applies another
node's change, it has the claimant *yield*: purge, and so write back (`shard/src/leader/pages.rs`). What differs from a twin is therefore laid over the twin's own bytes.

- A yield goes round reads that are unanswered, and they start again. The changes of a mount that is yielding never queue, since its write-backs wait behind them.
- Claims live in the leader's memory. A mount names its claims to a new leader with its open files, and none is granted before that. A silent claimant is revoked.
- A write still [settles](k3-old-size-and-pages.md) before it returns if another node has had such pages, for the sake of rule 2 below. Holes and truncations no longer need to.

The tests are `stores::two_nodes_unsynced_stores_to_one_word_are_not_mixed`, `a_store_that_races_*`, `a_store_after_*`, `stores_on_either_side_of_a_reload_of_every_node_are_not_mixed` and `stores_that_straddle_*`.

That has costs. Loads look the same to us as stores, so nodes take the pages from each other even if they only read, as long as they have the file open for reading and writing. Three nodes that scanned one
mapped MiB made a sixth as many passes, and storing into their own bytes a few hundredths of that. Three that wrote records below a mapped header took three times as long. The machine was heavily
loaded. Such a load on another node is also one more cause of a purge, and so of [K4](k4-read-into-a-mapping.md). The protocol has a new query and a new call, and is version 5.

**What taking turns broke.**

- *A hang for good, with no fault.* Each fault during a yield could stop a purge, and the next purge took another of 64 threads. With 150 processes faulting on each of two nodes, the yield had no thread
  left, and the faults waited for the yield. Purges that go round reads now have threads of their own, with no limit. Peeks, which reads and yields wait for, no longer queue behind knocks either; that
  was found by reading. The tests are `stores::hundreds_of_threads_that_fault_during_a_yield_do_not_hang_it` and, for peeks, the first in `fuse-coherence/src/size/probe/tests.rs`.
- *A commit for each dirty page.* After one word was stored into each page of 32 MiB, another node's load waited 16 s, and a mount gives up after 75 s. A yield now takes the write token after eight
  pages, and those who wait are told of its progress, so they do not give up. That load now waits 0.4 s. The tests are `stores::a_yield_of_many_pages_*` and the shard's `tokens::a_claim_hears_of_progress_*`.
- *Two claimants.* A mount that slept through a change of leader went on reading pages under its old claim, although the new leader had granted another. Stores made when both were in touch again were
  mixed. Now no grant outlasts its leader. The test is `stores::nor_are_stores_after_a_claimant_has_slept_*`.

Some costs were left. In that crowd a node now has hundreds of purging threads, and its `msync` calls queued behind each other for all of a 25 s run.
While two of three storing nodes kept calling `ftruncate`, single calls waited up to 14 s on a loaded machine (3 s before, in a shorter run), and 23 s when one node made those calls with no pause. And one `read` in twenty into a mapping gave `EINTR`
while other nodes used other pages of that file, where none had.

**Zeros in a growing file's last page.** Three nodes wrote their own records at the end of one file, and each kept storing into a header in the same page. One synced record in a thousand
became zeros. A page can be read with bytes that lie beyond the kernel's size. The kernel clears those in place at a write-back, an `ftruncate` or an `fallocate`, and if its size rose before the
page was sent, the zeros passed for stores. Marking the twin only at those calls left gaps, and made real stores of zeros vanish instead. Two rules now cover both:

1. A twin is *cropped*, as it is filled, at the least size that the kernel may have. Zeros beyond that are not stores.
2. No write returns while its bytes lie in the cropped part of a page. A refresh, or a write on the same node, first gives the kernel the size and then purges that page. So a store of zeros that is
   dropped came before the write had returned, and the write wins.

Raising the size from within the read was tried first, and hung: on Linux 7.3 a knock waits for the last page before it sets a larger size. So such a read waits for a writer that has been answered instead.
It costs a look at the kernel's size for a read near the end, and a purge for a write that meets a cropped page. Before Linux 6.6 writes go through the page cache, and neither wait nor purge; that has not been run.
The tests are `stores::records_outlast_*`, `zeros_that_are_stored_*` and `sizes::lengthening_a_mapped_file_saves_no_zeros_over_another_nodes_bytes`.

**Rejected: letting a write win** over every store that is written back before the write has returned. A program may have read the write by then, and its later store would be lost. Nor can two
nodes' stores to one word be told from stores to neighbouring bytes.

**What that left open.** A claim could end with dirty pages left, and their stores can then be mixed with another node's change to the same bytes.

- From `fuse_set_nowrite` until its reply, a truncation lets no page be written back. One by name, or through a synchronous descriptor, waits for other nodes' refreshes, and those can be waiting for a
  read that needs the claim. So after half a second of that the yield is given up. That needs no fault: with three nodes storing all the time, it happened 63 times in 65 truncations by name. The test is `stores::a_store_that_a_waiting_truncation_holds_back_is_not_mixed`, which shows it in about one run of three.
- A mount that is revoked, because it was stopped or cut off for longer than its window, writes its pages back when it returns. The test is `stores::a_store_on_a_node_that_is_out_of_touch_is_not_mixed`.
- Before Linux 6.6 a `write` of a whole page leaves it cached with no read, and so with no claim. That has not been run.

**What failed for those.** We had the leader wait for a silent claimant until its lease ended, as for a write token, so that its stores were either saved first or refused. The other node's write then waited 9.7 s and stayed
whole, and `msync` gave `EIO`. But if the claimant's node also led the shard, the claim went with it, and the word was mixed as before: mending that means logging every claim. And the wait comes with the file's lock in the kernel, which brought
[W8](../stalls/w8-waiting-for-a-dead-nodes-file.md) back. With an `unlink` behind it, making another file in that directory took 8.9 s, against 0.9 s, although the claimant had only read the file and had closed it. We took it out.

**The second fix** is [one logged owner](../../decisions/correctness/one-owner-of-storable-pages.md): every claim is logged and lasts as long as the lease, and no yield is given up. Both tests pass now, and `stores::a_store_that_outlasts_its_lease_is_refused` is new.
The wait for a dead owner has W8's defences.

**The form before Linux 6.6** has [a fix of its own](k2-k4-on-older-kernels.md).
