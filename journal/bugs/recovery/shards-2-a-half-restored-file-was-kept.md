# shards-2: a repair kept a half-restored file

**Found by** an outside tester of shards (a model).

**Seen.** A restore finished, and then the file's shard was refounded on replicas that had only part of it. `fsck --repair` kept the name. The file had its full size and a tail of zeros, and `fsck` was clean.

**Cause.** The repair took the unfinished clone for a file whose removal was half done, and gave it a link.

**Fix.** To `fsck`, a name of a clone that has never had one is dangling. So it is listed as `FILE LOST`, noted and removed. A refounding moves every other inode's version on, so a whole clone is still kept.

**Options.** Refusing the fix in the shard would need a new level, and the repair would never finish. The clone cannot be filled again, since it does not record its original.

**A whole clone** that a repair names keeps the mark `u64::MAX` as the start of its tail. An append then overflowed, which panics in a debug build, and in a release asks the mount to compact a backwards range.
The shard now wraps on purpose, as the released replicas do, and the mount ignores such a range (`a_restored_file_whose_shard_has_forgotten_only_its_name_is_kept_and_takes_appends`).

**Cost.** None.

**Test.** `a_restored_file_whose_shard_has_forgotten_half_of_it_is_listed_as_lost`.
