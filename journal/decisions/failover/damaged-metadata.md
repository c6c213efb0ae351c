# Damaged metadata is set aside and rebuilt

**Problem.** Going through the list of what the cluster must heal showed two gaps. Nothing read the shards' and the council's files
unless a program did, so rot could wait for a power cut and then stop several nodes at once. And a node that found damage stopped
storing until somebody emptied its disk; on five nodes there is nowhere else to rebuild.

**The scrub.** Checking the state file from end to end does not work, since a free page may be blank or torn. Reading the tables
does not work either, since redb answers from its cache. So the tables are read once, and from then on every page that the process
has read or written is checked on the disk, at 2 MiB/s with a minute's rest (`consensus/src/store/scrub.rs`). The log is not
scrubbed: a checkpoint supersedes it within a minute, and it is checked at each start.

**The repair.** Copying one page from another replica is impossible, because replicas lay their pages out differently. Replacing one
shard's table is possible, but all of a node's shards share one log and one file, and a damaged log may have lost a vote. So the
node takes the path that an older disk already takes: a new identity, new replicas, and its chunks verified and kept
(`council/src/agent/salvage.rs`). That is heavy for one flipped bit, but adds no new way for a replica to come into being.

**When not to.** A bug that makes every replica report corruption would otherwise make all five give up their files. A node
therefore waits until the council has counted it out for five seconds and still has a quorum and a copy of everything. It keeps the
files in `damaged/`, and gives up after three times. Files in another version's format are not damage, and are left alone.

**Found on the way.** The agent noticed a deleted `shard/` directory but not an emptied one. The old replicas then started with
empty logs, and only a leader could tell them so.

**A test that passed by luck.** The scrub's task shifted the simulator's random numbers, and the test that broken connections cause
no election began to fail. It failed for 2 seeds of 40 with the task and 2 of 40 without: three followers can lose their connections
at nearly the same moment. A leader now calls a follower back as soon as their connection breaks. That leaves 4 seeds of 200, so
it is still possible. It costs an election, and never an answer.
