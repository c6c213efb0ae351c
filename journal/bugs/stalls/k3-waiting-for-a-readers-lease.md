# K3: waiting a whole lease for a node that has the file open (tried, and removed)

**The problem.** On a node that is out of touch, `FIONREAD`, a load beyond the old end and `copy_file_range` [go by the kernel's old size](../caches/k3-old-size-and-pages.md). Writers wait 2 s for that node, and promise 5 allows 30 for what it held.
An [earlier try](../names/k8-p7c-refusing-and-waiting.md) made other files wait too. A reviewer of the design (a model) proposed to wait only for files that the node has open.

**What we built.** The commit is "Try waiting a whole lease for a node that has the file open". A token does not say whether its file is open, so each `open` tells the leader. A writer's `close` then waits until that mount has been refreshed, or its session has expired.

A workstation had one file open, and had read and closed another. It was stopped, and a node appended to both. These are from one run on a loaded machine:

| Stopped for | The open file's writer took | `FIONREAD` was then | The other file had been closed for | Its writer took |
|---|---|---|---|---|
| 7 s | 7.0 s | right | 11 s | 2.0 s |
| 16 s | 9.8 s | old | 0.1 s | 9.8 s |

**Why it was removed.**

- A descriptor that only reads outlives the lease, so a longer lapse shows the same bug. `lapses::the_count_of_bytes_to_read_is_not_old_*` still failed.
- A file that the node had closed waited 10 s, which breaks promise 5. A message at each `close` would shorten that time, but not to nothing: `FLUSH` does not say whether the descriptor was the last, and `close` does not wait for `RELEASE`.
- Any dead reader of a manifest would stop its writers for 10 s, where [the manual](../../../docs/failures.md) says 2.
- A warm `open` took a round trip.

A working directory or an `O_PATH` descriptor sends no request at all, so the same design for `getcwd` and `chmod` would know less. It was not built.
