# upgrade-9: `baton upgrade finish` shuts out a mounted workstation that is cut off (open)

**Found by** an outside tester of the operator's tools (a model).

**How it showed.** `status` said "Every node runs the new release", which was untrue, and `finish` went ahead. Only afterwards did it name the workstation, as "not mounted". When the link was back, that mount did not serve again. It showed in 2 runs of 2.

**To repeat it.** Start five storage nodes and a workstation on 0.2.0, and reload the five into 0.3.0. Cut the workstation off for 14 s, run `finish`, and heal the link. With no cut, `finish` refuses.

**Cause.** `baton/src/upgrade.rs` and `raise_level` (`council/src/state/nodes.rs`) take an expired session for an unmount.

**Not fixed yet.** The fix to try: name such workstations in `status`, and have `finish` ask for a flag if one's session expired and did not leave.

**Test.** The simulator's `cluster`: `releases::an_upgrade_waits_for_a_mounted_workstation_that_is_cut_off`, which is expected to fail.
