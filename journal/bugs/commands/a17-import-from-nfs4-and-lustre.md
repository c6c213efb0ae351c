# A17: `import` copied nothing from NFSv4 or Lustre

**How it showed.** Every file failed with `cannot copy system.nfs4_acl: Operation not supported`. Linux lists that attribute on every inode of a server that has lists, as Lustre does `lustre.lov`.

**Fix.** What a mount does not store is left behind and counted. So are Lustre's own `trusted.*` attributes, which a mount would store: they change when Lustre moves a file, and it would be copied again.

## A list that cannot be kept

| Option | Why it lost, or won |
|---|---|
| Drop it, and keep the mode | A mode of 644 with `D::temp:r` in its list would open the file to that user. So would a group's bits that stand for a mask. |
| Refuse the file | A studio's whole share may have one named entry. |
| Owner alone, always | Most lists only repeat the mode, and all of those files would need mending. |
| Translate names into a POSIX list | It needs the site's id mapping, and a wrong guess gives access away. Not built. |
| **Narrow the mode** | A class keeps a right only if an entry grants it to the whole class before any entry might deny it to a member. |

An empty list denies everything by the letter. But the RFC has the mode follow the list, so a server that shows 644 beside one is going by the mode, and the mode is kept.
Without `DELETE_CHILD`, each file's own list says who may delete it. The sticky bit is the nearest thing to that. Inheritable entries become a default list, or files made after the move would be open to those who were denied.

Over NFSv3 such a list cannot be seen at all, so a copy could be open to a user whom it denied. `import` refuses a mount of that type, also below its source, unless `--no-hidden-acls` is given.
That costs existing scripts a flag. `a_source_on_nfs3_is_imported_only_if_its_permissions_are_vouched_for` uses an edited mount table. Denials of `stat` and `chmod` are still lost.

## Catching up

[A10](a10-import-skipped-damaged-copies.md) made every run read both sides, which for 60 TB is as long as the first copy. Now a file is read only if it is small, if its ctime is not
older than its copy's, or with `--verify`. The ctime catches a program that sets the mtime back, as far as the two clocks agree. The price is that A10's restore from a backup needs `--verify` for files over
64 KiB. The runbook has that, and each run says how many files it has not read. Reading a sample of each file was not built, since it proves nothing about the rest.

**Tests.** `guards`: `an_import_from_nfs4_*`, `an_import_from_lustre_*` and `a_catch_up_sees_*`. `no_user_gains_a_right_*` compares 20,000 random lists with what a server would answer each kind of user.
The source in these is a small FUSE filesystem that shows the attributes. No real NFS or Lustre server was run: the test machine's kernel has neither client.

## An import into its own source

The check that neither tree is inside the other compared paths. Through a second mount, 1,104 files were copied into themselves for 98 s, until the path was too long.
It now compares the directories above each tree. A bind mount of a subdirectory hides those, and an outside tester (a model) got a tree 2,048 deep that way.
So the walk also refuses to enter the destination, and the import fails. The test is `an_import_through_a_bind_mount_of_its_source_*`, which failed before.
If the bind mount is another daemon's, the two are matched by ctime, which a copy in progress can move between the two looks.
