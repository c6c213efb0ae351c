# brim-2 to brim-4: gaps in three fixes (open)

**Found by** an outside tester of those fixes (a model). The causes are by reading, and none has been tried.

| Seen | Cause | The fix to try |
|---|---|---|
| brim-2: with exhausted disks and one dead workstation, 630 files were deleted in 60 s, and no room came back. With it alive, 4,000 went in 19 s | `pace_unlink` (`shard/src/leader/exhaustion.rs`) counts orphans that no census may take | On an exhausted shard, shorten the grace of orphans that the absent mount has not named |
| brim-3: two nodes took turns at a log, with `O_APPEND` set by `F_SETFL`. 29 positions of 30 were wrong | Only `open` declares an appender | Declare one at a `WRITE` that has the flag |
| brim-4: 15 s after a cut of 4 s, a program could still be run beside its writer on the node that had been away | `is_cleared` (`shard/src/leader/programs.rs`) remembers a round in which a mount was silent. It also showed in 3 runs of 6 with no `execve` during the cut, for no known reason | Remember only complete rounds |

**A lead.** With a reload every 84 s, a removed open directory, an unlinked pipe and an `O_PATH` file gave `ESTALE` after 11 minutes, in one run.
