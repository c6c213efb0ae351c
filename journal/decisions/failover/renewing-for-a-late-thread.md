# Renewing for a thread that is late

**Problem.** A mount's tasks run in turn on one thread, and a renewal takes several turns. On a [starved node](../../bugs/fencing-and-locks/ledger-4-a-starved-node-lost-its-locks.md), or in a [reload with many files](../../bugs/restarts/load-5-a-reload-with-many-open-files.md), that took longer than the session timeout.
But a mount whose thread is stuck must lose its session, or its locks would never pass on.

| Option | Verdict |
|---|---|
| Run the renewal's task first | Its socket's task and its timer would need that too, and it does not help within one long task. Not built. |
| Renew wholly on another thread | An answer brings notices, on which the mount's thread must act before it may cache. And a stuck mount would live for ever. Not built. |
| Let the node's agent vouch for it | A workstation has none. |
| **Another thread repeats the last renewal, and nobody reads the answer** | Chosen. It needs no new message. |

**How** (`os/src/net/keeper.rs`). With each renewal the mount leaves a copy, and sets a timer back. If that rings, after a second, the keeper writes the copy to the connection by which the council last answered.
To the council that is a renewal whose answer was lost, which was always safe. It reports how late the thread is, so a starved node is also set aside sooner.

**Late or stuck?** The kernel knows. The keeper sends only while the thread is runnable, or is being read from swap and getting on. It stops once the thread has used 5 s of CPU without renewing by itself.
So a thread that is blocked or stopped loses its session after 10 s, as before.

**Cost.** One thread, which sleeps while all is well, and two system calls for each renewal. A thread that spins keeps its session for 15 s in place of 10.

**What is left.** The keeper opens no connection. If the council's leader changes, the starved thread has to find the next one itself.
A quota stops all of a daemon's threads, so one that allows none of them to run for 10 s still ends the session.

**A wrong guess.** Longer attempts alone made things worse in the simulator. With no answers at all, the mount took 15 s to come round to the leader again. So while it asks other seats, it renews with the last leader too.
