# The cost of TLS

**Problem.** A prototype that wrote TLS records itself, with AWS-LC, took a cold read from 2.81 to 2.28 CPU seconds a GB. We will not ship a record layer of our own,
so the question was how much of that rustls can give.

**Method.** Two connections in one thread, with no socket and everything in the core's cache. Medians of 2,000 messages, in µs of CPU, on an EPYC with AVX-512 (Zen 5), with rustls 0.23.49.

| Message | Cipher | Buffered: send | receive | Unbuffered: send | receive |
|---|---|---|---|---|---|
| 100 bytes | ring | 0.19 | 0.30 | 0.21 | 0.24 |
| | AWS-LC | 0.21 | 0.32 | 0.22 | 0.27 |
| 64 KiB | ring | 9.1 | 11.5 | 9.9 | 10.0 |
| | AWS-LC | 5.4 | 7.5 | 6.2 | 6.3 |
| 256 KiB | ring | 40.7 | 50.2 | 43.6 | 43.6 |
| | AWS-LC | 20.1 | 27.0 | 23.2 | 21.9 |

| Option | Verdict |
|---|---|
| The unbuffered interface | Not used. It gains 0.4 µs of a tile's 200. It spares the receiver one copy, but still moves each record's plain text into a new vector. The sender encrypts in a new vector as before, and then copies that out, which is one copy more. |
| AWS-LC everywhere | No. Without AVX-512 it has only AES-NI, where ring has code for VAES, [as we found before](data-lanes.md). |
| **AWS-LC's cipher where there is AVX-512** | Chosen. It saves 7.7 µs of a tile, which is 0.12 s for each GB that crosses a link. The handshake stays ring's, and the wire is unchanged. |
| rustls 0.24 | Only a development version exists. Not tried. |

**The wrong guess** was that "unbuffered" means without copies. Reading the library's source showed otherwise before anything was built on it.

**What it costs.** The build compiles AWS-LC with the C compiler that ring already needs. Its licences are permissive, and ask for their notices to go with a binary,
as those of most of our libraries do. The packages had none, and now have all (`packaging/notices`).

The quiet machine that we time on has no AVX-512, so this gain has not been seen end to end.
