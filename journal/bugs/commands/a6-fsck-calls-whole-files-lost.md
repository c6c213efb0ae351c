# A6: `fsck --lost` listed files that were whole

**How it showed.** Three nodes of ten were off, with their disks intact. `fsck --lost` listed their files with no warning, and the
runbook said to restore or delete them.

**Cause.** A holder that did not answer was counted like one that had no copy.

**Fix.** A chunk is lost only if every holder in the map has given a verdict on it. Otherwise its file is reported as
`unreachable_data`; `--lost` leaves it out, says how many such files there are, and exits with 2. The runbook now puts `write-off`,
which takes dead holders out of the map, before `fsck --lost`.

**Test.** `a_file_whose_holders_are_only_switched_off_is_not_called_lost`.

**Found in review.** Three more ways to list a file that was not lost, each with a test beside that one:

- Every copy of a chunk was damaged, but only in a part that the file no longer had.
- The copies were damaged in different blocks, and the stores had not yet pieced them together. For both, `fsck` now looks for each block that the file
  names before it calls a damaged chunk lost.
- A lost file with a newline in its name was printed as two paths, which could be those of whole files. Paths are now escaped.

`status` still says "lost" while any named chunk has no whole copy and cannot be mended. A plain `fsck` names such files.

**Cost.** `fsck` reads a chunk that has no good copy block by block. A shard's scan gives each extent's range, in wire version 4.
