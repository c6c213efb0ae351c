# Testing on an old kernel

**Problem.** The fallbacks for kernels before 6.18 had never run. `scripts/test-old-kernel` runs the tests of real mounts on Debian's 6.1, under QEMU 7.2 with no help from the hardware.

The figures are for one test that starts five nodes, with the guest's boot, on one core of a loaded machine.

| Option | Outcome |
|---|---|
| A thread for each emulated CPU | A guest whose kernel patches its own code dies of `int3`: 8 of 8, with no BatonFS in it. Attaching a tracepoint does that. |
| One thread, two CPUs, the host's clock | The nodes could not keep their leases. Four clusters of four failed to start, after 66 to 128 s. |
| One thread, two CPUs, a clock that counts instructions | No result in 200 s. |
| **One CPU, and that clock** | It passed in 40 s, which the guest took for 5 s. The guest's idle time is skipped, and the host's load does not show in it. |

So a guest has one CPU, and races that need two at the same instant do not show there.
