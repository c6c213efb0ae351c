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

## What is left

A file knows only the last name that it was given. If it has others, or that one has gone, or the walk meets a move or gets no answer, the link is let through as before. The file is then counted like any that a move has left on both sides.
