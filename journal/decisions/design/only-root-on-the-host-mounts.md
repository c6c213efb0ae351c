# Only root on the host mounts

**The problem.** A dozen known issues ended in "if the daemon is not root, or cannot see the caller". Each had been narrowed by code of its own, and none could be closed: FUSE does not say why a request is made, and only `/proc` does.

| Option | Why not, or why |
|---|---|
| A warning | The answers stay wrong. |
| Go on storing, and not mount | The service would never be ready, with the cause far up in a log. |
| A setting in `node.toml` that allows it | It would be copied into production. |
| **Refuse to start, unless `baton dev` has started the node** | `init`, `join` and a reload refuse beforehand too. |

The host's namespaces are known by their fixed inode numbers. Comparing with `/proc/1/ns/pid` says nothing in a container, and on the machine that we test on even root may not read it.
Root must also have the four capabilities that looking at processes and killing them take.

**What each caveat needed.** This was judged from the code and from each test's set-up.

| Gone with the lesser node | Stays, and why |
|---|---|
| N4, N2, N3, F7, K12 | |
| K4, K5 and N10 for hidden callers | through `io_uring`, whose flags, buffers and credentials `/proc` does not show |
| K8 and N11 for hidden callers | for chrooted ones, and the forms that depend on time |
| F13 outside the namespace | for files that were open, and for an orphan whose birth was missed |
| N12 for hidden callers | during a reload, and for names that are spelt alike |
| W8 for calls by name | through a descriptor |
| P6 for a user's mounting node | for any port above 1023 |

**Deleted.** The user namespace that gave such a node a copy of its mount (K12), since `baton dev` never passes `--mount`, and the wait for an owner to remove a dead mount, which is now an error.
So are the seven expected failures that needed such a node, and the test of that copy. Sleeves, `fusermount3` and the fallbacks for hidden callers stay: `baton dev` needs them, and a security module can hide a process even from root.

**Test.** `mounting::only_root_on_the_host_may_mount_unless_baton_dev_starts_the_node` in `guards`, which failed with 0.1.0.
