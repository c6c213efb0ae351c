# Caching a file again soon after a change

**The problem.** In `shot`, a publisher rewrites textures while tasks read them. Two cool-downs then made a busy file costly.

1. For 5 s after a recall, a file was opened past the page cache. Each such read masks its access time, so the next `stat` asked, and that reply undid the lifetime of its attributes. A texture that is rewritten every few seconds never kept one.
2. For half a second after a change, a file got no lifetime, however often it was asked for.

**The choice.** A file's half second ends once it has been asked for 16 times, as a directory's does after 128. By then the requests have cost more than ending a lifetime would.
And a file that has a lifetime again is opened through the page cache.

No answer rests on either timer. `may_keep` still refuses a lifetime while a change is under way, and a recall still ends it and refreshes the pages.

These figures are of prototypes on 0.3.1, with five nodes on tmpfs and Linux 7.3. Counts repeat within 2%.

| Change | Gain by itself |
|---|---|
| Use the page cache once there is a lifetime | Flat out: 839 requests a task, not 1,129, and 18 ms of the mount's thread, not 26 |
| End the cool-down after 16 requests | Paced: 53 `GETATTR`s a task, not 103 |

**The cost.** A file that is both polled and rewritten often now has a lifetime to end, and pages to drop, at more of its recalls. `baton bench tail` and `storm` were not timed with this change.

The two rows "after a change" in `baton/tests/requests.rs` hold the gain.
