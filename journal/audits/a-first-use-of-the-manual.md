# A first use of the manual

A model that had not seen the project did this trial, on the commit "Let a new local cluster's leaders settle before it is ready". It went by the README and the manual, and opened the journal only to settle disagreements.
It had four cores of a busy machine, so nothing was timed. **No data was lost, and no answer was wrong.** The faults below were all in the text, and are mended.

| Trial | Result |
|---|---|
| `scripts/demo`, and the commands that it prints | No wrong answer or failed call |
| `examples/render/run` | One frame was rendered twice, and all 24 matched |
| A dead node: `evict --dead`, a restart, a rebuild with 21 MiB in the tree, `dev add`, `drain`, `fsck` | As the runbook says, with its refusals |
| A deleted file and a ruined one, from a named snapshot; a directory, from a scheduled one | All came back whole |
| Two passes of a mirror to a local directory, and `--restore-all` into a new cluster | The trees were equal |
| Every `baton` command and long flag in the manual against `--help`, and the alerts' names against the rules | All exist |

It did not try the packages, the service, `scripts/test`, a mirror over `ssh`, or `--restore-lost` after a real loss.

## What misled

- The README said that the example renders on the demo's cluster. It starts its own, and refuses to run while the last run's directory is there.
- The README's known issues lacked the access control list that `mv` drops, and the buffered writes that `fsync` can miss during an upgrade.
- The runbook did not say what takes the place of `systemctl` or a new machine in a rehearsal. Nor did it say that a new cluster has no snapshot yet, or that `--restore-lost` succeeds and leaves a deleted file out.
- The limits listed 0.3.0's missed targets as today's. The changelog said that the benchmarks name slower workloads, which they do not, and called a swamped leader fixed, which only the simulator has shown.

## One recall

Node B had read a file and kept it open. Node A overwrote and closed it. The page on coherence named the right functions, and the trace from `baton explain --recent` agreed with its order:

1. A's `admit` sends `Acquire`. The leader's `carry_out` and `clear` recall B's token.
2. B's `on_recall` and `forget` end the kernel's TTL, and answer `Watching`. The leader's `recalled` lists B as a watcher, and `acquire` grants the write token.
3. A's `flush` commits, and calls `settle`. B's `on_refresh` and `refresh` drop the pages, and `close` returns.
4. B's next read goes through `layout` and `fetch`, and has the new bytes.

The page left two requests out. A sends `Query::Use` before it leaves a write buffered. And B's refresh sends `Query::Stat`, which by the code explains a second recall in the trace, of A's own token.
The words *rehearse* and *stamp* were not explained. Nor were the code's *ahead*, *footprint*, *hold*, or its second meanings of *drain*, *pin* and *seal*.
