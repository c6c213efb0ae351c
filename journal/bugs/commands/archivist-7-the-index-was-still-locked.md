# archivist-7: a pass just after a kill found the index locked

**Found by** an outside tester of the mirror (a model).

**How it showed.** With the copy on BatonFS, "Database already open" after 4 of 54 kills.

**Cause.** A dying receiver gives up its two locks one by one, and the next waited only for the first.

**Fix.** It waits for both.

**Test.** `a_receiver_waits_for_the_index_of_one_that_is_dying`.
