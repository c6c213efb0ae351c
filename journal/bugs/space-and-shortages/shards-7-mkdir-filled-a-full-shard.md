# shards-7: `mkdir` elsewhere used up a full shard's reserve

**Found by** an outside tester of shards (a model).

**How it showed.** Three of ten disks were down to their reserve. New directories below a roomy shard were still born on the full ones, and refused every file. After about 50,000 those disks had no byte left, and `rm` hung.

**Cause.** Only a change's coordinator asked whether it had room, and only about its own shard.

**Fix.** A full participant refuses a new directory, which then stays on its parent's shard. It answers a rename to a new name with `ENOSPC`. It logs neither, since that would take room too.
Removals, and renames over a name, go ahead. A coordinator also passes over the shards that it knows to be full.

**Cost.** Nodes know only of those full disks with which they share a group. For any other full shard, one `mkdir` in 5 s waits 250 ms.

**Test.** `a_full_shard_is_given_no_directory_or_name_by_other_shards`. Before the fix a new directory refused a file.
