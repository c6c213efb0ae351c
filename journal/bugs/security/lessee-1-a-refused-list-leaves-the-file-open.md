# lessee-1: a refused access control list leaves the file open

**Symptom.** With [confined lists](../../decisions/speed/a-tree-with-no-access-control-lists.md#confined-lists) and one dead mount, the owner's `sed -i` warned, exited with 0, and replaced a file that had a list with one that had none.
The user whom the list denied could read it, and the group had gained the mask's rights. `mv` from another file system did the same, and deleted its source. It happened in 2 of 2 tries, and not without confinement.

**Cause.** Confinement barred every inode's gain of a list while a mount was absent, with `EAGAIN`. We had thought of a gain as an operator's rare `setfacl`. But a program that saves by a temporary file and a rename makes one each time.
gnulib sets the mode first, mask and all, and `sed` and `mv` only warn if the list is then refused. With every mount up, each such save slowed the whole tree for ten minutes instead.
A directory with an access list could not be given a default one either (lessee-2), though the manual said that it could.

| Option | Outcome |
|---|---|
| Let an inode gain a list if no other mount has been shown it | Not built. It fails again once another node lists the directory during the save, or the leader changes. The leader's knowledge would also have to pass through the log, and hold until the commit. |
| Wait for the absent mount | Not built. A farm nearly always has one, so every such save would hang. |
| Warn in the manual | It leaves the hole. |
| **Remove `baton acls confine`** | Chosen. It had not been released. `cache_acls` gives the speed, and keeps permissions exact. |

A design that returns must never refuse a list in a tree that has some.

## The tree's first list

0.4.0 still refused the very first list while a mount was absent. A tester (a model) showed that `mv` from another file system then exits with 0, and the denied user reads the file.

**Fix.** A mark now ends once its session's expiry has settled (`end_absent_marks`). By then the mount's supervisor or sentry has dropped every cached answer, since dropping attributes drops lists too.
A mount that is out of touch lets its kernel cache no new one. The council logs the commands of `baton acls allow` and then of `survey`, so no format changes, and the tree is quick again once it has no list.

**Wrong guess.** We thought that the supervisor needed a new duty, and the daemon a task that drops the answers in an outage. The supervisor already does it for both.

A new tester (a model) found [one more way](sequel-3-the-first-list-beside-a-starved-node.md), which is mended too.

**Cost.** Beside a mount that has just gone silent, the first list waits about 10 s. Beside a starved one it waits with no limit, and `baton status` names the node.

**Tests.** In the `coherence` suite, `acls::mv_brings_the_first_list_in_while_a_node_is_dead`, `a_node_that_is_cut_off_does_not_deny_the_first_list` and `nor_does_one_whose_daemon_is_stopped`.
In the simulator, `acls::it_waits_for_a_silent_mounts_session_to_end_and_is_then_set`. They replace the tests that pinned `EAGAIN`.

## What is left

While all three of a node's processes are frozen and its programs are not, `fgetxattr` there can miss the tree's first list, as in [K11](../caches/k11-old-access-control-list.md). Permissions stay exact.
Caching nothing is the only cure, and makes the main job 30 times slower. `acls::fgetxattr_shows_the_first_list_on_a_node_whose_processes_are_all_frozen` shows it.
