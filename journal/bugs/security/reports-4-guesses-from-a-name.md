# reports-4: a program was served by its name

**Found by** an outside tester (a model). A write of 80 bytes took 10 µs under the name `map-eval`, and about 500 µs under `iou-eval`.

**Cause.** A ring's writes are not buffered, and its workers were told by a name that begins with `iou-`. The kernel's flag is in `/proc/PID/stat`, whose reader can wait for an `execve` that is itself waiting for the mount.

**Fix.** An eBPF program reads the flag, with no lock (`fuse-sys/src/threads.rs`). These were all the guesses from a name:

| Guess | Harm | Now |
|---|---|---|
| A worker of `io_uring` | slow writes, and set-group-id cleared for a member | `PF_IO_WORKER`. A trial node without eBPF matches `iou-wrk-` or `iou-sqp-` and a number. |
| A crashed daemon's thread `baton-exchange` | `RENAME_EXCHANGE` gave `ESTALE` | A pending `SIGKILL`, which every thread of a dead process has. A killed program's exchange is refused too, which it never sees. |
| Samba, by a name that begins with `smbd` | no page cache, and `ETXTBSY` in a locked range | Only `smbd`, and `smbd[` with an address. The kernel knows nothing else of Samba, and a renamed binary would be as much of a guess. |
| The supervisor's thread `hold-appends` | none | Unchanged. It only checks that a recorded thread id has not been given to another. |

An `open` that may use the page cache asked `/proc` for the caller's name, with three system calls and a walk of five steps. It now makes one `bpf` call. The gain was not measured.
The daemon loads the program on a thread of its own as it mounts, so a reload is no longer for it.

**Tests.** These failed before: `rings::a_program_with_the_name_of_a_rings_worker_*` in `calls`, with 501 requests for 500 writes; `crossings::a_program_with_the_name_of_the_daemons_exchanger_*` in `coherence`;
and `a_program_whose_name_only_begins_like_sambas_*` in `gateways`. No test has a daemon crash in the middle of its own exchange.
