# programs-6: a large append from a mapping is torn on a healthy node (open)

**Found by** an outside tester of real programs (a model).

**How it showed.** An `O_APPEND` write returned 1 of its 3 MiB after 5 s, with no fault, and 2 of 24 MiB after 10 s, beside one death. That part stayed in the file, with another node's line after it.
The count is true, but a program that writes the rest leaves a split record. Each form showed in 4 runs of 4.

**To repeat it.** On five storage nodes, either of these:

- Save files `a` and `b` of 3 MiB. Node 0 maps `a`, and node 1 maps `b`; neither touches its mapping. At one instant each appends its whole mapping to the other file, in one `write`. Half a second later node 2 appends a line to each file.
  With no third appender the calls only stall, for 5 or 10 s. If two other files are mapped, all is well.
- A workstation saves `source`, of 24 MiB. Node 0 maps it, and loads the first 2 MiB. The workstation writes 9,000 bytes at its start, and its daemon is killed before any `close`. Node 0 appends the whole mapping to `log`,
  and 3 s later node 1 appends a line there. With no kill the append is whole.

**Cause.** The call keeps its target's write token between pieces of 1 MiB. The kernel faults the next piece in, and that read waits for the source's token: both callers' stacks showed `filemap_fault` under `fuse_direct_io`.
After `PAUSE_MAX`, `client/src/pieces.rs` gives the token up, and `fuse/src/ops/appends.rs` refuses the next piece. Anything else that holds a fault up for 5 s, such as swap or slow NFS, should do the same.

**Not fixed yet.** The fix to try: gather a call's pieces without the token, and append them together. Keeping the token for longer would only lengthen the first form's deadlock.

**Test.** `calls`: `appends::large_appends_from_mappings_of_each_others_targets_are_whole`, which is expected to fail. It has the first form.
