# vault-9: nothing can be restored from a read-only vault (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** A restore gave "Read-only file system". A vault's own snapshots are read-only, and so is a disk that has had errors.

**Cause,** by reading. The receiver opens its lock and index for writing, also for a restore (`mirror/src/receiver/{claim,index}.rs`).

**Fix to try.** On `EROFS`, restore from a private copy of the index.

**Test,** which is expected to fail: `mishaps::a_read_only_vault_can_be_restored_from`, in the suite `runbook`.
