# N13: a snapshot showed an unlink before the remover's own kernel did

**How it showed.** One of 14,570 fresh simulator seeds failed: `baton-sim replay 7312630`, on "List the waits that lifetimes and lasting absences bring". No real mount has shown it.

| Virtual time, s | What happened |
|---|---|
| 1.579 | Node 3 sends an unlink, and dies. The call fails, so it may or may not have happened. |
| 1.725 to 1.731 | A snapshot is taken, and lacks the name. |
| until 2.126 | Node 3's kernel still finds the name, by its lifetime. |

No order of those calls explains both answers.

**Cause.** A sender's own cache is put right by the answer, which never came. Readers of the live tree wait until that node's window is over, and a snapshot does not.

**Fix.** Before a leader confirms a snapshot, or first shows anything of it, it recalls the tokens that senders kept through changes which they have not yet reported as seen (`know_snapshot`).
A new leader does not know those, so it waits until the notice of its term has settled. Reads, diffs and restores all pass there.

| Other option | Why not |
|---|---|
| Wait only in `snapshot create` | The schedule asks no shard, and its snapshots can be read at once. |
| Wait for the senders' reports, and recall nothing | A report takes up to 300 ms, and a dead sender's never comes. |
| Recall whenever a snapshot is logged | Most snapshots are never read, and would then cost the live tree something. |

**Cost.** A node that dies within 300 ms of a change delays `snapshot create`, or the first read of a new snapshot, until its window ends. So does a shard's failover. The live tree waits for nothing.

**Tests.** `snapshots::a_snapshot_shows_an_unlink_only_once_its_dead_removers_kernel_does` failed before. The seed is in `failed-seeds.txt`.
An older test gave `create` 100 ms after a writer had died in the instant of its last change, which a leader cannot tell from this bug. It keeps that limit for a writer that dies 400 ms later with unsaved data, and gives the first case 3 s.
