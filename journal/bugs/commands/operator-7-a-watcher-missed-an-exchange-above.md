# operator-7: a watcher missed an exchange above its path

**Found by** a tester of the operator's tools (a model), on 0.4.0 with real processes.

`/show/current` was swapped with a symbolic link by `RENAME_EXCHANGE`. A watcher of `/show/current/frames` heard nothing.

## Cause

An event above the path was shown only if its entry was a directory that had moved. An exchange's entry is what came to the name, and not what left it.

## Fix

Every exchange of a name above the path is shown. A watcher may now hear of two files being exchanged where its path would need a directory.
The restore of a directory above the path looked like the same mistake, but it ends with a rename, which was already shown.

The test is `feed::a_watcher_hears_when_a_directory_above_it_is_exchanged_with_a_file`, in the simulator.
