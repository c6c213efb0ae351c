# trail-1 to trail-4: losses around a stop and start

Found by an outside tester (a model) of stops and restarts. Another, of users' jobs, found trail-1 too (jobs-1).

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| trail-1 | A clean stop dropped up to 4 s of stores into mappings, and `fsync` succeeded after the next start. | Faults filled pages again after the last yield. The final purge ran with nobody to serve its write-backs, and then made the files seem clean. | A node that is stopping fills no page that can be stored into. If a mount ends in any other way, its files with such pages count as lost before that purge. |
| trail-4 | After a clean stop, `fsync` gave `EIO` for every file that had a writable mapping. | A page's twin outlasts the purge that writes it back, and counted as unsaved. | Nothing is owed for pages once a stop has wound down. |
| trail-2 | The first `syncfs` on a new mount succeeded, though a write had died with the last. | The mount served before the barrier that tells of the loss was up. | Opens wait for it. `syncfs` needs a descriptor. |
| trail-3 | A transient machine forgot its losses when it joined again. | The list was named after the certificate. | It has [both of a node's names](../fencing-and-locks/connectors-3-a-rejoined-machine-forgot-lost-locks.md), each hashed with the cluster's, and either finds it. |

To hold a fault until the end, rather than fail it, would keep its page locked, and purges would wait for that.

**Cost.** A program that touches such a mapping during a stop gets its `SIGBUS` at the start of the stop, and not at the end.

**Tests.** `stops` and `syncfs` in the suite `losses`, and `transient_mounts_come_and_go_on_one_invitation_until_it_is_revoked` in `enrol`.
