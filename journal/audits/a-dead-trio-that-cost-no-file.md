# A dead trio that cost no file

**Found by** CI, once: `when_a_trio_dies_for_good_only_its_files_fail_and_fsck_lists_them` ended at
`baton fsck --lost > listed && exit 1`. All 200 files read back right, and fsck listed none.

**Cause,** in the test. Its first try killed nodes 0, 1 and 17 for five seconds. A trio with one copy left is repaired after four, so any that had two of those
got two new members, just before they returned. A former member keeps its chunks until three members have verified theirs, and looks only every five seconds.
The second try killed 4, 10 and 12 within two. After the write-off, the former members handed the chunks over, as they should. So nothing was lost.

**Fix.** Each try first writes its file anew, so that only the present members have its chunks. The assertions are the same.

**The cause was at first a guess.** A reviewer (a model) then forced it on 20 real nodes: kill two holders of a file until the trio has moved, restart them, wait until `status` is safe,
kill the three members, and write them off. Each line is one run.

| | Files that failed | `fsck --lost` |
|---|---|---|
| as the test was | none | none, as in CI |
| with the file written anew before the last kill | that file, and two others | the same three |

CI's logs do not name the trio's members, so that run is matched by its times and its outcome only.
