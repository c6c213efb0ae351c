# FLEET-5: a workstation that was off during `park` cannot mount (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Its seeds, and the five council seats that it last knew, had all been parked. It did not mount until one was started.

**Cause,** by reading. A workstation notes only the council's seats (`rpc/src/seeds.rs`), and the leader calls unmounted workstations only after a recovery.

**Fix to try.** Have the leader always call them, or note more nodes than the seats.

**Test,** which is expected to fail: `absent_workstations::one_mounts_though_all_the_nodes_that_it_knew_have_been_parked`, in the simulator.
