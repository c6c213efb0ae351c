# Fencing the NFS server

## The problem

The shards refuse what an expired session sends. But the kernel's NFS server outlives a session, with calls in its sockets, threads and copies, and with its record of who has which lock.
0.4.0 turned threads named `nfsd` away for 2 s, and failed the handles of locked files. A tester (a model) got past each: with a copy's thread (gateway-4), a write that waited 10 s (gateway-11), a truncation that has no handle (gateway-2), and another client's handle (gateway-3).

## The choice

The server is served only in the session in which the node has restarted it. Until then it is told to try again, for everything but closing files.
By the source of Linux 6.1 and 6.12, writing 0 to `threads` returns only once every thread and copy has ended, every socket and file is closed, and every client is forgotten.
Clients then send again what they still want. Their reclaims of locks are refused, as after any restart, so each client knows which of its programs has lost what.

| Not chosen | Why |
|---|---|
| A mark on the inode while a handle that lost a lock is open | It ends gateway-2 and 3, but not 4 and 11. It fails every client of the file until all have closed it, which for one that is switched off takes a day. The restart makes it needless. |
| Turning away each thread's first request | One call makes several requests, and a socket can hold any number of calls. |
| Closing the server's connections | It needs `inet_diag`, and leaves the threads, copies and locks. |
| `systemctl restart nfs-server` | It removes exports that were made by hand or by Pacemaker, and not every gateway has systemd. |
| Starting the server by its control files | `portlist` does not show the addresses to which it was bound. |
| Restarting from the keeper | After an upgrade the keeper is still the old release's. A process of its own also finishes if the daemon is killed. |

## Reclaims, with no timer

A lock is refused during a grace period, since only reclaims get through then. Two gaps were covered by a wait of 1 s. `nfsd4_end_grace` shows the end before it makes a call to `nfsdcld`, and stops taking reclaims only afterwards. And a thread may have passed its check and not yet asked us.

Now a lock is taken only from a thread that is known to be past both. Once the end shows, the node waits until it has seen each thread that could be ending the period asleep elsewhere, and then each of the server's asleep outside `nfsd4_lock`. Others' locks are sent back meanwhile.

## What it costs

- After a crash, a lost lease or a new mount, version 4 opens and locks wait for a grace period, 15 s by the manual's setting. If the machine has other exports, all wait for up to a lease, 90 s.
- The first lock after a reload or a restart is sent back once, for about 0.1 s.
- A node in a pid namespace of its own cannot see the server's threads, and gives `ENOLCK`. One that cannot restart the server serves it no more, and logs why.
- An admin who stops the server at the very moment of a restart may find it started again.

## porch-4: the restart dropped other exports' version 3 locks

Found by a tester (a model), before any release had it.

**How it showed.** A gateway also exported a local disk. After a crash of the daemon, a rival got a version 3 client's lock there, and that client's write and `fsync` succeeded.

**Cause.** `lockd` stops with the server, and forgets its locks. A version 3 client reclaims only when it is told, which `sm-notify` does only at a boot.

**Fix.** The restart runs `sm-notify -f` if `lockd` is then in a grace period. If the machine's own NFS mounts have kept `lockd` running, no lock is lost, and the notice would have their servers drop this machine's locks.
That alone passed on Linux 6.1 and failed on 6.12, where the stop has `statd` remove its record of the client. So the records are copied before the stop, and put back.

**Test.** `baton-fuse-sys`: `nfsd::tests::version_3_clients_are_told_only_if_lockd_has_restarted`, on stand-ins for the programs. The service tests cannot show it, since their client is on the server's machine and keeps `lockd` running.

**Cost.** As after any restart of a server, programs on the machine itself are not held back by the grace period, and can take such a lock before it is reclaimed.

### Idle version 4 clients

**How it showed.** The same tester's idle 4.2 client lost its lock on the local disk, and got `EIO`.

**Cause.** It learns of the restart at its next renewal, up to 60 s later. The manual's grace period of 15 s was over by then. That is short because no lock in the tree can be reclaimed anyway.

**Fix.** If `etab` lists anything outside the mount, the server is restarted with a grace period of at least its lease. Linux ends that early once every client that it knew has reclaimed.

| Not chosen | Why |
|---|---|
| A `lease-time` of 15 s in the manual | Every client would lose its locks after that much silence. |
| A long period only if some client has state on another export | One that opens a file just after the look would be missed, and so would all at a second restart. |

**Test.** `nfsd::tests::the_grace_period_lasts_for_a_lease_only_if_something_else_is_exported`, on stand-ins. The tester's case was run with its rival as another NFS client, once each on an emulated Linux 6.1.
Before, the rival got the lock and the holder `EIO`. Now the period ended after 58 s, the rival was refused, and the holder's write was saved.

### What is left

The tester's own rival was a program on the gateway, which no grace period holds back. It can still take the lock in the minute before an idle client reclaims it, and that client then gets `EIO`. Only not restarting the server would end that.
A client that takes its first version 3 lock between the copy and the stop is not told on Linux 6.12.
