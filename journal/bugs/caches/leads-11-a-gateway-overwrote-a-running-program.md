# leads-11: a gateway overwrote a program that ran on the farm

**Fixed.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** `cp` through a gateway succeeded, and the program died of `SIGILL`.

**Cause.** The gateway never asked whether another node had the other use of a file.

**Fix.** Its opens, and truncations by name, call the same `check_other_nodes` as other mounts'. The NFS server turns `ETXTBSY` into `EIO`.

**Test.** `export`: `sharing::a_program_that_runs_on_the_farm_cannot_be_overwritten`.

**Not done.** A gateway does not object to others' use, so a farm node can run a file that is open for writing there. The NFS server keeps files open for seconds after their last use, so an objection would fail programs that had been installed and closed.
