# upgrade-9: `baton upgrade finish` shuts out a mounted workstation that is cut off

**Found by** an outside tester of the operator's tools (a model).

**How it showed.** `status` said "Every node runs the new release", which was untrue, and `finish` went ahead. Only afterwards did it name the workstation, as "not mounted". When the link was back, that mount did not serve again. It showed in 2 runs of 2.

**To repeat it.** Start five storage nodes and a workstation on 0.2.0, and reload the five into 0.3.0. Cut the workstation off for 14 s, run `finish`, and heal the link. With no cut, `finish` refuses.

**Cause.** `baton/src/upgrade.rs` and `raise_level` (`council/src/state/nodes.rs`) take an expired session for an unmount.

**Fix.** `status` names each workstation that is away and last ran the old release, and lists it under `.upgrade.behind`. `finish` refuses, unless it is given `--without-absent`.

**Options.** The council could record whether a session left or expired, and ask only about the second kind. But its state cannot change until the upgrade is finished, which is too late.

**Cost.** A workstation that was switched off cleanly needs the flag too.

**Tests.** In `baton`, `upgrade::tests::an_upgrade_waits_for_a_mounted_workstation_that_is_cut_off` runs the command on a simulated cluster, and checks that the mount serves again.
Its first form sent the council's request itself, which must still go ahead when the operator has said so. `an_absent_workstation_is_named_and_not_shut_out_unasked` checks the messages.
