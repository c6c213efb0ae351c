# leads-6: `--restore-lost` brings back the wrong directory after a swap (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** After the last pass came `mv shot old; mv new shot`, and then the loss of that directory's shard. `shot` came back as a copy of `old`, with exit status 0.

**Cause,** by reading. The repair's record has only the name, which `mirror/src/restore.rs` looks up by path.

**Fix to try.** Record the lost inode's number, and look that up first.

**Test.** None yet.
