# steward-1: a sparse file that had become small failed every backup

**Found by** an outside tester of the operator's tools (a model).

**How it showed.** A file of 8 TiB, nearly all holes, was backed up and then overwritten with a few bytes. From then on each night exited with 22 and copied nothing. At 1 TiB the vault read all the holes.

**Cause.** Over a remote shell, `rsync` sums the receiver's old copy in order to send only differences. [The fix of keeper-1](keeper-1-holes-were-read.md) let such files reach the vault, and thought only of the sender's holes.

**Fix.** `-W`: a changed file is sent whole.

**Cost.** More traffic to the vault for large files that change a little.

**Test.** `the_backup_reads_no_hole_of_a_file_that_has_since_become_small`, which fails without the fix.
