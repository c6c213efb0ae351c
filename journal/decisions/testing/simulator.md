# The simulator, and what it found

The question was whether the shipped code keeps its promises under faults that a real cluster meets once a year.
[docs/testing.md](../../../docs/testing.md) says
how the simulator works; this says why, and how it went.

## Choices

- **Faults are aimed.** An operation takes about 2 ms and a lease 10 s, so a fault at a random moment meets nothing in
  flight, and a load that never pauses costs too much. Programs mostly idle. Before each fault they rush, and it strikes
  the sender or receiver of a packet of some chosen kind. That also picks leaders without knowing who they are.
- **Each seed uses few kinds of fault**, so that rare combinations are not drowned. One outage needed a
  drain, a power cut of all nodes and two wiped disks, within seconds.
- **Files are checked for linearizability**, which is more than is promised, because tokens should give it and it needs
  no special cases. That is what found the stale read.
- **The search is best-first.** A call that failed may take effect at any later time, and a depth-first search tries
  every subset of such calls at each wrong turn. We did not build that to compare. Ours has a budget, and running out
  of it fails the seed. One did, on the orders of many failed appends, which are now placed beforehand. `baton check` has a search of its own on purpose, so that the two share no mistake.
- **A disk job runs in an instant, after its latency.** The other way round, an answer sent before its sync had
  finished would never be caught.

## Runs

The first three ran on the shared build machine, at low priority under a load average of 70 to 130, which gave 40 seeds
a second at best and 7 at worst. The others ran on 12 to 24 virtual machines of 8 cores, at 750 to 1,500 seeds a second.

| Run | Seeds | Failed | Of those, the simulator's own fault | Since the run before |
|---|---|---|---|---|
| 1 | 2,045 | 16 | 15 | |
| 2 | 3,076 | 3 | 0 | Operators as faults; every seed ends with `fsck` |
| 3 | over 700 | 1 | 0 | Late messages of one kind; programs that only watch |
| 4 | 100,000 | 16 | 6 | |
| 5 | 234,826 | 24 | 0 | Attributes; calm reads |
| 6 | 253,275 | 16 | 1, and in part 13 more | Three syncs to a commit |
| 7 | 140,555 | 9 | 8 | Changes that arrive after their session has ended |
| 8 | 121,028 | 1 | 0 | The modelled kernel bars a locked directory |
| 9 | 254,988 | 2 | 0 | |
| 10 | 123,016 | 2 | 0 | |
| 11 | 150,398 | 59 | 0 | The four seeds of runs 9 and 10 fixed; 82,264 of these were upheavals |
| 12 | 317,558 | 0 | | Two mistakes in those fixes mended; 139,091 were upheavals |
| 13 | 198,672 | 0 | | Shorter waits after a death, tokens for a directory's permissions, restarts that keep a session |

Run 13 was at the commit "Recall a directory's access token when it loses its set-group-id bit", on seeds that had never been run:
124,388 ordinary ones, 19,596 upheavals, 24,315 turmoils and 30,373 upgrades.

| Removed safeguard | Caught by |
|---|---|
| The fence | seed 38, after it was first missed: see below |
| The recall | seed 3 |
| A leader's promise to withhold things from its own mount | seed 402 |
| The table of duplicates | seed 15 |
| The third sync | seed 132 |
| The kernel's invalidation | more than twenty of the coherence tests on real mounts |

These are from the commit "Say what an operator sees and does when replicas have come to differ".
At "Fetch again for a read that joined a fetch which then failed", in a debug build, seeds caught all ten of their switches, each within 800. Without the kernel's invalidation, a little earlier, 37 of 73 coherence tests failed.
One or two absences in a hundred catch a missing hand-over. [C1](../../bugs/storage/c1-repair-deletes-good-copies.md) says why attritions no longer do.

## Upheavals

The four seeds that runs 9 and 10 left had the same shape: members changed, some node missed it, and two disks were lost or
rolled back. Chaos draws five of 29 kinds of fault, so that came up once in 100,000 seeds. A mix with nothing else in it, and with
rollbacks too short for any stamp, failed 29 of its first 978 seeds on the same code. It has seeds of its own, from 1,000,000,000,
so that the others keep their meaning.

It paid for itself a second time at once. Our fix passed every script and 1,146 upheavals, and had two bugs, which run 11 found:

- A restarted replica judged its peers' answers by the members in its checkpoint, not those at the end of its log, and could stay
  mute for good. That was about one upheaval in 1,500, and none of the 68,134 ordinary seeds.
