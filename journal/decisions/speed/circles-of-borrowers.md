# Circles of borrowers

**Problem.** In three runs of cold 1 MiB reads, on 40 to 200 machines, the slowest read took 2.1 to 2.3 s with nothing dead. With 8 or 10 it never
passed 0.4 s. Two seconds is how long a large loan between mounts may take, and [stores send readers to each other](../../measurements/what-broke-at-400.md) from the
second reader only in clusters of over 24.

**Cause.** A store remembers who asked for a piece, not who has it. A reader that it names may have dropped the piece and be asking for it again, or
may have been passed on by another store. So A can wait for B while B waits for A. In the simulator, 30 mounts with small caches read four pieces at
random: 15 of them had a read of 1.97 to 2.14 s, and no other had one over 0.09. That is now a test.

**Options.**

| | Slowest read in that test | Most sent by one node when 150 read a 1 MiB piece on slow links |
|---|---|---|
| as it was | 2.14 s | 4 MiB |
| number all loans, and never wait behind a later one | under 0.5 s | **14 MiB** |
| **follow the chain of lenders once, after 20 ms** | median 0.14 s in 300 seeds, at most 0.32 | 4 MiB |

Ordering is the textbook cure for deadlock, and needs no message. But it refuses many waits that would have ended well, whenever a lender is borrowing
through another store's tree. Each refusal sends a whole subtree elsewhere, and in the end to the stores, which is what loans are there to prevent. An
existing test caught that at once, and we did not commit it.

Following the chain refuses only real circles. A loan that is still open after 20 ms asks its lender whom it is waiting for, and so on. The loan that closed
the circle finds all of it, gives up, and asks the next store. That is a few small messages for half a MiB or more, on connections that exist already.

**Left.** Small pieces can form circles too, but their loans last 0.3 s and are hedged meanwhile. A lender that dies silently still holds a large read for 2 s.
