# trail-6, trail-7: a crash gave errors though nothing was lost

Found by an outside tester (a model) of stops and restarts. Both came of a ledger that overstated what was at stake.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| trail-6 | A crash within a second of an unlock failed every descriptor that was open for writing. | A lock left the ledger only at the next review. | It leaves with the answer to the unlock or `close`. |
| trail-7 | After a lost lease and a later crash, `fsync` failed for a file that was wholly saved. | A fenced descriptor was entered as lost writes, so that it would stay fenced. | It has an entry of its own kind. |

**Cost.** One more entry is erased from shared memory at each unlock.

**Tests.** `fsyncs::a_crash_*` in `losses`, which failed before.
