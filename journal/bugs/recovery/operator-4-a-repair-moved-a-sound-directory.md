# operator-4: a repair moved a sound directory to `lost+found`

**Found by** a tester of the operator's tools (a model), on 0.4.0 with real processes.

With no fault, a job moved `a` into `b` and back, and `b` into `a/still/deep` and back. A slow `fsck` said that `still` was detached, and `--repair` moved it to `lost+found`.

## Cause

A survey read `a` while it was in `b`, and `b` while it was in `deep`, and saw a loop that never existed. A flaw counts if three surveys agree on it, but each member's flaw had only its own version, and `still` never changed.

## Fix

The flaw has the version of every member of the loop, so surveys agree only on a loop that stood still as a whole. The repair also leaves a loop alone if any member was seen in a transaction.
The other flaws were read for the same mistake. Each rests on one inode's version, or on an inode that is gone for good.

It costs nothing on a sound tree. The test is `surveys_do_not_agree_on_a_loop_whose_members_have_moved_between_them` in `fsck/src/tests.rs`.
