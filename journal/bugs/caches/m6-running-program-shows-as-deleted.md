# M6: a running program showed as deleted

**How it showed.** A tool is copied onto the tree and started. Another node lists the directory, and `/proc/PID/exe` ends in ` (deleted)`.

**Cause.** Any recall of a file's name dropped it from the kernel, though a name that was just made is recalled as soon as another node looks.

**Fix.** Files' names are expired, as directories' were, so the kernel keeps one that the next lookup confirms. That is safe since [N1's fix](../names/n1-late-lookup-revives-a-name.md).

**Cost.** A replaced file's pages stay until the next lookup or the census. Kernels before 6.2 cannot expire a name, and keep the bug.

**Test.** `an_open_file_does_not_show_as_deleted_because_another_mount_lists_it`, in `coherence/evictions.rs`. It is listed as an expected failure
for those kernels, though it has not been run on one.
