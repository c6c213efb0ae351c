# user-6: hard links escaped a quota, and `ln` in one directory gave `EXDEV`

## Who found it, and how it showed

An outside tester of users' work (a model). It made versions with `cp -al` under a quota, moved one to a trash directory outside, and deleted it.
The quota then counted none of the 6 MiB that were left, and a file with one name could not be linked beside itself.

## Cause

An inode had one project: that of the last name to be moved or recounted. When that name went, nothing knew where the others were.

## Fix

A name whose project comes to differ from the others' gets a record on the inode's shard (`shard/src/state/links.rs`). The steps of links, renames and unlinks now say which name they concern.
The file counts under a quota while any name is under one, and can be linked wherever it has a name. A file with one name has no such record.

A move is judged accordingly. It adds nothing if the file is counted there already, and replacing one of several names frees nothing.

## Options

| Option | Why not |
|---|---|
| `EXDEV` for moving a linked file | Nobody knows what is below a directory that is moved. |
| A count of names for each project, with no records | A recount may be repeated, or overtaken by another, and cannot tell where a name was counted. |
| Count the tree afresh when such a file loses a name | It walks the whole tree for each deleted version. |

None of them was built.

## What is left

A file with names under two quotas counts under one. Files that were miscounted before format level 8 stay so until their quota is set again.

## Cost

Three bytes in each inode, and a record for each further name of a linked file that changes projects.

## Tests

The simulator's `linked_quotas::*`. Both failed before the fix.
