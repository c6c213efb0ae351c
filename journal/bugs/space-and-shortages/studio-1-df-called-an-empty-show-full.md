# studio-1: `df` called an empty show nearly full

**Found by** an outside tester who ran a studio's work (a model).

**Seen.** `df` showed 947G used of a quota of 1T that held 24 KiB. `df -i` was wrong in the same proportion.

**Cause.** `statfs` gave the quota as the size, and the smaller of its room and the cluster's as free. It has no field for what is used, so `df` subtracts.
Without a limit on files, the inodes are the same figures in blocks.

**Fix.** The size is what is used plus what is free. To give the quota's own room as free would keep the size steady, but promise space that the cluster lacks, and programs check that figure before they write.

**Test.** `df_shows_what_is_used_of_a_quota_that_the_cluster_could_not_hold`, in the `quotas` suite.
