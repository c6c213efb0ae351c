# The cost of renewal

**Problem.** Renewing the 5,584 names of `shot` costs a mount about 3.5% of a core. In each 2 s that is 45 ms in our own code, 8 in the kernel on the mount's thread, and 20 in the renewer, nearly all in the kernel.

**Can the work go?** We found no exact way.

| Design | Why not |
|---|---|
| Long lifetimes for closed files, behind their directory's short one | `fstat` through `O_PATH` makes no walk and sends no `OPEN`. With all our processes frozen it would be old. |
| Long lifetimes for names alone | They come in the same reply as the attributes, which must stay short. |
| Stop when idle, and renew all at the next miss | The task that makes that miss then races 584 listings. |
| Renew only directories in which the kernel has had hits (`READDIRPLUS_AUTO` shows that) | A task uses nearly all of them. |
| One prepared reply for each directory | The counts of references, the ledger and the ends of lifetimes must still be written for each name. We reckoned 22 ms, and each condition of a lifetime would be in two places. |

**Choice.** The checks stay as they are, and a few short loops first load each name's records from the five tables, so that the processor overlaps the misses (`load_records` in `fuse-coherence/src/ttl/renewal.rs`).
Two idle clusters side by side on a busy machine, by `perf`, one run: our own code fell from 45.5 ms to 33.3. What is left is flat; reading the clock is the largest part, at 4 ms.

The kernel's 28 ms are the floor for as long as attributes must end inside the window.
