# After a pause: calls waited behind the refresh of fenced files (partly fixed)

**Found by** [the checker on a starved machine](the-farm-again.md#the-checker-on-a-starved-machine). An outside tester of stress (a model) made it repeat.

**How it showed.** A node paused for 15 s with 20,000 dirty files, and then had a twentieth of a core. Reads of its other files were still waiting 65 s after the pause.

**Cause.** The gate opens once every open file has been refreshed, which takes a request to its shard and often a knock. The supervisor's holders started over 1,000 of those at once, ahead of any program's call.

**Fix.** A file whose handles are all fenced, and cannot read, is treated as closed (`is_only_open_in_vain`, `client/src/watch.rs`). Its next `open` gives the kernel its size.

**Wrong guess.** We first skipped such files only in the two loops that catch up. The count of requests did not fall, since the holders asked too.

**Cost.** None.

**Test.** `mappings`: `crowds::a_node_that_comes_back_does_not_refresh_the_files_that_it_can_no_longer_write`, which counted 205 requests for 200 files before.

## What is left

The finder's case still failed in 3 runs of 3, with a development build on an overloaded machine. The waiting reads ended 15 s and 27 s after the pause in two, and calls later stalled again for over 10 s.
In the other they were still waiting after 65 s. In two profiles the largest items were passes over all open files, such as `review_stakes` and `locked_handles`. We did not find the cause of the later stalls.

A fenced descriptor that can read still reaches the kernel's size and pages, so its file is refreshed as before.
