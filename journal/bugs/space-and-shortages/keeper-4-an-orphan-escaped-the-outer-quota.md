# keeper-4: an open file escaped the outer quota when the inner one ended

**Found by** an outside tester of the operator's tools (a model).

**Seen.** A job's directory had a quota inside another of 20 MiB. After `rm -r` of it, the job wrote 200 MiB to its open log.

**Cause.** An orphan keeps its project, since no recount can find it. The council forgot what a project lay inside as soon as its quota ended.
For the same reason, after `baton quota remove` the outer quota missed the tree's named files until they had been recounted.

**Fix.** The top's shard logs an *heir* for each nested project that ends, and goes on reporting the project as inside that. The council's picture is now just the sum of the latest reports.
A shard keeps the heirs under which anything is counted, and its share of the latest 1,000. So an orphan that stays empty while about that many nested quotas end can still escape.

| Option | Why not |
|---|---|
| Each shard moves its orphans to the outer project | One that has no leader just then never learns which that was. |
| Ask the orphan's last directory | It has been removed, and will be reaped. |

Neither was built.

**Cost.** A field of format level 8, and up to about 1,000 more pairs in each answer to a report.

**Test.** The simulator's `an_open_file_stays_under_the_outer_quota_when_the_inner_ones_end`, which failed before.
