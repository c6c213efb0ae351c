# Cheaper handshakes

**The problem.** A storage node has up to 8,000 connections to mounts, and closes those that are idle for two minutes. Opening one cost the listener about 1.1 ms, and the dialler does its part on a role's own thread.

**A wrong guess.** We took that for the certificates, and turned on rustls's resumption. It gained 14%. A profile then put over 80% of a handshake in P-384, which rustls prefers and ring computes without assembly.
Putting X25519 first made it worse: the listener chooses the strongest group that both offer, and asked for a second hello.

| Both ends together, best of 300 (`time_handshakes`) | New | Resumed |
|---|---|---|
| P-384 | 1.53 ms | 1.32 |
| X25519 alone | 0.37 | 0.16 |

**The choice.** Both. X25519 is as strong as the AES-128 and P-256 beside it. An earlier release that dials takes one more round trip.
The ticket carries the peer's certificate, so the listener checks its rights and its removal after every handshake, as before. Certificates have no expiry to check. A ticket's key ends with the process.
