# A recount anywhere let hard links cross a quota's edge

**Found by** an outside tester of quotas (a model), as a lead.

**How it showed.** In the simulator, just after a deep tree had been moved into a quota, links into and out of that quota succeeded. The manual promises `EXDEV`.

**Cause.** During a recount two inodes of one tree can have different projects. So while any shard was counting, no link was refused.

**Fix.** If the projects differ then, the leader walks up from the file and from the directory, each to its nearest quota. It refuses the link if the two ways share no directory (`shard/src/leader/quotas.rs`). That needs level 8.

| Option | Why not |
|---|---|
| Wait for the recounts to end | A stream of moves anywhere would hold the link up, with its directory locked |
| Excuse only the projects that a recount is between | Most recounts begin or end outside any quota, as does one side of most such links |

**Cost.** One request for each ancestor, only for a link whose projects differ during a recount.

**Test.** The simulator's `recounts::a_recount_lets_no_link_across_an_edge_and_refuses_none_within_one` failed before.

## Files whose last name cannot tell

A file knows only the last name that it was given. If it had others, or that one had gone, or the walk met a move or got no answer, the link was still let through.

**Fix.** Such a link now waits until the projects agree, or no shard is counting. After 5 s it gives `EXDEV`.

**Cost.** Beside an endless stream of moves, each such refusal takes the 5 s. And a link within one tree is refused if the file's last name is gone or outside, and the recount takes over 5 s to reach its other one.
We chose that error over a link that the manual forbids, since programs answer `EXDEV` by copying. To find all of a file's names would need an index of them, which was not built.

**A wrong guess.** We had trusted the reports to say whether any shard is counting. They can all say no while a recount passes between two shards, and one seed then refused a link within one tree.
So the walk now comes first in any case, and the wait ends only after two such answers in a row.

**Test.** `a_recount_lets_no_link_across_an_edge_though_the_files_last_name_cannot_tell`.