- We had also made the state file's size prove itself, so that a truncation always shows. But a power cut can leave a growing
  file at any size, and a good disk was then taken out of service. The file now records a size that it is known to have reached.

## Bugs in the system

| Effect | Cause | First seed |
|---|---|---|
| **Stale data after another node's close** | A mount laid its buffer over newer extents when its write token had ended without its knowing: the answer to its last commit was lost. Views now say which tokens have ended. | 11052 |
| **Acknowledged changes lost, and replicas that differ** | [An old disk outvoted the last good one.](../correctness/a-disk-that-is-a-moment-old.md) | 6337200, 5308836 |
| **A shard without a quorum, for good** | [A leader with an old map brought back a voter](../correctness/members-and-old-maps.md) that then erased itself. | 6184527 |
| **No council, for good** | A seat that had missed a change of seats needed the newcomer's word, and the newcomer had no reason to speak. | 5343479 |
| **A shard without a quorum, for good** | A voter that a swap had removed erased its log. That the swap had ended was committed, but on no disk. After a power cut the group needed that vote again. Removed voters now stay for one more entry. | 88 |
| **No council, for good** | A learner never stands for election, so it named its dead leader for ever, and told restarting seats that the council still sat. | 806 |
| **No council, for good** | A seat that had missed a change of seats asked only the old ones to vouch for its disk. | 103302 |
| **A council that nobody could find** | Its leader was on no disk's list of peers. | 192316 |
| **A lock held by nobody** | A waiter whose request had been abandoned stayed in the queue, and was granted the lock after its file was closed. The sender can now work out its ticket, and cancels it before any unlock. | 146216 |
| **Stale attributes on a killed mount** | The map names only a node's latest expiry. If the node started twice within a window, a new council leader did not wait for the first mount's kernel. | 3217336 |
| A change seen early (I4) | A link count on another inode showed an unlink or a link while its sender's kernel still gave the name's old meaning. It took two rounds: first the inode itself, then its parent. | 113335 |
| A new shard that never served | A deposed council leader had not heard of it, and its "no" was taken as final. | 2179 |
| Waits of up to 5.2 s after one death, against a limit of 4 | A transaction waited out the same dead node twice, most often when that had led the council too. | 134207 |
| A rebuild that never ended | The new learner died as well, and the planner would not keep the member that it was to replace. | a script |
| `EIO` from a leader that mounts cannot reach | The design's rule that it hands over had not been built. | a script |

Most of the permanent outages needed a change of members, a power cut of many nodes and two lost disks. All of that is
within the promises.

## Where we were wrong

- The first 100 seeds all passed, which said more about the simulator than about the system. Ending with `fsck`, and
  adding programs that only watch, each found a bug within 1,000 seeds or so.
- **The first sabotage run missed the fence.** The checker let a failed write land at any time, and no fault held a write
  up for longer than a lease. A dead mount's write must now land before its successor is answered, and one fault holds
  changes up on purpose. A clean soak had been saying little about promise 4.
- The checker of names was too strict three times, always about the mount's own kernel. Linux goes on resolving a name
  while its own unlink or mkdir is in progress, and does nothing at all for a rename between two links to one inode.
- The modelled kernel waited out a name's lifetime where the real adapter bars the directory after 50 ms. That added 2 s to
  some calls, and was the rest of the long waits. The model now assumes the bar, which only real mounts test.
- The modelled kernel kept its cached attributes after a walk had fetched newer ones, which Linux does not. That looked like a stale
  read, in two seeds.
- We gave two deaths ten seconds apart the limit for two at once. If the second is the council's leader, the first one's
  lease starts afresh, and its files waited 20.4 s. The leader now tells the other seats which sessions are silent, and its
  successor counts on from there, after listening for 3 s itself. In a script with the second death at 9.5 s, the expiry settles
  after 13.1 to 13.4 s (ten seeds).
- Reading the code in order to model it found three holes that no seed had: see
  [what-the-models-found.md](../../audits/what-the-models-found.md). The black-box checker found others in `crates/fuse`, which the
  simulator does not run.
- A list of failed seeds is a weak guard, since any change to the code gives each a different run. The scripts are the
  real regression tests.

**Earlier soaks.** One found a bug in 228,512 seeds. Later ones of all kinds passed over 160,000, and after what was then the last fix, 101,000 fresh mishap, attrition and absence seeds passed.
