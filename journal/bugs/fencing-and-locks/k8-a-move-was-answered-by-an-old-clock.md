# K8, reloads-3: a move was answered by the clock of the one before

**Found by** an audit, and traced by an outside tester of reloads (a model).

**How it showed.** A job of the lowest priority looked names up in an unrelated directory. Another node's rename returned at once, and `getcwd` gave the old path for up to 7 s.

**Cause.** Once a round of following has placed a directory, it waits for every reply about names to land, the starved job's too. Its mover rightly stops waiting for that after 2 s.
But the next move had to wait for that round to end, and its push read the same clock, found 2 s gone, and was answered.

**Fix.** News that the directory is elsewhere ends that wait, and stops its clock (`follow_anew`). The next round moves the directory first, and then waits for all replies again.

| Option | Outcome |
|---|---|
| A clock for each push | A push that takes long is sent again, so behind a kept lock none would ever end. Not built. |
| End the wait at any news | Each lookup of the old name is news, so a round might never end. Not built. |
| One turn for all moves, with a prepare that can fail | It would also end the old paths behind a kept lock, which this does not. Not tried. |

**Cost.** Beside such a job, each rename of a directory that its node knows takes 2 s. Before, all but the first returned at once, and wrongly.

**Test.** `coherence`: `places::a_working_directory_follows_moves_beside_a_starved_caller_in_another_directory`, whose second move showed the old path before.
A first form starved a real thread, and passed without the fix. The finder's case now shows no old path in 44 renames.
