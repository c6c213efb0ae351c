# What fewer commits and round trips gained

"Before" is the parent of "Leave the new end of a log to the last of overlapping appends". "After" ends with "Remember the process of a thread that takes locks".
Each is the median and range of three alternating runs on a quiet 32-core machine with Linux 6.18, as root, on eight mounts of `baton dev`.
`baton bench` measured for only 1 s after 0.5 s, and `crowd` for 2 s on five nodes. Each of the first six rows is moved by one change, which it names.

Buffered attributes have since been [undone](../bugs/security/scribe-1-3-buffered-attributes-were-lost.md), so the "Before" of `tar x` holds.
The rule for overtaken appends has been [narrowed](../bugs/caches/scribe-2-an-append-excused-a-truncation.md), and its rows have not been timed again.

| | Change | Before | After | Target |
|---|---|---|---|---|
| `crowd hold --size 100`, appends a second by 400 holders | [overtaken appends](../decisions/speed/overtaken-appends.md) | 5,490 (4,856–6,188) | 22,292 (19,757–22,356) | 20,000 |
| `append --fsync --rate 50 --threads 1`, median ms | loans | 3.30 (2.96–3.58) | 2.85 (2.66–2.91) | |
| `append`, a second | overtaken appends | 2,449 (2,194–2,499) | 2,341 (2,304–2,449) | 6,000 |
| `tar x`, ms a file | [buffered attributes](../decisions/speed/attributes-with-the-closing-commit.md), undone | 5.72 (5.28–5.94) | 3.63 (3.52–3.73) | 1.6 |
| `query`, a second | [lock tokens](../decisions/speed/shared-locks-under-a-token.md) | 3,259 (2,920–3,469) | 18,010 (15,000–18,830) | |
| `write --threads 1 --block-kib 8 --flock`, a second | buffering under `flock` | 758 (742–827) | 17,200 (14,660–17,980) | 20,000 |
| `pipeline --threads 1`, a second | | 207 (200–293) | 229 (207–235) | |
| `passes --threads 1`, a second | | 141 (125–143) | 133 (129–137) | |
| `stripes --threads 1`, a second | | 222 (205–236) | 215 (214–234) | |

## What stands in the way

- **`append` on eight mounts has not moved.** A kernel makes one append to a file at a time, so each mount's takes 3.4 ms, where a lone write's commit takes 1.2. Why was not traced. The prototype that gave up exact positions and lent an `Access` token doubled this row.
- **`tar x`** makes 4.9 shard requests a file, nearly all commits, at over 1 ms each.
- **A real SQLite query** took 0.20 to 0.27 ms with no shard request, against 4.2 ms, on four cores of a busy machine. The target is 0.1. Its four lock calls remain requests to the daemon.
  The quiet machine's runs gave 1.1 to 1.5 ms, but began within 5 s of the database's last write, when no token is asked for.
- **`pipeline`** makes two renames and an unlink across shards for each task. Its unlink took 20 ms on the busy machine, 12 of them in two recalls from the caller's own mount, each of which waited 5 ms for a lock that the unlink had.
  Barring the directory at once took that machine from 65 and 72 tasks a second to 75 and 88. On the quiet one the gain is within the spread.
- **`passes`** spends its time in commits, `close` first, and then in 200 small writes a task. Nothing was tried. Neither pattern has been run on MooseFS in this form.
- **A rename in a busy directory** still looks its new name up at the leader first, which is one round trip of three.
