# Leaders that outlast overload

**Problem.** 0.4.0 was quick until a leader fell behind, and then lateness made more work. [At 400 nodes](../../measurements/0.4.0-at-400-nodes.md) `render` did 358 tasks a second with one thread on each mount, and 185 with four.
Every request began as it was read, in the one queue of tasks that also runs Raft. So a backlog cost heartbeats, and each new term voided the tokens. Mounts doubted, probed and hedged at 100 ms, and asked again at 900.

[The manual](../../../docs/overload.md) describes what was built.

## Options

| Option | Verdict |
|---|---|
| Ration only the start of a request, as the design review proposed | Built, and lost. A change's first step costs little. The rest comes later and all at once: at a commit, a recall's end or a new leader's notice. |
| **Ration every step of handlers and of the leader's tasks** | Chosen. An idle role runs them as before, in the same order. |
| A thread for Raft | Not built. The roles' state is shared without locks, so that is a rewrite, and it would keep a leader that serves nobody. |
| A limit on requests in hand | Not built. A request that waits for a recall would hold a place that the recalled mount's flush may need. |
| An early reply to each queued request, as Lustre sends | Not built. It adds a packet to each request just when there is no time. One probe covers all of a mount's for up to 2 s. |
| Drop a request when its retry arrives | Not built. A mount now asks again only after the leader has dropped the first copy for its age. |
| A window at the mount that stays small while the leader is late | Built both ways, and lost: see below. |

The commit "Experiment: switch each part of the design for overload off, or window changes too" has the switches.

## In the simulator

200 mounts with 16 threads each change and stat 4,000 files of one shard at random, and so recall each other's tokens. A packet costs the leader 40 µs and a step 200 µs, which makes a capacity of about 800 calls a second.
Each cell has the calls that succeed in a second, from one seed. All but the last two rows have no window at the mounts.

| Offered, in capacities | 1 | 2 | 4 | 16 | New terms | `EIO` |
|---|---|---|---|---|---|---|
| nothing rationed, and mounts ignore lateness (close to 0.4.0) | 254 | 114 | 0 | 195 | 4 | 6,413 |
| only the mounts' side | 2 | 496 | 358 | 0 | 4 | 3,951 |
| only the leader's side | 781 | 0 | 0 | 0 | 0 | 6,400 |
| both, but only starts are rationed | 324 | 248 | 220 | 201 | 0 | 0 |
| **both** | 787 | 767 | 770 | 748 | 0 | 0 |
| both, with no longer hold at a late leader | 787 | 767 | 770 | 748 | 0 | 0 |
| both, and a small window for lookups while the leader is late | 786 | 632 | 787 | 777 | 0 | 0 |
| both, and that window for changes too | 791 | 780 | 766 | 758 | 0 | 0 |

- Neither side does without the other. Mounts that cannot tell lateness take detours, which go first and keep all others out. So below level 10 detours take turns too. That level was not measured under this load.
- The fourth row overstates the loss: there a step that is over budget is run at once, and still counts against new requests.
- The longer hold gained nothing here, since few requests are held. It is kept for crowds that wait for a new leader's notice, where it was not measured by itself.
- A window for lookups alone lets changes, which cost more, overtake them. One for changes too gains nothing over the lines, and a held change would block its mount's others.

As shipped, with 48 threads and five seeds, the four loads give 785 to 801, 849 to 867, 823 to 840 and 827 to 845. Ten seconds after a pause of 2 s the rate is above that before it, since the new term has voided the tokens that changes had to recall.

### Wrong guesses

**That probes could replace [the slow start](slow-start-at-a-new-leader.md).** In `herds.rs` a probe costs the leader as much as a request. The longest call after a pause of its leader, over five seeds:

| | Seconds |
|---|---|
| before | 1.1 to 1.2 |
| the window rises with every reply (one seed) | 2.5 |
| only with prompt replies, but mounts probe at 50 ms | 1.3 to 2.0 |
| **and no early probe for 4 s** | 0.9 to 1.6 |

**That at most 32 requests should begin at once.** That split a burst of 64 that there was time for, and cost a fifth more syncs. Each now finds out at its first step whether time is left.

**That any answered probe should end a detour.** A path that passed probes and no replies to changes then gave `EIO`. Only a probe that was sent after the detour began ends it.

## With real processes

`baton bench crowd create --rename`, flat out, on five daemons whose shard threads have 25% of a core. These are release builds, and all shared five cores of a busy machine, so one setting's runs differ by up to a third.
The newer build also has the release's other fixes. It is from before probes were spaced more widely at a very late leader.

| Mounts | 0.4.0: tasks a second; new terms | After: tasks a second; new terms | Requests for a task, after |
|---|---|---|---|
| 100 | 403; 0 | 484, 388, 422, 366; one in the first run, after a stall | 5.0 |
| 400 | 372; 0 | 300, 371; 0 | 6.5 to 6.9 |
| 800 | | 380; 0 | 7.0 |
| 1,600 | 100; 19 | 267, 229, 229; 0 | 7.0 |

With 1,000 mounts that offer 300 tasks a second and 35% of a core, from 12 s after a pause of 2 s, 0.4.0 did 122 under 29 new terms. The newer build did 295, under the two terms that the pause and the way back cost.

## What it costs, and what is left

- A late leader's silent death is noticed in about 1 s, and a cut link to it up to 3.2 s later than its lateness.
- A request that waits for 50 to 100 ms now brings a probe. One that waits longer no longer brings four doubts.
- A leader that is cut off from its followers, but not from a mount, is found by their election timeout, and no sooner by that mount's doubt.
- **At 1,600 real clients the rate is about 60% of the best, against a target of 90.** A task costs the leader 850 to 1,000 µs there, and about 600 up to 800 clients.
  Two things that grow are known: a mount that waits sends `seen_below` in requests of its own, two for a task, and each mount probes about every 2 s. Their shares were not measured. One run there had three revocations, whose cause was not found.
- Mounts' readers of snapshots and operators' commands do not probe, so they ask again or go round after their usual timeouts.
- One step that takes long still stops everything. A shard role that is stuck in one for 10 s is still reported as a disk that cannot be used.
