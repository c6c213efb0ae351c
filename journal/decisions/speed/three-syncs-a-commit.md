# An entry goes at once to two followers, not four

**Problem.** `append`, `locks` and `hotdir` all wait for commits. A profile of the servers showed little of our own code:
the top symbols were context switches and the virtual disk's doorbell. Each commit woke five nodes and made five syncs,
though it needs three. And syncs get in each other's way: one process alone syncs in 150 µs here, five at once in 450 to 540.

**Options, all measured** on 8 nodes confined to 12 cores of a busy 32-core VM (load 70 to 105), runs alternating.

1. *Everyone at once*, as raft-rs does. It is the parent of the commit "Send each entry at once to only two followers, and
   to the others in batches".
2. *Two followers at once.* The other two get their entries in one message at the next tick, or as soon as a commit takes
   twice its usual time, and then take the places of whoever was slow. To raft-rs this is only a slow network.

   | | per second, everyone | per second, two | server CPU ms, everyone | server CPU ms, two |
   |---|---|---|---|---|
   | `append` | 2182, 2852, 2742 | 1651, 3360, 3152 | 1.72, 1.48, 1.51 | 1.60, 1.20, 1.20 |
   | `locks` | 191, 248, 184 | 237, 235, 205 | 9.09, 7.82, 8.98 | 6.33, 6.29, 6.32 |
   | `hotdir` | 1062, 1417, 1301 | 1319, 1539, 1454 | 3.67, 3.20, 3.39 | 2.91, 2.73, 2.90 |
   | `append` at 300/s | p50 4.0, 3.1, 4.0 ms | p50 3.4, 3.3, 3.6 ms | 4.97, 4.62, 5.20 | 3.80, 3.89, 4.14 |

3. *Followers sync on the role's own thread*, which saves two hand-offs. Timed from inside, those are 75 to 100 µs there and
   about 120 back, beside 500 to 1,100 µs for the write and sync and 1,000 to 2,400 for the whole commit. In two runs each it
   was slower on `append` (2546 and 2320, against 3112 and 2869), and no clear change on the others. It would also let
   a slow disk hold up reads. Dropped.
4. *`O_DIRECT` for the log.* In a C loop it was no faster than a buffered write and `fdatasync` (p50 179 and 175 µs, against
   188 and 162). That loop did show a mistake of ours: filling the file with 1 MB writes gave it large folios, and each
   small sync then cost 78 to 85 µs of CPU rather than 62 to 71. It is now filled a page at a time.

**Choice.** 2. CPU fell in all twelve pairs, typically by a fifth. The rates rose in seven pairs of nine, by about the noise.

**The price, and what we do not know.** A commit now waits for the slowest of three disks, not the third fastest of five,
until it is late. When a follower dies, one commit takes a few milliseconds longer (under 7 in the simulator). All nodes
here share one disk, which flatters option 2; we have not compared the two on separate machines.

**Measured again on a quiet machine**, option 2 [kept its place](../../measurements/what-a-commit-costs.md): `locks` was 6 or 7% faster in each of three
rounds, for over a quarter less CPU. Flat out, `append` and `render --fsync` showed no steady difference.
