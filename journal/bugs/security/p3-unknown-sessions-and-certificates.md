# P3: sessions and certificates that the council did not know were served, and could not be ended

**How it showed.** A machine that had joined but never started could administer the cluster, while `status` did not list it and `drain`
said that there was no such node. A workstation that made up an incarnation could change files, and take locks and tokens that outlived
`evict`, `drain` and every restart.

**Cause.** A shard checked only that a session was not fenced, and a fence covers only incarnations that the council has given out.
`invite` never told the council of a number.

**Fix.** A shard holds each request until its map shows that incarnation or a later one, so all that it serves can expire. `invite` has the
council log each number before the certificate leaves the desk. `drain` of a number that was never given out is still an error, since
it is most likely a slip.

**Tests.** `hostile`, in `strangers.rs`.

**Cost.** A new session's first request waits until the shard's node has the new map. `join` needs a council with a quorum. One new call and
log entry, `Invite`. Until its first start, a storage node is listed like a workstation without a session.
