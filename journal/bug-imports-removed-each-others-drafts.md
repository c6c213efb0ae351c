# Two imports removed each other's drafts

**Found by** an outside tester (a model), as a [lead](leads-about-locks-and-security.md).

**How it showed.** Two runs of `baton import` into one directory both named files that they had failed to copy, and exited with 1.

**Cause.** On entering a directory, an import removes the drafts that an interrupted one has left. It cannot tell them from those of one that is running.

**Fix.** An import whose finished draft has gone makes it again. Each import clears a directory once, so that ends. It also accepts that the other has already removed a draft, or made a directory.

| Option | Why not |
|---|---|
| Lock the destination | A lock on a directory holds on one node only, and one destination may lie inside the other |
| Lock each draft | It costs a round trip for every file, and a symbolic link cannot be locked |
| Spare young drafts | A prompt second run would leave an interrupted one's behind |

**Test.** `guards`: `import::an_import_outlasts_another_that_takes_its_draft_for_a_leftover` failed before.

## What is left

By reading, and not seen: each import may make its own copy of a file with several names. One then reports that its copy was replaced, or the names end up on different copies.
The draft of a symbolic link or special file can also go before it is finished, which is reported. Another run mends all of these.
