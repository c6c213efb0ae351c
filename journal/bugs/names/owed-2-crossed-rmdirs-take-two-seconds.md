# owed-2: two crossed `rmdir`s take 2 s

**Found by** an outside tester of [names-2's fix](names-2-getcwd-in-a-removed-directory.md) (a model), which caused it.

**How it shows.** Make `top/a` and `top/b`. Enter `a` on one node and `b` on another. At the same moment, have each node remove the directory that the other has entered.
Both calls took 2 s in 8 rounds of 8, against 10 ms in 0.3.0. Opens in `top` wait meanwhile.

**Cause,** by reading. Each `rmdir` has the parent's lock while it waits for the other mount. That mount needs its own copy of the lock, both to expire the name and to finish its lookup. Each gives up after 2 s.

**Fix.** Neither step needs the lock. Opening the directory by its id ends its name's lifetime, and a lookup drops a false name before it locks the parent.
So the mount answers once the descriptor's link in `/proc` reads as deleted, and lets the lookup finish by itself (`look_up_removed` in `moves/places.rs`).

Removals could have taken turns, as moves do. That would spend the call's one `ESTALE`, and was not built.

**Cost.** One `open_by_handle_at` on each mount that has the directory.

**Test.** `coherence`: `places::two_mounts_that_remove_each_others_working_directories_do_not_wait_for_each_other`. All ten of its rounds were slow before.
