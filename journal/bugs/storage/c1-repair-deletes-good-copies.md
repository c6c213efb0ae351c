# C1: repair deleted the only good copies of a file

**How it showed.** One node restarted on a disk that was a moment old, and so lacked a chunk. The chunk's two other holders were then
paused for 10 s. They came back, deleted their copies, and the file gave `EIO` for good. One bad bit, or a disk that gave `EIO` for
a while, did the same in place of the old disk.

**Cause.** New members were filled from the one holder in reach, and reported that they were complete. A store that had left a trio
dropped its chunks as soon as the map called three others complete. It never asked them.

**Fix.** `store/src/hand_over.rs`. A former holder offers its chunks to the three members, which read theirs from the device and fetch
from it any that they lack. It drops a copy only when all three have just verified theirs, or one knows that the chunk was deleted.
Both sides hold to one epoch, so that two stores cannot each drop a chunk on the other's word.

Three smaller holes of the same kind were closed with it:

- A repair took another holder's "not here" for a deletion when the store that had listed the chunk fell silent. That store is now always asked.
- Of two copies on one disk, a start kept the second whenever the first could not be read. It now drops one only if the other verifies.
- `EMFILE` or `ENOMEM` on a read marked the chunk as damaged. It now says nothing about the copy.

**Tests.** `store/tests/data_path/hand_over.rs`, and `a_shortage_of_descriptors_is_not_taken_for_damage`.

The simulator now looks at the other disks whenever a store drops a copy (`sim/src/custody.rs`). With the members' proof switched off
(`hand-over`), 3 of the first 42 attrition seeds failed that check. Then 20,000 passed. Since [C2](c2-status-vouches-for-missing-copies.md) no member becomes complete without a chunk that a file names,
so the proof matters only if a copy is spoiled afterwards, and attritions spoil it before, or within the 40 s for which the check excuses a disk. *Absences* were added for that.

**Cost.** Three more reads of each chunk that moves, and a new message. A node that missed deletions may hand garbage back, if the
members have forgotten them, and the sweep then removes it.
