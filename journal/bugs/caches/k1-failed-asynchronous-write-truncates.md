# K1: an asynchronous write that failed truncated the file

**How it showed.** Another node appended a record and closed. An AIO append here then failed, with `EFAULT` or after
a lost lease, and the record was gone.

**Cause.** After a failed write that would have lengthened the file, `fuse_direct_IO` calls `fuse_do_truncate`. That
sends `SETATTR` with a handle and the kernel's own, old size: the very request that `ftruncate` sends. We obeyed.

**Fix** (`ops/rollback.rs`). For such a request we wait until the caller is asleep, and look at it in `/proc`.
`ftruncate` is obeyed, and so is anything else that came through `fuse_setattr`. A request from inside `fuse_direct_IO`
is refused, which the kernel ignores.

`/proc` may show nothing: the caller is outside the daemon's pid namespace, or the daemon is not root. So the mount
also keeps the sizes that the kernel may have for each file (`cache/ends.rs`). Any other size is obeyed. If the size is
one of those and is still the file's, only the time is set. Otherwise the request is refused with `ESTALE`.

**Tests.** `rollbacks`, in the `calls` suite, with a daemon that sees its callers and one that does not.

**Cost.** One read of `/proc` for each `ftruncate`. A daemon that cannot see its callers refuses a real `ftruncate` to a
size that the file had just before another node changed it. `truncate` by name and `O_TRUNC` are never refused.

**A refusal too many.** `appends::a_hidden_synchronous_append_shows_at_once_after_a_truncation_where_pages_are_being_read` got `ESTALE` from `ftruncate` once in 18 runs, though no other node had changed the file.
A refresh that confirmed the kernel's size during a write kept that size as a former end, even after the write had raised it. With a refresh injected within 20 ms of each truncation, the test failed so in 10 runs of 10.
A write now raises the former ends too, and it failed in none of 10. Our first guess, a look from before the write that is recorded after it, was not seen, but is closed as well. What started the refresh in the first failure is not known.
`cache::ends` has a test of each.
