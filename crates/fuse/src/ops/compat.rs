//! What particular programs and calls expect of a local disk.
//!
//! Linux keeps each of these rules for the programs of one machine. Here they are kept across machines.
//! The last column says when a reply from a cache must give way to the code in that file.
//!
//! | File | Symptom without it | In the kernel | Rule | Test | A fast path must stand down for |
//! |---|---|---|---|---|---|
//! | `file_leases` | A read lease outlasts another node's change. | `break_lease` | Our thread opens the file for writing, which breaks the lease, and is then refused. | `mappings`: `leases::` | a thread that `is_lease_breaker`; a refresh of a file that `may_be_leased` |
//! | `programs` | A running program can be overwritten. | `deny_write_access` | An `open` to write or to run gives `ETXTBSY` if any node has the other use. | `calls`: `programs::` | an `OPEN` to write or to run; a truncation |
//! | `samba` | A Windows client reads or truncates a locked range. | `fcntl_getlk`, which holds nothing | The mount tests for locks after each of Samba's reads, and takes one for its truncations. | `gateways`: `samba_*` | an `OPEN`, read or `ftruncate` by a thread that `is_samba` |
//! | `second_opens` | `O_CREAT` gives `ESTALE` for a name that comes and goes. | `fuse_atomic_open`, `do_filp_open` | The second try's file is made in its lookup, which can still answer with a link. | `coherence`: `creates::` | a lookup or `CREATE` that `SecondOpens::expects` |
//! | `stalled` | A whole directory waits for a file of a dead node's. | `vfs_link`, `vfs_unlink`, `vfs_rename` | A call waits for that file before it has the directory's lock, or gets a spare id. | `calls`: `dead_writers::` | a lookup of a file that `may_wait_for_writer`; lookups and directories' `GETATTR` while any call `has_stalled` |

pub(super) mod file_leases;
pub(super) mod programs;
pub(super) mod samba;
pub(super) mod second_opens;
pub(super) mod stalled;
