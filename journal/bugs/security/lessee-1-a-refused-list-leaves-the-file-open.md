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

## What is left

The tree's very first list is still refused while a mount is absent. Nothing in the tree has a list to lose then, but by reading, `mv` of a file with one from another file system drops it with a warning. `baton acls allow` beforehand prevents that.
