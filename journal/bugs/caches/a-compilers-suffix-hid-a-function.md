# A compiler's suffix would hide a function in a stack

**Found by** an outside reviewer of what the code relies on (a model), by reading.

**Cause.** At the start, `fuse-sys/src/symbols.rs` accepted `fuse_lookup.llvm.123` or `fuse_lookup.isra.0` as `fuse_lookup`. But most looks at a stack matched `fuse_lookup+` exactly.
A kernel built with link-time optimization could so pass the check, and each look would take the function's absence for proof.

**Fix.** A stack loses those suffixes as it is read. Refusing such kernels at the start would have been safe too, but for no gain.

**Test.** `a_function_that_is_accepted_with_a_suffix_is_found_in_a_stack`, on made-up text. No kernel at hand has a suffix on any of those functions, so the fault was never seen on a mount.

**Not changed.** The same review noted that the check omits `io_write`, `ovl_lookup` and `fuse_perform_write`. A kernel without `io_uring`, or with no overlay loaded, rightly lacks the first two, so the check cannot simply demand them.
Linux 7.3 has all three. Whether an older kernel inlines `io_write` or `fuse_perform_write` was not looked into.
