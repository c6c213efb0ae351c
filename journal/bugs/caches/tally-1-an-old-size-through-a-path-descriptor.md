# TALLY-1: an old size through a path descriptor, beside a local appender (open)

**Found by** a tester (a model). It also shows on the build from before the work on overload.

**Seen.** A program takes an `O_PATH` descriptor of a quiet log, and another on its node keeps that log open with `O_WRONLY`. Other nodes then append and close.
`statx` with `AT_STATX_DONT_SYNC` through the descriptor was up to eight appends behind. Without the local appender, none of 1,482 looks was.

**Cause,** by reading. A mount that only appends is spared the refreshes of other mounts' appends, and a path descriptor does not count as a reader (`client/src/{files,paths}.rs`).

It has no test yet.
