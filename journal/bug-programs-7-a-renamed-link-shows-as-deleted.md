# programs-7: a hard-linked file that is renamed on its own node shows as deleted (open)

**Found by** an outside tester of real programs (a model).

**How it showed.** `/proc/PID/exe` gave `sleep (deleted)` for a running program that had been renamed, in 4 runs of 4. `/proc/self/fd` does the same. Unlike [names-6](bug-names-6-an-open-files-old-path.md), the rename is on the same node.

**To repeat it.** Node 1 makes `sleep`, and links it to `twin`. Node 0 calls `stat` on `twin`, runs or opens `sleep`, renames it to `new`, calls `stat` on that, and reads the link in `/proc`. It is right if the file has one name, or if node 0 made both.

**Cause,** by reading. The rename's lookup gets a spare node id (`fuse/src/ops/names.rs`), so the kernel drops the name that the program holds.

**Not fixed yet.** The fix to try: give a spare id only once the rename's two names prove to be one file.

**Test.** `calls`: `renames::an_open_file_with_two_names_has_its_new_path_after_a_rename_on_its_own_node`, which is expected to fail.
