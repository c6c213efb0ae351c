# A profile-guided release

**Problem.** A paced daemon spends most of its time in cold code, and trials on 0.3.1 gained 20 to 30% of a cold `stat`'s CPU from a profile. The packages also needed the builder's C library, 2.34 or later, which Enterprise Linux 8 lacks.

**Choice.** `scripts/build-release` builds twice, with thin LTO, and trains on a local cluster in between. No profile is checked in, since it would go stale with each commit. `scripts/build` stays a plain build, for trying and developing.

| Question | Options | Chosen, and why |
|---|---|---|
| What drives the training | The instrumented program; a plain one | A plain one. The benchmark's threads fought over their counters, so that a task's tiles took 4.5 s, and `shot` made 2.7 tasks a second against 36. |
| The old C library | Build in an old container; a sysroot; Zig's linker | Zig, through `cargo-zigbuild`. It needs no container, and both come from their makers' own packages. |
| `llvm-profdata` | rustup's component; Debian's | Whichever is there. It must be of rustc's version of LLVM. |

The first link against 2.28 failed on our one call of `libc::gettid`, which came with 2.30. It is a system call now, like the others.

## What it gained

Little. Eight nodes ran on a quiet 32-core virtual machine with Linux 6.18, as a user who owns nothing, three times in turn. The plain build took 154 s, and this one 651 more.

| | Plain | With the profile |
|---|---|---|
| paced `shot`: p99, ms | 227, 109, 85 | 84, 93, 79 |
| its daemons' CPU, ms a task | 370, 114, 101 | 102, 112, 98 |
| `cold`: the daemons' CPU, µs | 586, 556, 565 | 601, 572, 521 |
| `commit`: the same | 727, 744, 757 | 710, 730, 758 |
| the machine's CPU for the whole script, s | 920, 873, 883 | 883, 857, 841 |

So it is about 3%, and no row's gain is beyond its spread. The earlier trial timed only `stat`s, on a tmpfs and Linux 7.3; here commits and the kernel's wake-ups are probably most of the cost.
We checked that daemons write their counts, and that both builds give a crate the same hash. We did not count the functions that the second build found no profile for (`-Cllvm-args=-pgo-warn-missing-function`).

The result needs no symbol newer than glibc 2.28. It has not been started on a system that old.

CI packages a development build, so it does not run this script.
