# Judging half an hour of faults

**Problem.** Two soaks got no verdict, because the search for an order of modes and times ran for over 20 minutes. A `chmod` that failed may take effect at any later time, or never.
Faults leave many of them, there are only 64 modes, and each fits in any state. So whenever the search had guessed an order wrongly, it tried subsets of them before it took the guess back.

**Change.** A model may now say that an operation overwrites the state. An unanswered one is placed only where the next operation can depend on it, one stands for all that are alike,
and they are tried after everything else. The search is still complete, so no verdict changes, and neither did its budget. The other models search as before.

**Checked.** `crates/check/tests/search.rs` compares it with trying every order, and with the plain search on longer histories. With 640 lost writes it accepts ten returns
to a value that ten of them had, and finds the eleventh.
