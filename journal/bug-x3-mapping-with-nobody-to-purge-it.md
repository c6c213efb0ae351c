# X3: a mapping stays old while daemon and supervisor are both stopped (open)

**How it shows.** Stop both processes, and change the file on another node. Its `fsync` returns after the window, and the mapping goes on giving the old bytes. A supervisor that
is late, or has run out of threads, has the same effect for a shorter time. So has a dirty page whose write-back waits for a stopped daemon, for `sendfile` of that page.

**Why no daemon can mend it.** A load from a mapped page runs no kernel code at all. The page leaves the page table only in `unmap_mapping_range`, which FUSE reaches from
`fuse_reverse_inval_inode` and `fuse_change_attributes`. Both act on a message from a process of ours, and no lifetime is ever checked for a page. So one of our processes must run
between the end of the window and the load, and nothing can make the program wait for that. What remains is worse:

| Option | Why not |
|---|---|
| The writer waits until the node answers | A dead node cannot be told from a stopped one, so its files would never be free again (promise 5). |
| Refuse to map files | Programs could not even be run from the tree. |
| A third process | It can be stopped too, as all are when a machine or a control group is frozen. |

**An aborted connection purges nothing.** Linux 7.3 answers every notification with `EINVAL` once the connection has ended (`fuse_dev_do_write`). So after `umount -f` a mapping stays old until the next start
[kills its program](bug-n4-a-dead-mounts-mapping-stayed-old.md). A node that got `QUIT` did that to itself, and logged each refusal. It now stops serving and purges first, for 200 ms at most
(`lapses::a_node_that_quits_leaves_no_page_in_a_mapping`).

**Test.** `mappings`: `lapses::a_mapping_is_not_old_while_daemon_and_supervisor_are_both_stopped`, which is expected to fail.
