# A20: seeks found no holes

**How it showed.** `tar --sparse` took 11.2 s for a file of 256 MiB that was all hole but for a line. `st_blocks` showed a hole and `SEEK_HOLE` none, so it scanned with reads of 512 bytes.
Now it takes 11 ms (one run each, of dev builds on a shared machine).

**Cause.** We did not serve `LSEEK`, so the kernel called everything data.

**Choice.** A seek goes through the extents that a read would get, so it counts this node's buffer and has another's saved. The danger is a false hole, which `cp` would leave out.
The kernel writes no dirty page back before it asks.

| For stores into mappings | Result |
|---|---|
| **The whole file is data while any node has pages that can be stored into** | Chosen. The log already names that owner. |
| Have the owner yield its pages | Not built. Each `grep` of the file would stall the program that maps it, or wait out a dead owner's lease. |
| Count only the pages that have twins | Not built. It would serve only the owner's own node. |

A file whose extents cover its size is not gone through, since `grep` asks for a hole in every large file.

**Tests.** `holes::*` in `mappings`.

**Checked against a model.** About 8,000 walks of files that three nodes wrote, cut, punched and stored into found no false hole. About 2,000 were made during stops, reloads and kills.
Just after the last mapping goes, `SEEK_DATA` can give an offset that the next `SEEK_HOLE` gives too, since the file has stopped counting as all data between them.
