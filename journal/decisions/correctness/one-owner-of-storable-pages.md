# One logged owner of the pages that can be stored into

**The problem.** K2, K15, K17, K18, K21 and most of W1 had one cause. A page that programs could store into might be old, or hold bytes beyond the kernel's size, so each refresh had to purge it. That purge waited in
circles, and each way out of a circle gave up a guarantee. Mending one form at a time had not ended them.

**The choice** is invariant I10: such a page is on one mount, is never old, and has no bytes beyond the kernel's size. The claim is logged and lasts as long as the lease, another node's change takes only the pages that it touches,
and the size rises before a fill. A refresh then has no cause to touch the page. The first version is "Log the owner of a file's storable pages, and never let those pages be old".

| Option that lost | Why |
|---|---|
| Ship other nodes' changes to the owner's kernel | Stores cannot be shipped, so turns are needed anyway. Not built |
| Make others wait until the owner unmaps | A long-lived mapping blocks them for good. Not built |
| A write-back that compares and swaps | A pause of 5 s would give `EIO` for a neighbouring byte. Not built |
| Refuse a second mapper | `mmap` cannot be told from `O_RDWR`, and jobs do store into one file from two nodes |
| Passthrough to a local file | `msync` returned 0 and sent no request |

**What it costs.** A dead owner holds up changes for about 10 s, not 2 s. In the first version two nodes' locked increments took 4.2 to 4.6 ms against 3.5 to 4.4, and one node's 2.6 to 3.5 against 3.9 to 4.1 (three runs each, tmpfs,
a loaded machine). The present one has not been timed.

## The first version deadlocked

It passed every test, and we had argued that its waits ran one way. Three healthy nodes that mapped, stored into and closed one file hung within seconds, and so did three that also resized it (after 18, 20 and 44 s).

1. **A yield opened the file** through the door, to have it written back in bulk. After the last release, that `open`'s `GETATTR` waited for a purge, the purge for a read, and the read for the yield. The `open` also broke programs' leases.
2. **A truncation waited for its dirty last page** for as long as any read was under way. The read waited for the yield, the yield for that page, and the kernel writes no page back during a truncation.

*Our wrong guess* for the second was the write-back of a `munmap`, which waited for other nodes' refreshes. The stacks showed pages under write-back, yet timers around every write-back and refresh never fired: the kernel had not sent them.

## The model

`crates/models/src/pages.rs` has two mounts, two pages, any number of faults and stores, two truncations, and one open or release. It checks in each of 4.35 million states that all work under way can end, and finds both deadlocks
without their rules. Its first form counted faults and stores too, and had a step for each message; that did not finish in 40 s. Working it out showed more, which it confirms:

| Without this rule | What happens |
|---|---|
| A write-back waits only for other mounts' pages, not their sizes | A reader's size cannot rise past its knock, which waits for a read, that for a truncation's token, and that for the write-back. So the wrong guess was a circle too |
| A read stops waiting for its claim at the last release | The same knock waits for a claim that nobody needs, and that for a truncation by name |
| A knock runs under the claim | A cut and then growth within one fault wipes a store out |
| The first `open` that can store waits for knocks | The same, by a knock that began with no claim |

It leaves out failures, a third mount, partial yields, `write` and `fallocate`, and a truncation of a file whose pages were never read. The ports of the reproducers are `circles`, in the `mappings` suite.

## Writing back without opening the file

| Option | Outcome |
|---|---|
| `open` through the door, and `sync_file_range` | The first version. Any `open` breaks a write lease before FUSE hears of it |
| A handle of ours for each `O_RDWR` open | Three more requests for each such `open`. Not built |
| `FUSE_NOTIFY_RETRIEVE`, and compare with the twins | Each unlock would copy every cached page. Not built |
| **A copy of the caller's descriptor** | For an unlock and `futimens`. It costs a thread and a look at `/proc`. A call with no descriptor purges |
| **A purge** | For a yield, which drops the pages anyway. They come one by one, so under one write token the other mounts are purged only once |

## The other holes

- **Only the leader's turn protected the owner.** An entry now says which bytes were yielded under which claim, and apply checks it. A write-back names its claim. The tests are `state::tests::owners`.
- **A cut, then growth, within one fault.** We first took the claim only for files whose pages had been read. The new test in `tails` still lost a store, in a file's first round: the first fault had locked its page before we heard of it.
  So any file that is open for reading and writing is claimed for such a knock, and disowned afterwards if it is not mapped. A lookup's reply with another node's size is discarded. [K15](../../bugs/caches/k15-stores-beyond-the-kernels-size.md) has the forms that were mended later.
  We also let a knock that changes nothing go without holding the size back. That broke a test of the inode's, and we took it out.
- **A rise was taken for landed** when a peek showed its size, which a writer may have set. It now counts until its own thread has returned or sleeps, and there are at most 1,024 such threads. No test starves that thread.
- **A reload forgot its claims,** so they were never ended. They now pass to the next daemon, and a mount that is asked to yield a file that it does not have disowns it.
- **A `link`, or a `CREATE` with `O_TRUNC`,** waited for a dead owner with its directory locked. Both now wait for it first, as for a writer. `dead_writers`, in the `calls` suite, shows that for the `link`.
  Our test of the `CREATE` passed without the fix too, so we took it out, and that half has none.

## Found by an outside checker

A checker that its authors had not seen ran 2 to 12 processes on 1 to 5 nodes, and knew the one right value of every 8 bytes. They stored, wrote, punched, appended, truncated and evicted, and read through mappings, `read` and `sendfile`.
It ran for about 11 minutes with no fault, and as long with pauses, cuts, kills, crashes and reloads. Nothing was lost, old or zero. SQLite in three journal modes (30 s), `gold` and `fsx` were right too. It found these waits:

| Circle | Outcome |
|---|---|
| A lengthening `fallocate` waits for a yield, that for a dirty page which the owner's truncation by name holds back, and that for the first node's refresh, whose size cannot land during the `fallocate` | It hung for good. The call counted as frozen only while it waited for refreshes itself. It now does from its start, so the refresh goes round it. The model has no `fallocate` |
| A lengthening truncation waits for a knock, and that for dirty pages which the truncation holds back | It took 2 s, and the old design did not. The truncation now goes on once the knock's stack shows that it has done its clearing |
| The same, but the knock has yet to clear the last page, which is being written back | It took 2 s, and could lose a store. The truncation is now refused after 1 s, and can be repeated. See [K15](../../bugs/caches/k15-stores-beyond-the-kernels-size.md) |
| A read beyond a new end waits for the caller of a `link`, and that for the read's page | **Open.** It takes 1 to 3 s, as in the old design. With the same look at the caller's stack it did not recur in 45 s, but we had no test that forces it, and left that out |

The tests of the first two are `circles::a_truncation_by_name_during_*` and `circles::lengthening_a_file_*`. Both failed before, the second with only the look at the stack left out. A few MiB of dirty pages make the yield or the knock last long enough.
