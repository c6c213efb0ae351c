# The mount is four crates

**The problem.** `crates/fuse` had grown to 28,000 lines, with an import cycle from the caches through the supervisor and the
crash ledger to the handlers, and back. The caches were 43 modules in one folder. Nothing told a newcomer what could call what.

**The choice.** `fuse` uses `fuse-coherence`, which uses `fuse-sys`, which uses `fuse-proto`. Code was only moved. Five things pointed the wrong way:

| What | Where it went |
|---|---|
| The decoder knew the id of the tree's root from the code that mounts | down, to `fuse-proto` |
| A method of `Request` made a system call | up, to `caller` in `fuse-sys` |
| The caches and the ledger used the handlers' `OpenFile` and `OpenFlags` | down, to `fuse-coherence` |
| The caches wrote the supervisor's table and the ledger | down, to `shared` in `fuse-coherence`. The supervisor's process stays on top, since it makes a whole handover |
| `Link`, the client's way to the kernel, called handlers | up, to `fuse` |

**Options that were not built.**

- A trait for the handlers, so that `Link` could stay below. It would have had one implementation. Moving `Link` makes public the methods that it calls instead.
- Names with no common prefix, such as `coherence`. A log filter matches a target's prefix, so with these `BATON_LOG=baton_fuse=debug` still covers the mount.
- Renaming types. The handover's format is a hash of the names of its types and fields, so a new name for `Node` would refuse a reload from 0.2.0.

**Older entries** give the old paths. `kernel/` is now `fuse-sys` and `fuse-proto`, and `cache/` is `fuse-coherence`, where `lifetime` became `ttl`,
`landing` `ttl/in_flight`, `eviction` `dentry/invalidation`, `absences` `dentry/negative`, and `door` `size/probe`.

**What it does not do.** `Caches` is still one large object, which makes system calls, so the simulator cannot run it. Speed was not measured.
