//! Keeping mapped pages and the kernel's size of a file right.
//!
//! A load or a store sends no request. We hear only of a page's first read, and of its write-back, which brings the whole
//! page. So a page that can be stored into is owned by one mount (I10), and has a twin that shows which bytes were stored.
//! The kernel does not say which files are mapped, so that holds for every file that is open for reading and writing.
//!
//! | File | Symptom | In the kernel | Rule | Test | A fast path must stand down |
//! |---|---|---|---|---|---|
//! | [`mappings`] | A mapping or `sendfile` shows old bytes or an old end, or a store undoes another node's write. | `filemap_fault` and `filemap_splice_read` use cached pages and `i_size` unasked. `fuse_send_writepage` cuts a write-back at `i_size`. | Another node's change is refreshed here before its `close` returns. A page is filled only under a claim and a barrier, and once the size covers it. | `mappings`: `refreshes`, `stores`, `tails` | from filling or keeping pages if `Caches::needs_twins`, and from skipping a refresh if the file has a reader |
//! | [`flusher`] | Another node's `fsync`, a `syncfs` or a reload misses stores, or takes minutes. | No notification starts a write-back. `fuse_launder_folio` sends a purge's pages one by one. | Borrow the mapper's descriptor, or else retrieve the pages, or else open the file. | `mappings`: `stores::saving_the_stores_of_a_closed_file_*` | from taking a file for saved while it has `Caches::storable_bytes` |
//! | [`held_pages`] | `msync` misses what a disk's direct read has just put into the mapping. | `bio_check_pages_dirty` leaves the dirtying to a worker. `fuse_retrieve` may send a page that has not been read. | A page that was pinned at its write-back is retrieved at each save, and counts only if it has been read. | `calls`: `pins::foreign::msync_and_close_*`, `pins::retrievals` | from skipping an `fsync`, `close` or unlock if `Caches::needs_twins`, even when no page is dirty |
//! | [`orphans`] | Direct I/O into a mapping vanishes with no error. | `invalidate_inode_pages2_range` drops a page whoever has pinned it. | Our own read is refused in time. Any other loss is seen by eBPF, and reported at the next save. | `calls`: `pins` | from answering a direct read without `guard_buffer` while the witness is attached |
//! | [`cached_writes`] | Before Linux 6.6, a `write` and a store into the same bytes undo each other. | `fuse_perform_write` fills the pages before it sends the request. | Such a write is placed under a claim, and takes in the stores that overtake it. | `mappings`: `written`, under `scripts/test-old-kernel` | from buffering a write directly if its handle uses the page cache |

pub(super) mod cached_writes;
pub(super) mod flusher;
pub(super) mod held_pages;
pub(super) mod mappings;
pub(super) mod orphans;
