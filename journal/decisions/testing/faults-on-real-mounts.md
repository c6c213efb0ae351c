# Faults that had run only in the simulator

**Problem.** One-way, partial and flapping links, slow and failing disks and clock jumps had been tried only in the simulator,
which has no kernel in it. And every bug that the [black-box checker](black-box-checker.md) had found lay in the kernel's
picture of a file. So nobody knew what the FUSE layer does when a request of its own fails after 15 s.

**How to make the faults on one machine.** We did not build the options that we set aside.

| Fault | Chosen | Set aside, and why |
|---|---|---|
| Bad links | nftables rules between the nodes' loopback addresses | A namespace for each node would add nothing but set-up |
| Power cut | ext4 on a loop device, shut down without flushing, then mounted again | Only separate machines could do this before, so no ordinary test could catch a missing sync |
| Slow disk | Freezing and thawing that file system | Throttling by cgroup differs between cgroup versions. Real throttling was done on separate machines |
| Failed sync | Shrinking the loop device to nothing, so that writes succeed and syncs fail | Injecting errors with `ptrace` slows every call |
| Clock jump | Separate machines only | One machine has one wall clock |

The power cut is sharp: with `fsync` and `fdatasync` turned into functions that do nothing, the trial fails.

**New programs.** We asked what a customer's own test would try: appends of nearly 1 MiB from all nodes at one instant; a lock,
`lseek` to the end and a write; `O_DSYNC`, `msync`, and `fsync` through another descriptor; 512 names renamed while they are
listed; a lock held from start to end; and programs killed while they wait for locks. `twin.rs` makes each random call on a mount
and on tmpfs, and compares the answers.

**What they found**. All are fixed.

| Breach | Needed | Cause |
|---|---|---|
| **A saved record was overwritten.** Under a lock, a node got a size from three appends earlier | A split, on seven machines | Setting the kernel's size went through the root, whose shard was out of reach. After 15 s the mount logged that at debug level, and went on |
| **`fsync` returned 0 for data that was lost** | A pause past the lease | Only the descriptors that were open at the fence failed. Linux tells the next `fsync`, through any descriptor |
| A name gave a file that never had it | No fault | The kernel moved its entry for a rename's source, which another node had just replaced |
| A name stayed old after another node's rename had returned | No fault | A rename between two links of one file changes nothing at the shard, but moved a lifetime in the kernel to a name with no token |
| A listing showed 513 of 512 names | A restart of the daemon during it | The open directory's entries were not handed over |
| `ESTALE` from `rename`, in 2 of 9 trials | No fault | Another thread used up the reservation that the second try relied on |

The wrong names showed in 3 of about 35 trials, on quiet machines and busy ones. The first two breaches needed both a
new program and a fault: neither would have shown alone.

**Wrong guesses.**

- We reported that `msync` lost data. The program had stored with `process_vm_writev`, to turn `SIGBUS` into an error. That pins
  pages, so it goes on writing into one that has just been dropped, which no ordinary store can do. It now stores with `read`.
  (By the same reasoning, direct I/O *into* a shared mapping of a file that other nodes use is not safe.)
- The first power cut left three disks giving `EIO`. Another mount namespace still held the old file system, and `mount -o loop`
  reused it. Each mount now gets a new loop device.
- A sampler of `/proc` showed calls on healthy nodes waiting for 14 s. The sampler itself had been waiting, on a process with a page
  fault in a cut-off mount.

**The 13 s render task.** Whole tasks had once taken 13 s under faults, where no call should wait over 4 s. On quiet 8-core machines
we ran 20 trials, overlapping faults and stalled holders among them. With one node failing, no call on another file waited over 3.0 s.
With two, the longest was 4.6 s. Where nodes died, no task on a healthy node took over 3.4 s. On a machine at load 200 we then saw a task take 15.3 s
in a trial in which no recorded call waited long, and none of the render job's was seen to sleep for 3 s. A task is timed from when it was due, so that is a
queue for the CPU. We take the 13 s to have been the same, but cannot prove it. The closing check saw it again with a
cut link, on the slowest of its machines: a task of 32 s, and no recorded call over 2.4 s. That one [had another cause](../../audits/the-closing-audit.md#two-old-waits-traced).
