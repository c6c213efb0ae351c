# Steps that wait for room

**Problem.** Under a snapshot, deleting is copying: each record that goes becomes an old version. So an entry of a few bytes wrote up to 61 MB on all five replicas, and a long cut had no bound but its file.
That [stopped](../../bugs/space-and-shortages/load-4-a-truncation-under-a-snapshot-filled-every-disk.md) nearly full clusters for good.

## The rule

1. **An entry writes one step beyond what it carries:** 1 MiB, or a sixteenth of the smallest member's reserve. From level 10 apply counts those bytes, at 512 for each extent that the entry may remove.
   Below that the leader asks for fewer extents, as if each were of 16 KiB. No format changed.
2. **The leader weighs a change as it rehearses it** (`shard/src/leader/growth.rs`). It compares the file's totals with the shard's part of the free space, which costs no read. Only if that fails does it look at the extents.
3. **What nobody waits for stays undone** while it does not fit. A cut or a recount may use half of the reserve, and then waits too.
4. **The store counts bytes** as well as keys before it applies another entry.

| Option | Why not, or why |
|---|---|
| Leave a snapshot's extents under their keys, and give the file a new generation | Truncation would need no room. But every read would consult [a list of generations](truncating-in-steps.md). Not built. |
| Only bound the steps, and let the cut wait | The tree would survive, but the file would be unreadable until an operator acted. It is the fallback. |
| Only refuse at admission | Buffered writes cannot be refused, and a leader knows no other disk's free space. |
| Always ask for fewer extents | It works at any level, but makes 32 times the entries for small pieces. |
| Let changes wait for room, within their usual 15 s | Tried. Of 150 small truncations at once, 55 gave `EIO`. A wait now counts as progress. |

## A cluster that has stopped

Its logs hold a committed entry that no disk can save, and which must be applied by the rules of its own level. Three things bring it back.

- **A store that starts on a disk with nothing free first gives its state file's free pages back.** The failed checkpoint had left all that it took there, about 28 MiB.
- **An overdrawn store puts its checkpoint off,** and goes on from memory and its log. Deleting the snapshot then cancels the unsaved versions, and deleting files makes room.
- **The operator deletes the store's overdraft.** After a cut of small pieces the disks are full of live records, and there are no free pages to give. Without this step that form came back in one run of two.

**Wrong guess.** We built the second alone at first. It brought back one form of three, because the council's files on the same disk needed room too, and so did the shards' log.
The shards do not open their files until they have a map, which may need the council, so giving the pages back comes before that.

## A needless refusal

The first version weighed only as many extents as one entry may remove, and beyond that took the whole file to go. A new tester (a model) then got `ENOSPC` for overwriting 64 KiB of a file of 120,000 pieces, on disks that were three quarters free.
The leader now reads up to 8 MiB of extents, or 32,768 small ones, before it assumes that. `a_change_that_fits_is_made_though_the_whole_file_would_not` shows it.
