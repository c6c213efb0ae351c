# A lock that ends at `close` must be free when `close` returns

**Problem.** `flock` and open-file-description locks end with the *last* close of a descriptor. Linux sends `FLUSH` at every
close and waits for it, but does not say whether it is the last. `RELEASE` says so, and `close` does not wait for that. So after
`close` had returned on one node, a non-blocking attempt on another could still be refused. We had listed this as a departure
from POSIX and thought it rare. A test that hands a lock from node to node failed within its first second: the unlock is a
commit, and the rival's attempt starts at almost the same moment.

**Options.**

| | |
|---|---|
| Unlock at `FLUSH` | Wrong. A child that exits, or a closed duplicate, would drop its parent's lock. |
| Make `RELEASE` synchronous | Linux does that only for virtiofs. |
| Wait a little before refusing | Only narrows the race, and slows every refusal. |
| **Ask the holder before refusing** | Exact while the holder answers. |

**Choice.** A mount that is about to refuse a lock, or to report one through `F_GETLK`, learns who holds it and asks that mount
to catch up (`client/src/locks.rs`). The holder sends a request through its own kernel, whose queue is first in, first out, so
any `RELEASE` from an earlier `close` has been read by the time it is answered. It then waits for the unlocks that are under way.
A lock that is still there afterwards was open when the call began.

**Cost.** A granted lock and a blocking wait cost nothing more. A refusal takes three more round trips and no more commits. We
cannot spare plain `fcntl` locks that cost, although they end at `FLUSH`, because FUSE does not tell them from the others.
