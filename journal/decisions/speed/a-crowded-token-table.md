# A crowded token table

**The problem.** A shard's leader had room for 2^20 grants. A full mount holds about 1,000 on each of 400 shards, so from about 920 mounts the sweep recalled whatever it met, the root from every mount included.
It ended at most 8,192 grants a second. When mounts asked faster, the table filled and granted nothing to anybody. This came from reading the code, not from a run.

**The choice** (`shard/src/leader/tokens/room.rs`).

| Change | What it gains |
|---|---|
| Count memory, not grants. A further holder takes 24 bytes, and a token with its first about 120. | With 30 million files a shard has 150,000 tokens at most, so the same memory holds 4.6 million grants. Recalls begin at about 4,000 full mounts, not 920. |
| Recall first the files that few mounts share, from mounts that hold more than the mean. Then any file, and directories last. | In the unit test, one mount's scan costs no other a token, and the scanner none of its paths. |
| A full table still grants directories, up to a quarter more, and anything to a mount with under half the mean, up to a half more. | Whoever outruns the sweep is refused files, and nobody else notices. |
| Recall only the excess. | A table of 16 recalled all 16, and now 2 to 4. |

**Not chosen.**

- Recall the oldest grants. The leader does not see use, and the oldest grants are those of the busiest files.
- Ask a mount to return its least recently used tokens. That is the best choice of victims, but needs a message and an index by shard and age in each mount.
- Sweep faster as the table fills. A recall costs the leader about 160 µs, and a refusal nothing.
