# Direct I/O at the stores

A store copies each byte into the page cache, and then drops two of a large chunk's three copies again. A cold read clears a buffer, fills the
page cache and copies from it. Two prototypes on 0.3.1 used `O_DIRECT` instead. They ran on seven cores of a busy virtual machine, with five
stores on ext4 over a loop device in memory. Rates varied by half from run to run, so only the CPU is a result.

| Change, by itself | CPU seconds a GB, before and after |
|---|---|
| Direct appends of the two copies that are not kept | the stores' disk threads: 2.27 to 1.36 |
| Direct reads of long pieces that are not in memory | the stores: 1.28 to 0.65; the disk cache's reader: 1.08 to 0.62 |
| Direct writes to the disk cache | 0.57 to 0.43, with a risk of kernel warnings, so it was dropped |

## Reads: only from the disk cache

The prototype asks `cachestat` whether all of a piece of half a MiB or more is in memory, and reads it directly if not. This review is from reading it.

It is sound in these respects. Its buffers grow only by what the kernel says it wrote, so safe code sees no uninitialised byte. Without direct
I/O or `cachestat` (Linux 6.5) it takes the old path. The scrub and `fsck` still use `read_device`. A direct read that fails or does not verify is
repeated in the old way, which then judges the disk.

These count against it, and the measurement covered none of them:

- **What is read directly never enters memory.** After a restart or an eviction, a keeper would read its device for every reader of a popular
  file, where today it does so once. So would the disk cache, at each pass. That undoes what [keepers](staying-with-the-keeper.md) are for.
- **Long reads would no longer warm a store for tiles** of the same file, and the kernel would not read ahead.
- **A bad sector is read twice,** which can take seconds each time.

A better design would read directly only what will not be read again, such as a rebuild's copies. It needs timing with several readers on a real disk.

**The disk cache now reads its long pieces directly,** with no `cachestat`. It had dropped their pages after writing them, what it reads
stays in memory as the mount's own file, and a bad sector is only a miss. The stores read as before.

## Appends: left out at first

The prototype writes an image of 1 MiB or more directly if this store is not its keeper and it goes at a segment's end. The slots and the
sync stay as they are, so durability should too. It falls back where the file system refuses. Before it is used:

- The simulator takes the old path, so only real power cuts and full disks test it.
- Its threshold takes in the main job's frame of 1 MiB, which would wait for the device twice in turn. It should be 2 MiB until that is timed.
- It aligns the pool's large buffers, so a new one that must be zero is cleared by hand and no longer by the kernel. If a received image is not
  at its buffer's start, it falls back silently, so a test must show that the direct path is taken.

A version with the threshold at 2 MiB was tried on four cores, at a load average of 75 to 190. `baton check run power-cut` ran twice with seed 1451705969.
The first run was under `strace` and beside other tests. It lost nothing, but broke the limit of 30 s on waits, probably from overload. The second ran
alone and kept every promise. The trace recorded no `pwritev`, so neither run is known to have taken the direct path. The tests of full disks were not
run to their end. That is too little to put under stored data.

## Appends: taken in

They begin at 2 MiB. On a [quiet machine](../../measurements/what-a-byte-costs.md), for one stream of 256 MiB, in three runs:

| The two copies that are not kept | MB/s | The stores' CPU seconds a GB |
|---|---|---|
| through the page cache | 692, 686, 535 | 4.5, 4.3, 4.9 |
| direct, from pages of 4 KiB | 526, 506, 414 | 3.6, 3.7, 4.6 |
| **direct, from huge pages** | 664, 660, 578 | 4.2, 3.5, 3.9 |
| through the page cache, from huge pages, with smaller TLS turns | 638, 640, 577 | 4.6, 4.9, 4.9 |

We had expected direct I/O to be no slower. But the page cache has large folios, and a buffer from `malloc` is a thousand scattered pages, of which this virtual disk takes 254 in a request. That is our
explanation; huge pages cured it. A machine with transparent huge pages turned off gets the second row.

**Power cuts.** `scripts/test-power-cut` puts each disk's image on a file system that it then shuts down, so a write that the device was not told to flush is lost, even a direct one. Ten cuts of five disks, on ext4 with and without a journal and on XFS, lost no copy of 22,125 confirmed blocks.
With `fsync` and `fdatasync` replaced by functions that do nothing, all 4,232 blocks lacked a copy. `strace` showed the direct writes, and a test holds large buffers to their alignment. No real machine's power was cut.
