# CROWD-3: when every node removes its own directory, they stall each other

**Found by** a tester (a model), on 0.4.0.

**Seen.** Forty mounts that had seen all the directories took 11.5 s, with five new terms and 11,661 questions to the council.

**Cause.** Each `rmdir` was pushed by itself to every mount, which asked about it several times, and needed the parent's lock that its own `rmdir` held. Each late push polled the council by itself.

**Fix.** A mount has its kernel forget the directory, which takes no lock and no question, and looks the name up only if that fails. Pushes go in batches.
All pushes to one mount share one watch for its silence, which asks the council only after a probe has gone unanswered. [The decision](../../decisions/speed/news-of-names.md) has the numbers.

**Tests.** `crowds::each_removes_its_directory_which_all_have_seen` in the suite `calls`, which was expected to fail. The simulator's `name_crowds::the_council_is_asked_*`.
