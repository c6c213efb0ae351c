# R6: the space of deleted small files did not come back

**How it showed.** Small files took 60% of the disks, and three in four were deleted. Minutes later only half as many large files fitted as should have.

**Cause.** redb reuses free pages but keeps them. The state file was copied to a smaller one only when it was 16 times its contents, and there was room for the copy.

**Fix.** While a disk has less than a tenth free (4 GiB at most), and the contents have fallen, a checkpoint punches holes where the free pages are
(`consensus/src/store/trim.rs`). It finds them with a transaction that fills the file and is aborted. The node goes on serving.

redb's `compact` was the other choice. It needs the shard role stopped, and so a rule that lets one node go at a time.

**Tests.** `shortages`: `filled::a_cluster_full_of_small_files_gives_enospc_restarts_and_gives_the_space_back`. A unit test cuts the power during a trim, and keeps an old reader open.

**Cost.** A trim makes up to about a million insertions in memory, and the next checkpoint waits for it. `status` shows the space as free only once a disk is tight.
In a state file of over 4 GiB, free pages that lie alone are passed over.
