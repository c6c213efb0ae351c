# Unlinked files are freed in seconds, after a census of the mounts

**Problem.** Opening a file sends nothing to its shard, which is why a warm open is fast. So the shard cannot know whether an
unlinked file is open, and the design keeps each for ten minutes. The `render` task unlinks a 1 MiB frame each time: at 150
tasks a second that is 280 GB of dead copies. And a full cluster would stay full for ten minutes after a clean-up.

**Options.**

1. Free at once if only the unlinker was ever shown the file. It fails for whatever was listed or read elsewhere, and a new
   leader knows nothing.
2. Make a read token stand for "open". Contended files have no tokens, and a new term voids them all.
3. Ask every mount, a few seconds after the unlink, which of a batch of orphans it has open.

**Choice.** 3. It covers every file and adds nothing to any call. It is only a short cut: if a mount does not answer, the ten
minutes apply as before. Five nodes on one busy machine, 300 files of 1 MiB, `rm -r` on another mount:

| seconds after | 0 | 5 | 10 | 20 |
|---|---|---|---|---|
| inodes of files | 300 | 0 | 0 | 0 |
| garbage that the stores list, MiB | | 900 | 0 | 0 |
| `du` of all disks, MiB | 906 | 907 | 907 | 4 |

**The races.** A mount may open the file just after it has said no. So it drops its cached attributes when it answers, and
any query about the file during the census spares it. An open that is in flight counts as open.

**Limits.** Read-only handles outlive a session, so while any node is expired and not removed, files older than its expiry
wait the ten minutes. A workstation that is switched off has that effect. A census asks all mounts, so the pause between two
grows by 50 ms a mount: 20 s at 400 nodes. An `O_PATH` descriptor [counts as open](../../bugs/fencing-and-locks/f9-k13-path-descriptors.md).

**Small files needed their own brake.** They live in the shard and never reach a store, so the stores' reserve did not stop
them from filling the disk under the log. A leader with under half that reserve hands over, and if it cannot, refuses with
`ENOSPC` whatever would grow.
