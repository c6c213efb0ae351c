# names-6: `/proc/self/fd` gives a renamed file's old path (open)

**Found by** an outside tester of names (a model).

**How it showed.** Another node renamed a file that was open here. Its link in `/proc/self/fd` kept the old name, and read as deleted once that had been looked up.

**Cause.** The link reads the kernel's own tree. A lookup moves a directory there, but gives a file a second name, so only directories' moves are followed.

**No fix has been tried.** It would take a push for each rename of an open file, and on each mount a rename for the kernel alone, as `ops/exchanges.rs` makes. That needs both parents' locks.

**Test.** `coherence`: `places::an_open_files_path_follows_a_rename_by_another_mount`, which is expected to fail.
