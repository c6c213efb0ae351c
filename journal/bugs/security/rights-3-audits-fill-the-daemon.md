# RIGHTS-3: one user's audits fill the daemon (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** 64 stalled audits of files 250 levels down took 1.1 to 1.7 GiB, with five storage nodes. That grows with the number of shards.

**Cause,** by reading. Each reader holds one answer from every shard. An answer is limited by its names' bytes, but each name takes 32 or more when decoded (`feed/src/lib.rs`).

**Fix to try.** Give each user's readers one budget of bytes, divided among the shards.

**Test,** which is expected to fail: `readers::one_users_audits_of_a_deep_directory_do_not_fill_the_daemon`, in the suite `guards`.
