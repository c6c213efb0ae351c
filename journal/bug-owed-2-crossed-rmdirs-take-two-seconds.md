# owed-2: two crossed `rmdir`s take 2 s (open)

**Found by** an outside tester of [names-2's fix](bug-names-2-getcwd-in-a-removed-directory.md) (a model), which caused it.

**How it shows.** Make `top/a` and `top/b`. Enter `a` on one node and `b` on another. At the same moment, have each node remove the directory that the other has entered.
Both calls took 2 s in 8 rounds of 8, against 10 ms in 0.3.0. Opens in `top` wait meanwhile.

**Cause,** by reading. Each `rmdir` has the parent's lock while it waits for the other mount. That mount needs its own copy of the lock, both to expire the name and to finish its lookup. Each gives up after 2 s.

**No fix has been built.** To stop waiting once the lookup has been answered would not do while the name has a lifetime. To undo names-2's fix would bring back a wrong answer.
Removals could take turns, as moves do (`ops/turns.rs`).

It has no test.
