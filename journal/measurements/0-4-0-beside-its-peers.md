# Release 0.4.0 beside its peers

**The question.** No peer had been timed beside 0.4.0, nor as a user who owns nothing. Which targets does the release meet?

[The benchmarks](../../docs/benchmarks.md) have the medians, and [comparison.csv](../../docs/results/comparison.csv) every run, in order. The figures that they replace are in [the tables of 0.3.0](the-tables-of-0-3-0.md) and [0.4.0 beside 0.3.1](0-4-0-beside-0-3-1.md).

0.4.0 was the commit "Say each known issue by its symptom, trigger and remedy". 0.3.1 was "Name the mended hang in the changelog", and the baseline "Mount the tree: wire the kernel adapter into the node".
Each system ran the main job on a fresh cluster, and then `append`, `locks` and `hotdir` (10,000 entries) for 4 s each, `storm` for 3 s and `stat` for 2 s.

The host's noise favoured us: it took up to 23% of the CPUs in the peers' second round, and at most 9% in a run of 0.4.0.
