# Traces of real programs

`shot` opens a texture of at most 1 MiB for each aligned tile of 64 KiB, on one thread. Nobody had checked that against a real library, so a mount tuned to it might be tuned to nothing.
`baton bench textures` follows `strace -f -y` of two libraries, on a local disk.

## What was traced

- **OpenImageIO 2.4.7.** `oiiotool --pattern noise:type=uniform 4096x4096 3 -otex` made a TIFF of 63 MB (`uint8`) and an OpenEXR file of 97 MB (`half`).
  32 Python threads shared one `TextureSystem` with 1 GB of cache. They took buckets of 32 pixels of a 960 by 540 view of a ground plane, and sampled both textures at every fourth pixel.
  A second frame moved the camera by 0.4% of the texture's width.
- **USD 26.11** (`usd-core`) opened a stage of 20 references, each a text layer with a binary payload, and read every mesh's points.

The libraries are real. The scenes were made for this, and no renderer was traced.

| One frame | TIFF | OpenEXR |
|---|---|---|
| Opens; stats | 2; 4 | 3; 10 |
| Threads that used the file; calls on it that overlapped | 33; 0 | 33; 0 |
| Reads; those of 256 bytes or less | 21,422; 15,761 | 9,265; 0 |
| A tile | one unaligned read, mostly of 9 to 12 KB | three aligned reads: 4 KiB, 12 or 16, and 4 |
| Tiles | about 3,100 | about 3,100 |
| Read; distinct pages | 56; 35 MB | 67; 55 MB |
| Pages in the file's first eighth; in its last | 95; 1,792 | 138; 2,812 |
| The second frame's pages that the first had read | 99.3% | 99.3% |

- **A texture's descriptor stays open, and only one call on it runs at a time.** So 32 threads hide a fetch only when they want different textures.
- **Three quarters of a TIFF's reads are tiny.** At each change of mip level, 1,323 times here, libtiff reads the level's directory again in about twelve calls, and then two tables. What a cached `read` costs matters more than `shot` suggests.
- **Neither format is mapped,** and only 4% of the TIFF's tiles follow the one before.
- **USD** makes three stats of each layer's path and one open. It reads a text layer in two `pread`s. It maps a binary one privately, closes it at once, and gives `madvise` hints.

## What is assumed

| | In the workload | Why |
|---|---|---|
| The set | 40 textures of 64 MiB, half in each format, all equally used | Ten times the default `read_cache_mib` |
| Tiles of a texture | 512 | The traced ones filled the frame, which forty cannot all do |
| Tiles that every task reads | 90% | The traced 99% comes of a slow camera with no bounced rays |
| Places | independent, and denser towards the end | The slope is traced. Real tiles have neighbours, so this is harder on read-ahead |
| The kernel's pages | dropped for each task, with `--evict` | A render takes the memory. Otherwise a large machine's kernel holds the whole set |

Left out: `lseek` (it uses `pread`), `madvise`, and OpenEXR's third open with its stats. A TIFF directory's pieces are read in a row, where libtiff hops. A task writes nothing, since `shot` and `image` cover that.
Replaying the trace itself was not built: it has two textures and two frames, and could not be scaled or seeded.

## Counting requests

The suite `requests` judges the least of several tries, each in a new directory. In eleven tries on an overloaded machine the kernel's requests never varied, and those to shards varied by one.
At first a cold call came after a `stat` of its directory, and then usually cost the shards nothing, apparently since the directory had been fetched meanwhile. So a cold call now includes the walk.
It cost two requests to shards in four tries and three in seven, and the bound is three.

None of the new workloads has been timed on a quiet machine.
