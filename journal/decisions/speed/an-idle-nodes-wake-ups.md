# An idle node's wake-ups

**Problem.** An idle node woke 160 times a second, which is about 20 ms of the CPU of each paced `shot` task.

A trace of eight idle nodes showed what for. Each second, on each node:

| Wake-ups | Cause |
|---|---|
| about 50 | a timer after which nothing was sent. A replica ticks only ten times a second, but Tokio's wheel wakes its thread once more whenever a timer moves down a level |
| about 20 | the shard's and the store's polls of their agent's map, each answered after 300 ms |
| about 25 | the council's round of heartbeats for each renewal of a lease |
| the rest | the shards' heartbeats, the renewals and reports themselves, and the pulses that show that a disk works |

**Choice.** Two changes, which were measured only together.

- Sleeps of 64 ms or more share one `timerfd` for each role (`os/src/timers.rs`). Shorter ones stay in the wheel, where cancelling costs no system call.
- A poll of the map is answered with the agent's next briefing, twice a second, and a new map still at once. The simulator counts 100 fewer requests a minute for each node.

Five seconds of each thread's `schedstat`, 13 s after the start, on four cores of a saturated machine. The first two builds took turns.
The second also let sleeps of a second or more end 100 ms late, to share a wake-up. A mount has no such time to spare as its window ends, so that went in "Let no sleep end late to share a wake-up".
The last column is a later debug build, with other changes to the mount, in two periods of one run.

| Runs a second, on each node | Before | With late sleeps | As shipped |
|---|---|---|---|
| council | 81; 79 | 61; 57 | 68; 67 |
| shard | 51; 53 | 36; 34 | 39; 39 |
| mount | 14; 16 | 10; 8 | 18; 19 |
| store | 12; 12 | 9; 7 | 9; 9 |
| all four | 158; 160 | 115; 105 | **133; 133** |
| their CPU, ms a second | 11.4; 9.4 | 7.9; 10.8 | |

So there are about a sixth fewer. **No gain in CPU shows above the noise.** The wake-ups that went were the cheapest.

**What is left** mostly sets how soon a death is noticed, or how long a mount may trust its caches, so we did not slow it. In a large cluster only five nodes have the council's heartbeats.
