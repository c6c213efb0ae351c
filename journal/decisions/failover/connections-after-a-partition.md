# Getting traffic going again after a partition

**Problem.** TCP doubles its wait after each lost retransmission. A link that was cut for 15 s can then stay silent for
almost as long again after it is mended, which is more than a lease. The simulator cannot show this, since its network has
no connections.

**Options.**

- Leave it to TCP.
- `TCP_RTO_MAX_MS`, which caps the wait. It is exactly what we want, but needs Linux 6.15, and render farms run older
  kernels. Not tried.
- Heartbeats of our own on every connection. At 1,000 nodes they would be most of an idle node's work. Not tried.
- `TCP_USER_TIMEOUT` of 2 s: a connection with unacknowledged bytes is dropped, and the next packet dials afresh, with
  0.9 s for each attempt. Roles already have to cope with lost packets. **Chosen.**

**Measured.** Five local nodes, with node 4 cut off by `baton dev isolate`. The figure is the time from `heal` until its
`/health` says ok, which needs a renewal and a report to have been answered. One run each, on a 32-core VM with a load
average over 100 from other work.

| Cut for | Left to TCP | With the timeout |
|---|---|---|
| 4 s | 0.12 s | 0.13 s |
| 8 s | 6.74 s | 0.52 s |
| 15 s | 12.94 s | 0.82 s |
| 28 s | 1.05 s | 0.45 s |

Left to TCP, the time depends on where in the back-off the cut happens to end. A cut of 8 s, which should cost nothing, lasts
14.7 s and so costs the lease.

**What it costs.** The same timeout drops a connection to a paused peer once its receive window has been full for 2 s, and
with it whatever was queued. Callers send again, as they would after any loss. A link with a round trip over 0.9 s cannot
connect at all.
