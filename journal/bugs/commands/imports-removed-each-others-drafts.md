# Two imports removed each other's drafts

**Found by** an outside tester (a model), as a [lead](../../audits/leads-about-locks-and-security.md).

**How it showed.** Two runs of `baton import` into one directory both named files that they had failed to copy, and exited with 1.

**Cause.** On entering a directory, an import removes the drafts that an interrupted one has left. It cannot tell them from those of one that is running.

**Fix.** An import whose finished draft has gone makes it again. Each import clears a directory once, so that ends. It also accepts that the other has already removed a draft, or made a directory.

| Option | Why not |
|---|---|
| Lock the destination | A lock on a directory holds on one node only, and one destination may lie inside the other |
| Lock each draft | It costs a round trip for every file, and a symbolic link cannot be locked |
| Spare young drafts | A prompt second run would leave an interrupted one's behind |

**Test.** `guards`: `import::an_import_outlasts_another_that_takes_its_draft_for_a_leftover` failed before.

## Hard links

**How it showed.** Two imports of 30 directories with links between them ran at once, from two nodes, eight times. In two rounds both failed and left the links apart, and four left drafts behind.

**Causes.** Each import makes its own copy of a file with several names. A rename of one link over another to the same file leaves both, and so left the draft. By reading, the draft of a symbolic link or special file could also go before it was finished.

**Fix.** After its walk, an import looks at every such name again. If they are apart it links them all to the copy of the least name, and looks again, so two imports choose alike and the last one to change anything sees the result.
A draft that has gone is made again at whatever step, and a link's draft is always removed. All of 20 rounds then passed.

Walking the whole tree again was the other choice, but two walks may choose different copies each time.

**Cost.** One more lookup of each name of a file that has several.

**Test.** `import::an_import_joins_the_hard_links_that_another_has_parted` failed before.
