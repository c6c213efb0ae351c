# CROWD-4: writing a file that the same nodes had open for reading cost the square

**Found by** a tester (a model), on 0.4.0.

**Seen.** Forty appends took 4.1 to 6.5 s, against 0.25 s with no reader, and 3.7 N² messages.

**Cause.** Beside a local reader a write demands the write token, so the mounts go in turn. Each holder asked all others whether it might buffer. Each commit refreshed them all, and each of those sent a `Stat`.
At each release, all who demanded the token put that into the log, and all but one in vain.

**Fix.** Demands wait in a line. While there is one, or the file has rival writers, the leader refuses leave to buffer with no question. A settlement takes its place in that line, and so shares one round of refreshes with
all who were in it. The refresh carries the attributes. See [one file that all change](../../decisions/speed/one-file-that-all-change.md).

**Cost.** The first writer's `close` waits for those behind it, for half a second at most. The writers still go in turn.

**Tests.** In the suite `calls`, the three of `crowds` whose names end in `all_have_open_for_reading`. In the simulator, `shared_files::writers_that_hold_the_token_in_turn_share_their_refreshes_and_ask_nobody` and
`each_release_of_the_write_token_lets_one_demand_into_the_log`.
