# farm-1, SURGE-2: every open for writing asked every other mount

**Who found it.** A tester (a model), on [400 nodes](../../measurements/0.4.0-at-400-nodes.md). Two others showed it on one machine.

**How it showed.** Each of 400 mounts appended a line to a manifest of mode 755, as Python's `os.open` makes it. That took 18 to 31 s, and up to 202 got `EIO`. With mode 644 all were done in 1.2 s.

**Cause.** To give `ETXTBSY`, each open for writing had the leader ask every other mount that had the file open whether it ran it, twice: 2N(N−1) questions, or 320,000.
Rounds were keyed by the caller's session. Only callers that ran the file shared one, and remembered its answer.

**Fix.** For each file and use, the leader keeps the mounts that may have that use (`shard/src/leader/programs.rs`). It begins with all that may have the file open, and drops each that says no.
A mount gets back in by asking for that use, or by naming the file as open after it was out of touch. A round belongs to the file, and all who came before it began share it.
Running and writing now use the same code. A mount reports each `execve`, even if the file has lost its `x` bits since the kernel checked them, so that the list of runners outlasts any change of the file.

| Option | Verdict |
|---|---|
| A clearance for writers, like the one for runners | It ended with the file's version, and so at each append. A refused crowd would still have cost the square. |
| Flags on the watches, with no first round | A holder of the token has no watch, so it needs a table that can never be forgotten. |
| **A list that starts full and may be forgotten** | Chosen. |

A caller that joined its mount's earlier round could also take a "no" from before it had counted its own use. It now asks again if any other mount is left in the list.

**Cost.** None in messages. The leader keeps up to 16,384 lists.

**Left.** The holder of a write token still asks every mount that may write whether it may buffer (CROWD-4).

**Tests.** `programs::a_crowd_that_appends_to_an_executable_file_is_asked_once` and `a_crowd_that_is_refused_shares_its_questions`, in the simulator. Sixty mounts were asked 10,666 and 1,800 questions before the fix. The others in that module check the verdicts.

**Through real mounts.** With the fix, the finders' cases pass on one machine. Fifty mounts made 172 appends a second to a file of mode 755, and none of 2,242 failed. In SURGE-2's, none of 6,000 opens failed, and the longest took 0.3 s. We have not run it again on 400 nodes.
