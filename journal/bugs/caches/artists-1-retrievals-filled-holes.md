# artists-1 and artists-2: saving a closed file's stores filled its holes, and took a commit for each page

**Found by** an outside tester of mappings (a model). No release had them.

**How they showed.** A program mapped a sparse file of 16 MiB, closed it, read the mapping and stored one byte. Another node's `fsync` took 22 s, and the file then took 16 MiB and overran its quota. For a dense file, `syncfs` took 8 s.

**Cause.** Such pages are [retrieved](l1-a-tripwire-for-syncfs.md#the-daemons-own-opens), and each was served as a write-back. That takes a page of zeros over a hole for a store, and waits for its own commit if a mapping has outlived its descriptor. But a retrieval brings clean pages too, and no `munmap` waits for it.

**Fix.** A retrieved page that equals its twin is skipped, and none waits for a commit (`fuse/src/ops/mappings.rs`). The caller commits them together. A page that is dirty stays so, and its own write-back still fills its hole.

**Tests.** `mappings`: `stores::saving_one_store_of_a_closed_file_leaves_the_holes_that_were_only_read` and `saving_the_stores_of_a_closed_file_takes_no_commit_for_each_page`. The first failed before. The second allows 1,024 requests: it took about 1,370 before, and takes about 10.
