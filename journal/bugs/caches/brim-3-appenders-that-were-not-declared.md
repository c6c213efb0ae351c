# brim-3: positions were wrong if `O_APPEND` came after the `open`

**Found by** an outside tester of [X12's fix](x12-position-after-racing-appends.md) (a model).

**How it showed.** Two nodes took turns at a log, with `O_APPEND` set by `F_SETFL`. 29 positions of 30 were wrong. `RWF_APPEND` did the same.

**Cause.** An append gives other nodes the new end only if they have declared an appender, and only an `open` with that flag did.

**Fix.** Every `open` for writing declares one, and `RWF_APPEND` counts as an append.

| Option | Outcome |
|---|---|
| Declare one at a `WRITE` that has the flag | That call has taken its offset already, so each node's first position would be wrong. Not built. |
| Have plain writes that lengthen the file wait too | Nodes that fill stripes of one file could no longer buffer. Not built. |

**Cost.** An append now also waits for a node that has the file open for writing and never appends: a commit and a round trip, or one window if that node has died.
An outside tester (a model) measured 0.9 ms for each small append, 45 times the buffered time. No request tells such a writer from one that is about to append, so we know of no cheaper rule that is right.

**Tests.** `calls`: the two `appends::nodes_that_take_turns_get_true_positions_if_*`, which failed before. Four tests there need a kernel with an old end, and now get it by a plain write.
