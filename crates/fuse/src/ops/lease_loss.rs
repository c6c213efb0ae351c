//! What programs meet on a node that is out of touch, or has lost its lease.
//!
//! After a window without a renewal, other nodes change files without telling this one: that is a *lapse*. After a
//! lease without one, its locks and unsaved writes are gone, and the handles that had any are *fenced*. Linux goes on
//! serving sizes and pages throughout, and most changes name no handle. The tests are in `crates/baton/tests`.
//!
//! | File | Symptom without it | Kernel function | Rule | Test |
//! |---|---|---|---|---|
//! | `gate` | `sendfile` reports an old end of the file. | `filemap_splice_read` compares with `i_size`, and asks nothing. | From a lapse on, each read waits at a `fanotify` mark until its own file has been refreshed. | `mappings`: `sendfile_does_not_end_early_while_the_daemon_is_stopped` |
//! | `gate/copies` | `cp` stops early, and succeeds. | `generic_copy_file_checks` cuts the length before the gate. | A copy that may have taken an old size gets `EPERM`, after which `cp` uses `read`. | `mappings`: `copy_file_range_during_a_lapse_reports_no_old_end` |
//! | `gate/exemptions` | One job's lost lock fails its neighbours' reads under a write lease. | `fanotify_read` opens the file, and `break_lease` refuses that. | A file whose only reader is blameless goes past a gate that is shut just for a lost lock. | `fencing`: `the_neighbours_of_a_job_that_has_lost_a_lock_can_read_under_a_write_lease` |
//! | `lapses` | An append's position, or a lock from `SEEK_END`, counts from an old end. | `generic_write_checks` and `flock64_to_posix_lock` take `i_size`. | Whoever has a doubted file's lock keeps it until the refresh, and a lock's range is reckoned again. | `mappings`: `a_lock_from_the_end_during_a_lapse_starts_at_the_true_end` |
//! | `holders`, `holders/inspection` | A job goes on to rename or read, although its lock has passed on. | `fuse_rename2` and the like send a thread's id, and no handle. | A caller gets `EIO` while it or an ancestor has a lost lock's descriptor. | `fencing`: `no_call_of_a_process_that_has_lost_a_lock_changes_anything` |
//! | `holders/mappers` | Such a job loads the next holder's bytes. | `filemap_map_pages` maps whatever page anyone has brought in. | Its processes that map a file are killed before that file gets later pages. | `fencing`: `a_job_that_has_lost_a_lock_loads_on_until_a_neighbour_maps_later_bytes` |
//! | `debts` | `fsync` succeeds on a new mount, although the last one lost the writes. | `errseq_check` knows only its own superblock. | A file is listed outside the daemon before its write returns, and struck off after the save. | `losses`: `a_debt_outlasts_synchronous_writes_and_every_kind_of_restart_until_an_fsync_reports_it` |
//!
//! A fast path must stand down in these cases:
//!
//! | File | While | It must not |
//! |---|---|---|
//! | `gate`, `lapses` | `Caches::may_be_behind` is true for the file | rely on the kernel's size or pages, or let go of the file's lock |
//! | `gate/copies` | `Caches::gate_may_be_shut` | answer a write without looking whether it is a copy's |
//! | `gate/exemptions` | the file has another reader, or the supervisor's round has changed | keep the file out of the gate |
//! | `holders` | `Filesystem::has_lost_locks` | give a lifetime, or serve a caller that has not been checked |
//! | `holders/mappers` | `Caches::at_loss` has the file, or `Filesystem::has_fenced_pages` | put a page of it into the kernel |
//! | `debts` | `Filesystem::note_debt` is false | let a write return before its commit |

pub(super) mod debts;
pub(super) mod gate;
pub(super) mod holders;
pub(super) mod lapses;
