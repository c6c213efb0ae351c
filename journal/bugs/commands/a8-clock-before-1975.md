# A8: a clock before 1975 cut a node off

**How it showed.** A node that started with its clock in 1970 could talk to nobody: "certificate not valid yet".

**Cause.** Certificates start in 1975, the library's default, and were checked against the wall clock.

**Fix.** Both ends check them against a fixed date (`os/src/net/tls.rs`). Existing certificates stay good.

**Test.** `guards`: `enrolment::a_clock_in_1970_cuts_no_node_off`.

**Cost.** None.
