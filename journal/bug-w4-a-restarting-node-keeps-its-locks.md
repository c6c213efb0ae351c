# W4: a node that keeps restarting never gave up its first life's locks

**How it showed.** With one node restarted every second, a lock and a read on other nodes waited 48 s, until the restarts ended.

**Cause.** A shard's record of a node's fence kept only the number of its latest expiry. An expiry takes up to 2 s to settle. By then
there was a later one, so `sessions::settle` found nothing to release.

**Fix.** The record also keeps the earliest expiry that is not released. When that settles, the sessions up to it are released, and the
latest takes its place. So any session is released within two settlings of its fence, and never before its own.

**Test.** `a_session_is_released_although_its_node_has_expired_again`, in `baton-shard`.

**Cost.** The record has changed, which is one reason for disk format 3.

**Left.** Beside such a node, the [outside check](../docs/promises.md) still saw waits over their targets: 4.3 s for a rename of a file that it never held, 8 s on shared
files, and 24 s for a lock while another node's disk was full too. None was for a dead session's lock, and each ended while the restarts went on. The cause is not
known, and there is no test. Our guess is that each new life gets read tokens or watches, which cost others one more window.
