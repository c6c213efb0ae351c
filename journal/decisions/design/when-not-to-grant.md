# Contended things get no tokens, for the sake of failures and not of speed

**Problem.** Every node creates in one output directory and appends to one manifest. The design expects tokens for those to
bounce, and says to withhold them. But a popular texture also changes, every few seconds, and must be cached again at once.

**The rule** (`shard/src/leader/heat.rs`) tells the two apart by *who* changes the thing. After two changes of hands within
4 s, it gets no tokens until it has not changed hands for 4 s. One session's burst of changes withholds them only until it
pauses for 200 ms. In both cases a session that keeps asking between two changes gets one anyway: it has paid more in round
trips than a recall will cost.

**Measured against always granting** (the commit "Experiment: grant tokens however contended a thing is"). Eight nodes on 12
cores of a machine whose other cores were overloaded, the two builds alternately, 3 s a run. Every run is here.

| | withholding | always granting |
|---|---|---|
| `append`, flat out, per second | 3,605; 2,886 | 2,877; 2,841 |
| `hotdir`, flat out, per second | 1,381; 1,407 | 1,341; 1,405 |
| `locks`, flat out, per second | 203; 190 | 206; 220 |
| `append` at 100 a second, p50 / p99 in ms | 4.5 / 53; 5.8 / 87 | 5.0 / 16; 5.8 / 38 |
| `hotdir` at 100 a second, p50 / p99 in ms | 8.1 / 108; 8.5 / 22 | 8.5 / 19; 12.5 / 48 |
| mounts append in turn, p50 in ms | 5.6; 4.1; 3.9 | 5.1; 4.6; 4.6 |
| **the next append, after the last appender is killed, in ms** | **2.7; 3.7; 4.5** | **1,723; 1,845; 1,791** |

**Our guess was wrong.** We expected always granting to lose badly under load, and it does not lose measurably. Nothing is
granted while a change to it is on its way, and under load there always is one. At low rates a recall is one round trip beside
a commit that waits for three disks. The paced p99s are noise, on the machine's worst minutes.

**Choice.** Withhold, for the last row. With tokens, whichever node dies holds the manifest and the output directory, and every
task on the farm waits out its window.

**What we had too strict.** At first a busy directory's listing brought no tokens for its entries, and its own attributes were
never granted. `ls -l` of 5,000 entries while 100 a second were added ran 6.5 times a second, against 25 on MooseFS, with a
p99 of 4.6 s: two round trips for each entry. Hence the exception for those who keep asking.

**Not built.** The design's first trade-off also names a directory *write* token, under which one mount would make names
locally. Every create must be on three disks before it returns (I1), so such a token could save no commit. It could only add
the bouncing that is measured above.
