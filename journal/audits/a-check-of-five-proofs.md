# A check of five proofs

A reviewer who had written none of them (a model) checked these by reading. What a proof overlooks is a fix left to try.

| Proof | Verdict |
|---|---|
| [K8: `ENOMEM` cannot be `EIO`](../bugs/caches/k8-replies-that-took-a-path.md#why-it-cannot-be-eio) | It holds against `fuse_dentry_revalidate` at Linux's commit 006ff7498fe8. The code of 6.1 and 7.3 was not read. |
| [K11: a frozen node's old list](../bugs/caches/k11-old-access-control-list.md#it-came-back-with-lifetimes) | It holds against `vfs_get_acl` at 01beba7957a2, for as long as `cache_acls` is offered. |
| [O10, O5: going on can lose changes](../bugs/recovery/o10-o5-a-loss-went-unseen.md#preventing-the-loss) | It holds for the answers that are given meanwhile. It does not rule out salvaging the changes when the late node returns, which is all that the two tests demand. |
| [runbook-5: a drain that nobody heard of](../bugs/recovery/runbook-6-a-recovery-undid-decisions.md#what-only-a-mount-has-heard) | It holds for a workstation that stayed mounted. But a drain could withhold its success until absent nodes have stored it, and a recovery could shut out every workstation that has restarted. |
| [stores-4: ten minutes or an open file](../bugs/names/stores-4-an-absent-nodes-open-files-are-collected.md#ten-minutes-or-an-open-file) | It holds. It does not cover the losses that remain: the last 0.8 s, a leader that fails before it has logged, and the caps of 8,192 and 400 in `absentees.rs`. |
