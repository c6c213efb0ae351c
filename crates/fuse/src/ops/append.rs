//! Making each append one whole record, at the file's true end.
//!
//! A `WRITE` has the offset at which this node's kernel takes the file to end, and at most about 1 MiB of its call.
//! The tests are in the suite `calls` of `crates/baton/tests`.
//!
//! | File | Symptom without it | Kernel function | Rule | Test |
//! |---|---|---|---|---|
//! | `appends` | An append overwrites another node's record, or has one between its pieces. | `generic_write_checks` takes `i_size` for the offset, and `fuse_direct_io` cuts the call. | The call's own flags decide where it goes. The write token is kept until its last piece. A write that could mean either place gets `EINTR`. | `a_hidden_flag_never_overwrites_a_record`, `records_that_the_kernel_cuts_up_stay_whole` |
//! | `long_appends` | A caller that stalls between pieces loses the token, and its record is torn. | `fuse_get_user_pages` faults each piece in only after the last has been answered. | The rest of the buffer is copied at the first piece, with no token held. Later pieces are only confirmed. | `a_rings_is_whole_after_a_stall` |
//! | `positions` | After a lapse, an append leaves a wrong position, or must be refused. | `generic_write_checks` fixes it before any request, and the reply has only a count. | The caller is stopped as it leaves the kernel, while we seek through a copy of its descriptor. | `an_append_whose_holder_was_killed_is_not_refused`, in `mappings` |
//! | `rollback` | A failed asynchronous write cuts off what other nodes have appended. | `fuse_do_truncate` sends the same request as `ftruncate`. | A truncation to a former end is made only if its caller is seen to have asked for it. | `a_failed_asynchronous_write_cuts_nothing_off` |
//!
//! A fast path must stand down in these cases:
//!
//! | File | While | It must not |
//! |---|---|---|
//! | `appends` | the offset may be an end that the kernel has had (`Ends`), and is not the end under this node's token | write at that offset without looking at the call |
//! | `appends` | `may_be_cut_at` is true for the piece | give the token back, or append through the leader |
//! | `long_appends` | `Filesystem::has_unconfirmed_record` | write a piece, which the file has already, or hand the mount over |
//! | `rollback` | a `SETATTR` has both a size and a handle | truncate without `Filesystem::unless_rollback` |

pub(super) mod appends;
pub(super) mod long_appends;
pub(super) mod positions;
pub(super) mod rollback;
