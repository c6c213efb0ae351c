# Keeping a stream with its keeper

## The problem

Only one of a large chunk's three stores, its keeper, has it in memory. A stream asks for up to 24 MiB at once, so a piece can wait behind
its own stream for longer than the hedge's delay. The keeper was then shunned, and later pieces went to stores that had to read their devices.

Eight nodes on seven cores of a busy virtual machine read 1,074 MB, with the device held to 450 MB/s, in two runs each. These figures are of a
prototype on 0.3.1. The final design has been counted in simulation, and not timed.

| | Read, MB/s | MB from the device |
|---|---|---|
| 0.3.1 | 752, 690 | 634, 691 |
| 0.3.1 with no disk cache | 685, 787 | 701, 628 |
| 0.1.0 | 844, 899 | 579, 500 |
| the prototype | 1,894, 2,417 | 7, 37 |

The disk cache was the first suspect, and the second row cleared it.

## The prototype

It had three parts, which were not timed apart. A long piece was not hedged for 50 ms, nor while its store was delivering others. And a keeper
that was shunned as slow was still asked first for long pieces. Reading it showed two faults:

- A keeper with a slow disk answers pings, and so is never taken to be down. It would have cost every piece 50 ms, for good.
- A keeper that sends one piece in 40 ms always counts as delivering. It would have held a stream to 25 MiB/s.

## The design

The three parts stay, with these bounds (`chunks/src/keepers.rs`):

- **A shunned keeper is left once it has been overtaken,** which means that a holder that was asked later answered first. That is the evidence
  that leaving pays. The shun then runs and doubles as for any store. A late tile or write alone does not drive a stream away.
- **Other pieces excuse a late one for 250 ms.** A least rate was considered instead. But eight busy readers get only about 40 MB/s each from a
  sound keeper, by estimate, so no rate tells it from a sick one.
- **Only the keeper gets the 50 ms.** The next holder is hedged as before.

Two things failed on the way, and the tests found both:

- The holders that took over a paused keeper's stream soon seemed slow too, and the keeper won the tie. Pieces waited up to 320 ms. A keeper that has
  been overtaken now goes last among the slow.
- With one estimate of latency for all reads, a stream's queue put off a tile's hedge from 10 ms to 121. Long and short pieces now each have
  their own estimate and budget.

On simulated machines, with pieces of 1 MiB (`crates/store/tests/data_path/streams.rs`):

| The keeper | Result |
|---|---|
| takes 5 ms a piece, with 24 asked for at once | all 100 requests go to it |
| is late with one tile | the tile takes 10.5 ms, and all of the next stream goes to the keeper; before, none did |
| is paused or loses power | the pieces in flight take 52 to 67 ms, and it is asked for no more |
| answers pings, but takes 500 ms a piece | 3 pieces of 200 take 51 ms, and the rest under 3 ms |
| takes 40 ms a piece, with 24 asked for at once | 200 pieces take 1.4 s, where it alone would take 8 s |

The price is that the pieces in flight to a keeper that dies wait 50 ms, and not 10.
