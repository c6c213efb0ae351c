# brim-2 to brim-4: gaps in three fixes (open)

**Found by** an outside tester of those fixes (a model). The causes are by reading, and none has been tried.

| Seen | Cause | The fix to try |
|---|---|---|
| brim-2: a dead mount kept a full cluster full | | [Fixed](brim-2-a-dead-mount-kept-a-full-cluster-full.md) |
| brim-3: positions were wrong with `O_APPEND` set by `F_SETFL` | | [Fixed](../caches/brim-3-appenders-that-were-not-declared.md) |
| brim-4: a program could be run beside its writer on a node that had been away | | [Fixed](../caches/brim-4-a-returned-writer-was-not-asked.md) |

**A lead.** With a reload every 84 s, a removed open directory, an unlinked pipe and an `O_PATH` file gave `ESTALE` after 11 minutes, in one run.
