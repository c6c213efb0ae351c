# leads-11: a gateway overwrote a program that ran on the farm

**Fixed.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** `cp` through a gateway succeeded, and the program died of `SIGILL`.

**Cause.** The gateway never asked whether another node had the other use of a file.

**Fix.** Its opens, and truncations by name, call the same `check_other_nodes` as other mounts'. The NFS server turns `ETXTBSY` into `EIO`.

**Test.** `export`: `sharing::a_program_that_runs_on_the_farm_cannot_be_overwritten`.

**Not done.** A gateway does not object to others' use, so a farm node can run a file that is open for writing there. The NFS server keeps files open for seconds after their last use, so an objection would fail programs that had been installed and closed.

## porch-5: the move of the check lost a condition

Found by a tester (a model), before any release had it.

**How it showed.** On usual mounts, a program whose start had raced a `chmod -x` could be opened for writing on another node after `chmod +x`.

**Cause.** The fix above moved `check_other_nodes` as it had been before 68949ebd, which has every runner tell the leader whatever the mode. No test on real mounts covered that.

**Fix.** The condition is back.

**Test.** `export`: `sharing::a_program_that_lost_its_x_bits_as_it_started_cannot_be_overwritten`.
