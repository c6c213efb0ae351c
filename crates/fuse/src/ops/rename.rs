//! Keeping paths right when another node moves or removes a name.
//!
//! Linux answers `..`, `getcwd` and `/proc/PID/fd` from its own tree of names, and no FUSE notification moves a name
//! there. So a rename is pushed to the other mounts, where a thread of ours makes the kernel repeat it.
//! The last column says when a reply from a cache, or a lifetime, must give way to the code in that file.
//! The tests are in the `coherence` suite.
//!
//! | File | Symptom without it | In the kernel | Rule | Test | A fast path must stand down for |
//! |---|---|---|---|---|---|
//! | `parents` | `..` is the old parent. | `follow_dotdot` | A walk through a moved directory waits until the kernel has moved it. | `places::dot_dot_leads_*` | `GETATTR` of a directory that `is_astray`, or if `doubts_ancestors` |
//! | `places` | `getcwd` gives the old path. | `d_splice_alias`, `__d_unalias` | Our thread looks the new name up, and the mover waits for that. Programs get spare ids meanwhile. | `places::a_working_directorys_path_follows_*` | a lookup by our own thread, or of a directory that `is_displaced`; any request on a spare id |
//! | `notices` | `getcwd` fails during a move. | `fuse_dentry_revalidate` | Mounts hear of a move before its commit. A walk that began earlier gets the old id, and a later one waits. | `places::a_working_directory_never_loses_*` | `GETATTR` of a directory with `notices_at`; a lookup of a name that is `vouched_at` |
//! | `turns` | Two movers wait 2 s for each other, and both leave old paths. | `lock_rename`, `retry_estale` | The later one is sent back before its commit, and waits with no lock. | `jams::two_mounts_that_move_*` | a thread that has just been given `ESTALE`; a lookup that `would_make_rival` |
//! | `workplaces` | A reply takes a working directory's name. | `fuse_dentry_revalidate`, `fuse_invalidate_entry` | No reply drops the name of a live directory in which a program works. | `workplaces::` | a lookup or `ENOENT` for a name that has a `tenant`; `GETATTR` of a directory that `is_endangered` |
//! | `exchanges` | One of two exchanged directories loses its path. | `d_exchange` | Our thread makes the same exchange, of which no shard hears. | `jams::working_directories_keep_their_paths_*` | a request that `is_for_kernel_alone`; `GETATTR` of either parent |
//! | `removals` | `getcwd` succeeds in a removed directory. | `d_unlinked` | The removal is pushed too, and our thread looks the name up, so that the kernel drops it. | `places::a_working_directory_loses_its_path_*` | a lookup by our own thread |
//! | `open_paths` | An open file shows its old name, or as deleted. | `d_path` | Each mount that has the file open repeats the rename for its kernel. | `places::an_open_files_path_follows_*` | a request that `is_for_kernel_alone`; a rename that `is_watched` |
//!
//! Whatever answers a lookup must also record it, with `begin_lookup`, and a directory's `GETATTR` with
//! `await_step`. A move waits for those callers.

pub(super) mod exchanges;
pub(super) mod notices;
pub(super) mod open_paths;
pub(super) mod parents;
pub(super) mod places;
pub(super) mod removals;
pub(super) mod turns;
pub(super) mod workplaces;
