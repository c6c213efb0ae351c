# Release 0.3.0 beside its peers

**The question.** [The first timing of 0.3.0](what-0-3-0-gained.md) borrowed its peers' figures from an older run. What are the ratios when all take turns?

**The answer** is in [the benchmarks](../docs/benchmarks.md), with the method, and every run is in [comparison.csv](../docs/results/comparison.csv).

Paced `shot` ran straight after the flat-out run, where its p99 was 136 to 298 ms. One run of `baton bench` on a fresh cluster had 104.
