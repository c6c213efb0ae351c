# Slow start after a pause

**Problem.** On eight machines that were 2 ms apart, a paced task's frame took 32 ms, where its calls make five round trips. So we looked at what TCP adds. The two machines that we
time on have BBR as their default. Most distributions have CUBIC, with `tcp_slow_start_after_idle`, which takes a connection back to ten segments once it has been idle for a
retransmission timeout, about 200 ms. A node's connection to any one store is nearly always idle for that long. Our own figures could never have shown it.

**Method.** Five stores on tmpfs in a network namespace, with an MTU of 1,500 and `baton dev up --round-trip-ms 2`, on four cores of a busy machine. Twelve frames and fifteen cold tiles, each
400 ms after the last, over connections that had been used before. Medians of one run, in ms.

| | `fsync` of 1 MiB | A tile of 64 KiB after a pause | Tiles with no pause |
|---|---|---|---|
| CUBIC, as Linux sets it | 24.3 | 7.0 | 3.5 |
| CUBIC, with `tcp_slow_start_after_idle = 0` | 17.0 | 3.9 | 3.6 |
| BBR | 13.9 | 4.3 | 3.1 |

| Option | Verdict |
|---|---|
| Have the package change that setting | It would change every other program's connections too. |
| Send something every 200 ms | Not tried. That is five wake-ups a second at both ends of every connection. |
| **Ask for BBR on our own sockets** | Chosen (`os/src/net/socket.rs`). Linux does not restart an algorithm that sets its own window. It is also what our tests have run under. |

A machine whose operator has turned the restart off, or chosen another algorithm than CUBIC or Reno, is left alone. With no delay, BBR and CUBIC did not differ beyond the spread in frames,
tiles or streams. We have no figures from a real switch, where BBR may lose more packets in a burst.

**What is left.** This does not explain those 32 ms, if those machines had BBR, as others from their image do. We did not look. With an MTU of 60,000, frames took 23 to 28 ms on a connection's first use, against 11 to 19 later: a handshake, and then the first slow start.
