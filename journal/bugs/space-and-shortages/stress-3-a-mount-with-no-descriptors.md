# stress-3: a mount with no descriptors gave errors, and an old `getcwd`

**Found by** an outside tester of shortages (a model).

**How it showed.** For 8 s a mounted daemon could open nothing. `getcwd` was old after another node's rename, and reads, locks and stores failed: 13 of 21 sequences went wrong.

**Cause.** The mount opens files to see its callers and to reach its own kernel, and took each failure for an answer. Above all `stack::is_visible` said no, and a mount that cannot see stacks follows no move.
At the gate, the kernel refused each call for which it could give us no descriptor.

**Fix.** Those opens wait the shortage out, for 15 s (`fuse-sys/src/shortage.rs`). Helper threads block, and the mount's own thread waits as a task. `is_visible` takes a shortage for yes.

| Option | Outcome |
|---|---|
| Block the mount's thread too | It would cover every look, but cost the lease after 10 s, and with it all buffered writes. Not built. |
| Keep spare descriptors | Another thread can take one as it is freed, and none helps below a lowered limit. Not built. |

**A wrong guess.** At first five sequences still failed. Under a limit of 3, duplicating a descriptor gives `EINVAL`.

**Cost.** One more `dup` for each batch of calls that is taken from the gate.

**Test.** `shortages`: `descriptors::calls_on_a_mount_that_has_no_descriptors_wait_and_are_right`, of whose four calls three failed before. The finder's 21 sequences pass.

## What is left

After 15 s a look fails as before. So do at once the few that the mount's thread makes without waiting, such as that at a caller's groups: the caller then counts as [hidden](../../../docs/limits.md#a-lesser-node).
