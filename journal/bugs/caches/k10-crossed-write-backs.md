# K10: two nodes with dirty mapped pages stalled for 5 s

**How it showed.** Each node had stored into its own page of one file, and the first `msync` took 4.9 s.

**Cause.** Each write-back recalled the other node's token. Each recall waited for a purge, and each purge for a write-back. Only a revocation ended it.

**Fix.** A recall no longer purges. Pages go in [a refresh after the commit](k3-old-size-and-pages.md), for which no commit waits. It costs nothing beyond that.

**Test.** `mappings`: `stores::two_nodes_with_dirty_pages_do_not_wait_for_each_other_to_be_revoked`.
