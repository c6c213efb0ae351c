# P4: a user read the join token, and became a storage node

**How it showed.** A user read the token from `/proc/PID/cmdline` of root's `join`, joined too, and evicted a node.

**Cause.** The token was an argument.

**Fix.** `join` takes it from `--token-file` or standard input, and asks for it on a terminal. An argument is refused, with the advice to make
a new token. The invitation shows the command and the token apart.

**Test.** `guards`: `enrolment::a_token_on_the_command_line_is_refused`. The test in `enrol.rs` now passes its tokens in the new ways.

**Cost.** Scripts that call `join` must change.
