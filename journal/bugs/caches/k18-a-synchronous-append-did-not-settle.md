# K18: a synchronous append returned before other nodes showed it

Found by a tester of the mount.

**How it showed.** One node appended with `O_SYNC`: a `write` of exactly 2 MiB, or a `writev` of 200 lines. When the call had returned, `sendfile` on another node still stopped
at the old end, in 10 tries of 10. It caught up a moment later. A `read` was right, and nothing was lost.

**Cause.** A piece that [may not be its call's last](k6-large-appends-are-torn.md) keeps the write token, which other nodes' refreshes can need. So it left the wait for those to the next piece,
and none came. The same went for the other writes that must settle: through a ring's direct descriptor, and to a file that another node has mapped.

**Fix.** A piece leaves the wait to the next only if that is sure to come (`ops/appends.rs`). The daemon counts what a call has sent, and finds its total in `/proc`. At the total it ends the hold, and settles.
Where it cannot tell, the piece is settled with the token still held (`client/src/pieces.rs`). That is enough unless the refresh needs the token.

**Tests.** `calls`: `appends::a_synchronous_append_shows_elsewhere_once_it_returns_however_it_was_cut`, the same with hidden callers, and `synchronous_records_stay_whole_while_a_refresh_waits_for_their_token`.

**Cost.** Each such piece takes a look at `/proc`. A hidden call waits for other nodes' refreshes after every piece of 256 bytes or more, and for 1 s if one of them needs the token. Readers wait for that too.

**What failed.** Waiting until the hold timed out, and so letting the refresh have the token. Each piece then took 5 s, a rival's append came between two pieces, and most records were cut short.

**What the fix broke,** as its tester found. Each piece waited that second anew, so a hidden append of 100 MiB took 101 s, and other nodes' calls on the file gave `EIO` after 75. A call now waits it out
once (`appends::a_long_one_waits_for_such_a_refresh_only_once`).

**What that left open.** A refresh needs the token if its node is reading the file's pages at that moment, or has dirty ones. A call whose end cannot be told then returns after that second, and the node catches up just afterwards.
Such calls are the hidden and the asynchronous ones, and one that directly follows an unsynced append of the same thread. No request says that it is its call's last, so the choice is between this and a torn record. The test is
`appends::a_hidden_synchronous_append_shows_at_once_where_pages_are_being_read`. By the code, a call whose later piece fails also returns its short count unsettled.

**The second fix** came with [one logged owner](../../decisions/correctness/one-owner-of-storable-pages.md). A refresh goes round reads and leaves owned pages alone, so it needs no token, and the test passes. One form was left: just after a truncation, the knock that lowered a reader's size can be
behind such a read, and the size cannot rise before it returns. `appends::a_hidden_synchronous_append_shows_at_once_after_a_truncation_*` failed in its tenth round. So the way out after a second is gone.
In that race the call now waits until it loses the token, 5 s, and if a rival then appends between two pieces it returns a short count.
