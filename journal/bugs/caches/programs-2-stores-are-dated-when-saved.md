# programs-2: stores are dated when they are saved (partly fixed)

**Found by** an outside tester of real programs (a model).

**How it showed.** A source was edited between a mapped output's last store and its `close`, and `make` took the output for the newer. An mtime that another node had set after a store was undone by the `close`.

**Cause.** `fuse_page_mkwrite` sends no request, so the daemon first hears of a store at its write-back, and dates it then. POSIX allows that.

**Fix for the second form.** A change of mtime first has the owner of the file's pages save its stores, as an `fsync` does. The pages stay. That takes level 8.

**Cost.** A round trip if no token covers the file, and one more if another node owns its pages. The call then waits for a dead owner's lease.

**The first form is open.** The first of these was built, in the commit "Try saving a mapping's stores at each stat", and removed:

| Option | Drawback |
|---|---|
| Write the pages back at each `stat` | The test below passed. But an output that nobody had looked at was still newer than a source that was edited after its last store, which is the case of `make`. And `ls -l` would save a whole mapping. |
| Date a store by when its page was last read or written back | A source that is edited through an old mapping would look older than its output. |
| Have eBPF note when each page becomes dirty, and date the write-back by that | Other nodes read the old bytes until the write-back. What they build meanwhile would look up to date for good. |
| Write each page back as soon as it becomes dirty | A program that keeps storing would stream its whole mapping to three disks, again and again. |

**Tests.** `mappings`: `stores::saving_a_store_leaves_a_time_that_another_node_has_set_since` failed before. `saving_a_store_leaves_the_time_that_its_node_has_shown` is expected to fail.
