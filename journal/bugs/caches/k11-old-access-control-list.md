# K11: `getxattr` gave an access control list that had been replaced

**How it showed.** 97 of 100 lists were old after another node had set them. Permission checks were right.

**Cause.** The kernel keeps a list with no lifetime, and `getxattr` does not look at the attributes first. We handed lists out with no token, and left them when the window ended.

**Fix.** The attributes are dropped before each reply that carries a list, and the kernel then keeps nothing. So no list can be old, even while the daemon and its supervisor are both stopped.

**Cost.** A request and a notification for each check of permissions by someone who is not the owner.

**Tests.** The three on such lists in `coherence/evictions.rs`.

## It came back with lifetimes

[Lifetimes of attributes](../../decisions/design/attribute-lifetimes.md) let a list stay beside them, to be dropped as the window ended. With daemon and supervisor both frozen or dead, nobody dropped it.
`vfs_get_acl` checks no permission and no time, and reads the cache that checks of permissions use. So the only whole cure is that the kernel keeps no list.

| Option | Verdict |
|---|---|
| Keep none for an inode that is open | `getxattr` of `/proc/self/cwd`, or through a path descriptor, still asks nothing |
| Decline `FUSE_POSIX_ACL` | The kernel then checks modes alone |
| Drop the attributes before each reply, as above | Right, but each stranger's walk masks the lifetimes that the owner uses. It is what files get, and any directory for which the next fails |
| **Have a thread of ours call `statx` with `AT_STATX_FORCE_SYNC`, and refuse its request** | `fuse_update_get_attr` forgets the lists before it asks, and an error leaves the lifetime running |

Opening an inode by its id expires its name, so the descriptor is kept until the lifetime ends. That is done only for directories, which the renewer holds open in any case.

| Requests of a warm call, below three directories | Owner | Stranger | Stranger, with `cache_acls` |
|---|---|---|---|
| `stat` | 0 | 3 | 0 |
| open, read, close | 2 | 7 | 2 |
| listing | 4 | 7 | 5 |
| open, append, close | 4 | 8 | 5 |

Those are from one run of the `requests` suite. It does not count our own thread's request, of which there is one for each directory. Times were not measured here.
The former behaviour stays as the setting `cache_acls`, which is off because of this bug. With it, `attributes::with_cache_acls_fgetxattr_*` is expected to fail.

**Tests.** In `coherence`, `attributes::fgetxattr_shows_a_new_access_control_list_on_a_node_that_is_frozen` failed before. `an_owners_walk_costs_no_request_just_after_another_users` guards the lifetimes.

## Since 0.4.0

A tree with no list [lets the kernel cache that](../../decisions/speed/a-tree-with-no-access-control-lists.md). In any other, [a notification has replaced our thread](../../decisions/speed/checks-in-a-tree-with-access-control-lists.md).
