# reports-6: a restore to a name that ends in a slash makes a file of that name (open)

**Found by** a tester (a model).

**Seen.** `baton restore f --to old/`, where `old` did not exist, made `old` a regular file. It was first seen on 0.3.1.

**Cause.** It has not been traced. The trailing slash seems to be dropped as the path is parsed.

**Fix to try.** Refuse such a destination for anything but a directory.

**Test,** which is expected to fail: `restores::a_destination_that_ends_in_a_slash_does_not_become_a_file`, in the suite `guards`.
