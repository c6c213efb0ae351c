# R7: one full disk gave `ENOSPC` on healthy nodes

**How it showed.** Another program left 20 MiB on one disk of five. Programs on the other nodes had a dozen calls fail.

**Cause.** A leader whose own disk was down to its reserve refused to grow until it had handed over.

**Fix.** [R1's rule](r1-filling-the-cluster-stops-it.md): growth is refused only when a group cannot do without the full disk. A disk that stays full
[counts as silent](r4-a-shortage-stops-storage-for-good.md) from the first write that has to wait, and is replaced.

**Test.** `shortages`: `filled::one_disk_that_is_down_to_its_reserve_costs_the_others_no_error`.
