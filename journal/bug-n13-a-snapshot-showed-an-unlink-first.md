# N13: a snapshot showed an unlink before the remover's own kernel did

**It is open.**

**How it showed.** One of 14,570 fresh simulator seeds failed: `baton-sim replay 7312630`, on "List the waits that lifetimes and lasting absences bring". No real mount has shown it.

| Virtual time, s | What happened |
|---|---|
| 1.579 | Node 3 sends an unlink, and dies. The call fails, so it may or may not have happened. |
| 1.725 to 1.731 | A snapshot is taken, and lacks the name. |
| until 2.126 | Node 3's kernel still finds the name, by its lifetime. |

No order of those calls explains both answers.

**Cause,** inferred from that trace. A sender's own cache is put right by the answer, which never came. Readers of the live tree wait until that node's window is over, and a snapshot does not.

**A cure,** not built: a snapshot counts as taken only once every change in it has been acknowledged by its sender, or that sender's window has ended.
The seed joins `failed-seeds.txt` with the fix, since all there must pass.
