# A6: `fsck --lost` listed files that were whole

**How it showed.** Three nodes of ten were off, with their disks intact. `fsck --lost` listed their files with no warning, and the
runbook said to restore or delete them.

**Cause.** A holder that did not answer was counted like one that had no copy.

**Fix.** A chunk is lost only if every holder in the map has given a verdict on it. Otherwise its file is reported as
`unreachable_data`; `--lost` leaves it out, says how many such files there are, and exits with 2. The runbook now puts `write-off`,
which takes dead holders out of the map, before `fsck --lost`.

**Test.** `a_file_whose_holders_are_only_switched_off_is_not_called_lost`.

**Cost.** None.
