# The daemon moves to the CPU of a busy caller

**Problem.** At the baseline a paced `shot` task took 220 ms (p99 407 ms) on a quiet 32-core virtual machine, and two thirds
of the daemons' CPU was system time. Counting requests in the daemon showed about 1,900 a task that it answered from memory.
Each one woke the daemon's idle CPU, and then the caller's. Waking an idle virtual CPU goes through the hypervisor.

**Options**, first on a toy FUSE server of 40 lines that answers every lookup with `ENOENT`. Microseconds per `stat`, with
1 µs and with 10 µs of work between calls; one run each, on a machine that was busy with other things.

| Daemon | 1 µs | 10 µs | daemon CPU |
|---|---|---|---|
| sleeps in `epoll_wait` | 112 | 134 | 37 to 41 |
| spins for 60 µs after each request | 73 | 110 | 51 to 74 |
| pins itself to the caller's CPU | 15 | 19 | 9 to 10 |
| the same, with a short scheduler slice | 15 | 17 | 9 to 10 |
| the same, as `SCHED_FIFO` | 126 | 22 | 11 to 47 |

Spinning saves only one of the two wake-ups, and burns a core. `SCHED_FIFO` sometimes pushes the caller to another CPU, and
then chases it for ever. FUSE over io_uring has a queue for each CPU and would do all this properly, but it is switched off by
default in the kernels that have it, so we cannot count on it.

**Choice.** Follow the caller (`fuse/src/follow.rs`). After eight requests in a row from one thread, the daemon reads that
thread's CPU from `/proc` (6 µs) and pins itself there. It lets go at another thread's request, a bulk transfer or a pause.

**A wrong guess.** We expected it to pay, in addition, to poll the sockets while the caller waits for a cold read. It made
every cold read slower. Our explanation, which we did not confirm, is that the scheduler wakes the store's thread on the CPU
that is polling. That version is the commit "Serve a busy caller on its own CPU, and poll while it waits for the network".

Paced `shot`, quiet machine, 48 tasks, one run each:

| Daemon | p50 ms | worst ms | CPU ms a task | a cold read, µs |
|---|---|---|---|---|
| stays where it is | 199 | 240 | 216 | 640 to 750 |
| **follows** | **125** | **184** | **143** | 300 to 340 |
| follows, and polls for 0.4 ms | 161 | 210 | 168 | 380 to 420 |
| follows, and polls for 3 ms | 191 | 226 | 201 | 550 to 750 |

That table flatters the change. Its first row was also the first run on a fresh machine, which we learnt only later is
[always slower](first-touch-of-memory.md). The other three rows can be compared with each other. In one later pair of runs on a
busy host, following made no difference that we could see (p50 203 ms with it, 191 without). So the gain is clear on the toy
server. End to end it later showed [only with every core busy](../../measurements/where-a-task-waits.md), where it is worth about a tenth.

We found the reason later: [the scheduler moves the caller away](standing-aside.md).

**Limits.** It does nothing for several busy threads on one mount, whose requests interleave.

**A bug found by the same counting.** One mount made 3,200 lookups a task instead of 1,100. It held the root's listing but
not the token for one name in it, which another request had pinned at that moment. Such a name got no lifetime in the kernel,
and the client never asked again because the listing answered. Every path walk then cost a request.
