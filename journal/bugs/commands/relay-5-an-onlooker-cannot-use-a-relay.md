# relay-5: a workstation's commands cannot reach the council round a cut (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** With its link to the council's leader cut, `status` said "NOT KNOWN" and advised `recover`, while the mount worked. `snapshot list` and a user's `restore` failed too.

**Cause,** by reading. `Relay` is not among `ONLOOKERS_METHODS` (`wire/src/limits.rs`), so the other seats drop it.

**Fix to try.** Allow it if the method inside is on that list, and check that before the sender becomes an operator.

**Test,** which is expected to fail: `cut_links::a_workstations_command_reaches_the_council_round_a_cut`, in the simulator.
