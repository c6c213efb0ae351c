# Proof of death

**Problem.** The council knew only silence. After a daemon's crash, changes to what it had cached waited 1.8 s for its window, though its supervisor had seen it die.
A machine that an operator had switched off kept its files for 10 s, and its rebuild began after 60.

## The supervisor's report

Once the daemon's threads have all gone, the gate is shut, the holders of appends are on record and a purge has *finished*, the supervisor starts a process that sends `ReportCrash`.
The council expires the session and counts every notice as acknowledged. `models/src/tokens.rs` shows that both conditions are needed.

| Option | |
|---|---|
| Send `Leave`, which exists | It says that the mount has closed its files, and removes a transient one. Read-only descriptors outlive a crash. |
| End the window and keep the lease | It would suit a successor that kept the session. None does, and an expiry also frees the files, and makes a stray renewal harmless. |
| Send it from the supervisor itself | That process must outlive everything, and has no TLS or runtime. |
| Report while a purge is stuck at a locked page | The purger cannot tell a stuck thread from a slow one, and a timer is no proof. So a crash in the middle of a page's read costs a window, as before. |
| Report without `--survive-crashes` too | The mount is then being ended, and the service always gives that option. Not built. |

The report relies on a rule of [lifetimes](../../../docs/coherence.md#lifetimes-of-attributes): only replies to the daemon's own threads give attributes one. No caller that wakes late can then bring one back.

## An operator's word

`baton evict --dead` expires the session at once, and counts the node as absent for a minute. It is not taken as proof: the window still runs out, and the expiry [waits for the shards](../correctness/an-expiry-waits-for-the-shards.md), so a wrong word costs errors and copying but no promise. In 0.4.0 it did not wait for them, and this was false.
The council refuses it until the node has been silent for a second, which falls within the window anyway. The next report from the node ends the rebuild's claim on it.

Expiring on a refused connection was not built. A reload closes the port too.

## Gain

With real mounts under `shot` (debug builds, eight nodes, one run each), a crash held the rewrite of a cached scene up for 1.84 s before and 0.06 after, and the victim's locked file for 2.26 and 0.19.

In the simulator, a change and a lock go ahead within 0.3 s of a report, and within 2.5 s of a death that is declared, whose trios get new members within 3 s.
