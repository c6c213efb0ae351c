# Torn: a read beside a store into a mapping had a word of neither version

**Found by** the checker, once, in `isolate-two` with seed 3334762047, on two cores of an overloaded machine. It is open.

**How it showed.** A healthy node was copying a new version of 70,000 bytes into a shared mapping. A `read` of that file on the same node took 0.1 s, and gave the new version, the old one,
and at least one 8-byte word that was neither. That was 10.2 s after two other nodes had been cut off, so about when their leases ended. The next reads, there and on another node, gave the new version whole.
The history does not keep the bytes. So the word may have had only old and new bytes, which breaks no promise, or bytes that nobody wrote.

**Cause.** Unknown. These guesses were tried:

| Guess | Result |
|---|---|
| Linux's copy can be seen in the middle of a word, so the checker asks too much. | On ext4 and tmpfs, over a million reads met a copy half done, with preemption, write-back and dropped pages. None had a torn word. |
| BatonFS does it with no fault. | About 7,500 reads met a copy half done, with and without `msync` or a lock. None had a torn word. |
| A patch began inside a word, and was laid over another version. | No page of the last four versions began with the same byte as its predecessor. |
| A page's twin differed from the file. | That would have stayed in the file, and it did not. |

Not tried: patches leave extents that end inside words. A read that gets the extent map in two parts, and finds the version changed three times running, may join two versions there (`committed_runs`).

**The checker is unchanged.** It could excuse a word that has only old and new bytes while a store is under way. But local file systems pass it as it is, and nothing shows that this word was such a one.

**Test.** None shows it at will. `freshness` looks for it in every trial.
