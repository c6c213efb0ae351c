# shards-7: `mkdir` elsewhere uses up a full shard's reserve, and stops it (open)

**Found by** an outside tester of shards and membership (a model).

**How it showed.** 43 of the first 50 new directories refused a file. After about 50,000, three disks had no free byte and no ballast. `status` said that data was unavailable, and `rm` of an old file was still waiting after 30 s. It showed in 2 runs of 2.

**To repeat it.** Start ten nodes on disks of 80 MiB. Choose two shards, and three voters of the first that are not in the second and that leave the council a majority. Fill their disks until 1.8 MB are free.
Keep making directories below one on the second shard. 150,000 calls below one on the first leave the ballast whole.

**Cause,** by reading. Only the coordinator asks `may_grow`, and only of its own shard (`order_for`, `shard/src/leader/submit.rs`). Neither `choose_home` (`coordinator.rs`) nor `vote` (`participant.rs`) does.

**Not fixed yet.** The fix to try: let a cramped participant refuse `Bear` as `Unavailable`, so that the directory stays with its parent. Refuse a `Bind` of a new name with `ENOSPC`.

**Test.** It has none.
