# Fuzz targets are ordinary tests, beside their decoders

**Problem.** Only network messages were fuzzed, blindly, through a real cluster. Nothing tried what comes from a disk, and a
blind fuzzer cannot get past a checksum anyway.

**Options.** None of the others was built.

- `cargo fuzz`, with a crate of targets. Every decoder would have to be public, and the corpus is stored as files, which go
  stale with each change of format. Formats changed many times a day.
- Compile the checksums out when fuzzing. That puts a switch in the shipped code at each place where it matters most.
- A test named `fuzz_*` in the decoder's own crate, which makes its examples with the real encoder and writes good checksums
  itself. `cargo test` gives it a fixed set of blind mutations; `scripts/fuzz` builds the same test with coverage and hands
  it to libFuzzer.

We chose the third. The harness is 170 lines, and needs neither a nightly compiler nor an installed tool. The blind runs add
about 3 s to the tests. The guided build takes over two minutes, which is why it is not among them.

**What it found.**

- Blind, in its first 300 inputs: a log record with a good checksum whose counters contradicted each other made recovery
  panic. Recovery now checks them, and reports a corrupt log.
- Guided, after about 2,900 inputs: three bytes that change the geometry in redb's header. We checksum every page, but had
  trusted the header to look after itself. That part of it has no checksum, and with it changed redb reads *sound* pages as
  other pages, which our checksums cannot see. It happened to panic; it could have answered wrongly. The geometry now has a
  checksum of ours.
- Guided: a setting whose value looked like one of the template's blanks made `init` write a file that it could not read.
- By reading, on the way: we caught redb's panics on a bad header with `catch_unwind`, but the node's panic hook ends the
  process first. It worked only in tests.

Each of the 23 targets has run guided for 200 s, on a busy machine. The small ones took millions of inputs.

**What is weak.** The two targets that start a whole simulated cluster for each input manage about ten inputs a second. They
are there for what lies behind the decoders, and need hours to be worth much.
