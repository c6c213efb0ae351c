# Torn: a read beside a store into a mapping had a word of neither version

**Found by** the checker, once, in `isolate-two` with seed 3334762047, on two cores of an overloaded machine.

**How it showed.** A healthy node was copying a new version of 70,000 bytes into a shared mapping. A `read` of that file on the same node took 0.1 s, and gave the new version, the old one,
and at least one 8-byte word that was neither. That was 10.2 s after two other nodes had been cut off, so about when their leases ended. The next reads, there and on another node, gave the new version whole.
The history does not keep the bytes. So the word may have had only old and new bytes, which breaks no promise, or bytes that nobody wrote.

**The first guesses** found nothing:

| Guess | Result |
|---|---|
| Linux's copy can be seen in the middle of a word, so the checker asks too much. | On ext4 and tmpfs, over a million reads met a copy half done, with preemption, write-back and dropped pages. None had a torn word. |
| BatonFS does it with no fault. | About 7,500 reads met a copy half done, with and without `msync` or a lock. None had a torn word. |
| A patch began inside a word, and was laid over another version. | No page of the last four versions began with the same byte as its predecessor. |
| A page's twin differed from the file. | That would have stayed in the file, and it did not. |

Not tried: patches leave extents that end inside words. A read that gets the extent map in two parts, and finds the version changed three times running, may join two versions there (`committed_runs`).

## The cause is almost surely the processor

The first guess was right, and its experiment wrong: the reader's buffer was always warm. The kernel copies with `rep movsb`, which goes byte by byte next to a page that faults, or that reclaim has aged. The one sighting was on an overloaded machine.

A program with only the checker's store and read, on ext4 under Linux 7.3, gave these counts. The last three rows are a reviewer's (a model), from runs of 4 s on an AMD EPYC.

| The reader's buffer | Reads that met a store | Torn words |
|---|---|---|
| aged with `MADV_COLD` | 42,000 | 3,393 |
| the same, in the review | 3,562 | 0 |
| dropped with `MADV_DONTNEED` | 49,913 | 8 |
| warm | 48,261 | 0 |

So how often it happens varies widely, but a local disk does it too. Every such word had only old and new bytes. The sighting's own bytes were not kept, so it cannot be proved to be one of those.

**The checker** now keeps up to 64 such words. It passes them only in a file that is written through a mapping, if a store on the reader's own node overlaps the read in time, and each byte is that of a version in play.
As first written it never looked for that store. It would have passed a torn word on any node, and for good after a store that had failed. The review mended that.

**Test.** `bad_histories`: `only_a_store_that_is_under_way_may_tear_a_word`.
