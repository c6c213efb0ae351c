# Counting a task's requests on a real mount

**The problem.** A user who owns none of the files made about 16,000 requests of the mount for each task of `shot`, and the owner 1,200. No test said so: `requests.rs` bounded single calls two directories deep, and not by kind.

**The choice.** `baton/tests/requests/shot.rs` makes a tenth of a task's calls, always the same ones, and reads the mount's totals by kind from `baton explain --recent --json`. It passes when one task of at most 40 keeps to every bound.
`baton bench shot` itself was not used, because it runs for a time, beside a publisher, and so no two runs make the same calls.

These are 40 tasks each, on Linux 7.3 at a load of about 50 on 32 cores, in a debug build.

| Kind | Owner: usual | Owner: range | Bound | Other user: range | Bound |
|---|---|---|---|---|---|
| `LOOKUP` | 2 | 2 to 106 | 8 | 15 to 105 | 60 |
| `GETATTR` | 8 | 8 to 121 | 16 | 47 to 145 | 120 |
| `GETXATTR` | 0 | 0 | 2 | 1,369 | 1,400 |
| `OPEN`; `FLUSH`; `RELEASE` | 24; 25; 25 | the same | the same | the same | the same |
| `READ` | 0 | 0 to 23 | 4 | 0 to 23 | 4 |
| `WRITE` | 3 | 3 | 4 | 3 | 4 |

`LOOKUP` and `GETATTR` depend on time, since a lifetime that ends during a task costs a request. The other user's task is many times longer, so its two bounds are loose. They still catch one more request for each `stat`, of which there are 200.
Tighten all three when that user's `GETXATTR` requests have gone.

Both tests passed 15 runs of 15 on that machine, each by its third task, and one run on Linux 6.12 under QEMU. None was on 6.18.
