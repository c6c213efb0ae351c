# lessee-3: a brief pause of the next daemon ended a kept mount

**Fixed.** Found by an outside tester (a model).

**How it showed.** With `--survive-crashes`, the daemon after a crash was stopped for 0.05 s while it waited for the old supervisor's offer. It mounted afresh over the kept mount, and open files and working directories gave `ENOTCONN`.
That happened in 2 of 2 tries, and in 6 of 10 crashes under load beside random pauses.

**Cause,** from reading the code. The socket has a timeout, so Linux does not restart `recvmsg` after a stop and a continue, though there is no handler. `hear_offer` took the `EINTR` for a supervisor with nothing to pass on.

**Fix.** That call is repeated, and so are those that pass the kept descriptors, which an NFS gateway's keeper uses too. The standard library already repeats the others.

**Not changed.** By reading, a supervisor that is silent for 5 s also counts as having nothing. An error there would leave the node with no mount for as long as a supervisor hangs.

**Test.** `a_signal_does_not_end_the_wait_for_an_offer`, in `fuse/src/supervisor/succession.rs`.
