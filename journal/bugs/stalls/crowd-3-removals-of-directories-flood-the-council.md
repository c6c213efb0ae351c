# CROWD-3: when every node removes its own directory, they stall each other (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Forty mounts that had seen all the directories took 11.5 s, with five new terms and 11,661 questions to the council.

**Cause,** by reading. Each `rmdir` is pushed by itself to every mount, which needs the parent's lock that its own `rmdir` holds. Each late push polls the council (`shard/src/leader/pushes.rs`).

**Fix to try.** Send each mount its news in batches, and keep one watch for each unresponsive mount.

**Test,** which is expected to fail: `crowds::each_removes_its_directory_which_all_have_seen`, in the suite `calls`.
