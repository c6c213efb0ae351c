# Judging half an hour of faults

**Problem.** Two soaks got no verdict, because the search for an order of modes and times ran for over 20 minutes. A `chmod` that failed may take effect at any later time, or never.
Faults leave many of them, there are only 64 modes, and each fits in any state. So whenever the search had guessed an order wrongly, it tried subsets of them before it took the guess back.

**Change.** A model may now say that an operation overwrites the state. An unanswered one is placed only where the next operation can depend on it, one stands for all that are alike,
and they are tried after everything else. The search is still complete, so no verdict changes, and neither did its budget. The other models search as before.

**Checked.** `crates/check/tests/search.rs` compares it with trying every order, and with the plain search on longer histories. With 640 lost writes it accepts ten returns
to a value that ten of them had, and finds the eleventh.

A real soak then left about 70 unanswered changes of each attribute. The old search had not ended after 40 s on its first 25 minutes. The new one takes under a second, and the whole
history is judged in 24 s. With one late `stat` of each attribute changed to the value before, it reports exactly that call.
