# A1: `import` let a user read and write any directory as root

**How it showed.** While root imported a tree, a user replaced a directory of theirs with a symlink. In the source, private files
were then copied to where the user could read them. In the destination, the user's files were made outside the tree.

**Cause.** Every call took a whole path, and so resolved it afresh.

**Fix.** Each name is looked up once, in a directory that is held open, with `O_NOFOLLOW`. Everything else is done to that descriptor
(`tree/held.rs`). A file that is already in the destination is never changed in place.

A relative of it needs no race: a user renames root's directory aside in the source and makes their own under its name, and the next
import gives them the copy, with root's files in it. So a directory's copy changes hands only if all that it holds came from the original.

**Tests.** `guards`: `import::a_symlink_that_is_swapped_in_leads_nowhere`, which holds the import still with a file lease, and
`import::a_directory_is_not_handed_over_with_the_files_of_another`.

**Cost.** Two descriptors for each level, and `/proc` must be mounted. A directory that has both a new owner and deleted files is
reported as a failure until the administrator has dealt with its copy.

**Found in review.** The user could also put a public directory of root's under the private one's name, and the copy was then made public with the
private files in it. So the same rule and the same cost apply when a directory's permissions widen (`import::a_directory_is_not_opened_up_with_the_files_of_another`).
