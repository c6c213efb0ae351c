# programs-2: stores are dated when they are saved (open)

**Found by** an outside tester of real programs (a model).

**How it showed.** A source was edited between a mapped output's last store and its `close`, and `make` took the output for the newer. An mtime that another node had set after a store was undone by the `close`.

**Cause.** `fuse_page_mkwrite` sends no request, so the daemon first hears of a store at its write-back, and dates it then. POSIX allows that.

**No fix has been built.**

| Option | Drawback |
|---|---|
| Write the pages back at each `stat` | A store that nobody looks at is still dated late, which is the case of `make`. |
| Date a store by when its page was last read or written back | A source that is edited through an old mapping would look older than its output. |
| Have a change of mtime take the owner's pages | It mends only the second form, and [loses direct I/O](bug-k4-waiting-for-pins-before-a-yield.md) into them. |

**Test.** `mappings`: `stores::saving_a_store_leaves_the_time_that_its_node_has_shown`, which is expected to fail.
