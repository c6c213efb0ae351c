# `status` gave a workstation's old address, and took empty disks for sound

**Found by** outside testers of the operator's tools (models), as [leads](../../audits/leads-of-the-operators-testers.md).

**The address.** Only a new session told the council where a workstation listens, and a reload keeps the session. From level 8, a mount compares the map with its own address at each renewal, and corrects it, as it does its release.

**The disks.** With no council, `status` said "answers" of a seat that had been started on an empty disk. Such a node knows of no seats, which the survey already shows, so no message had to change.

**Tests.** `disks`: `status_shows_the_address_that_a_reload_has_given_a_workstation` and `status_names_the_seats_that_were_started_on_empty_disks`. Both failed before.
