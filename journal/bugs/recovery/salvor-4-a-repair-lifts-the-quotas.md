# salvor-4: quotas do not bind for a time after a recovery's repair

**Found by** a tester (a model), in the fix of operator-6.

**Seen.** `fsck --repair` returned, and one program then put 1.56 MiB under a full quota of 1 MiB, in a tree of 12,000 directories. That happens even if the survivors lacked nothing.

**Cause.** The repair has every quota counted afresh, and returns before that is done.

**Fix.** It waits for the count, as `baton quota set` does.

**Test.** None in the repository, since the count of a small tree ends too soon to show it. The tester's script passes.
