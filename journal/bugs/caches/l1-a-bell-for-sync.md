# L1+a: plain `sync` does not wait (tried, and removed)

**Found** with [L1](l1-syncfs-saves-nothing.md). On Linux 7.3, `sync` wakes a FUSE mount's flusher and goes on. Of 23 calls, 3 returned with a write unsaved. The others were probably slow enough for the commit, since the machine's disks were busy.

**The attempt** is "Try a bell for plain sync: an empty fuseblk mount that hears it". From 6.18, `sync` sends `SYNCFS` to each `fuseblk` file system, and waits. So the holder of barriers made an empty one, on a loop device and mounted nowhere, and answered after a `syncfs` of the tree.

**It works:** 23 of 23 calls returned with the write saved. **But it hangs the machine's `sync` for as long as that process cannot run,** even if nothing is unsaved. With the holder of an idle node stopped for 5 s, `sync` took 5.02 s, against 0.04 s.
A paused container would thus hold up every `sync` on its host, and a suspend, which begins with one. Linux stopped waiting for FUSE because of such hangs. Each node that writes would also need a loop device.

| Option | Outcome |
|---|---|
| Make the bell only while a barrier is up | A stopped node would hang `sync` only then, as on older kernels. It takes a loop device and a mount four times a second. Not built. |
| Give the bell a request timeout | Linux would end it after 15 s or more, and `sync` would succeed with nothing saved. Not built. |
| An overlay on the mount, whose own sync calls ours | `sync` skips that (`SB_I_SKIP_SYNC`). Not built. |
| Commit each write | [Built before](l1-syncfs-saves-nothing.md). It misses stores. |

**It has no test.** A `sync` writes back every mount of the machine, and so would change what the tests beside it see.
