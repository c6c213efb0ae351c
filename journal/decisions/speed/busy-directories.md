# Busy directories

**Problem.** `hotdir` made two thirds of MooseFS's creates a second, and `listing` and `tree` lost too. At 400 writers the
directory's leader was busy all the time, with 5.2 requests for each file, of which only two change anything. The others are the
kernel's: a `GETATTR` to walk into the directory, another to check that it may be written, and a `LOOKUP` of the new name. The last
two are made with the directory locked, so they hold up every other create on the mount.

## The checks

The design had an *access* token for this, which we had never built, because `GETATTR` does not say whether it is for a check or for
a `stat`, and a `stat` must show the exact `mtime`.

| Option | Why not |
|---|---|
| Let a busy directory's `mtime` be a little old | `make` and Python's import cache rely on it. |
| Answer from the mount's last create | It is only right if the call began before that answer, and we cannot tell one call from the next. |
| Check permissions in the daemon | [Tried](../design/who-checks-permissions.md). |
| The caller's system call, from `/proc` | A `stat` of a file in the directory looks like a `stat` of the directory. |
| **The caller's kernel stack, from `/proc`** | |

A thread that is inside `fuse_permission` will look at nothing but the mode and owner, which `Token::Access` covers. The answer has
no lifetime, so no `stat` ever sees it. Reading a stack costs about 15 µs. It needs root, and depends on a function's name; if either is
missing the mount asks the leader as before, so the answer is right either way.

The same look saves the `LOOKUP`. A thread in `fuse_atomic_open` with `O_CREAT | O_EXCL` is told that the name is absent, and the
create itself finds out. We do this only for `O_EXCL`: without it, a caller who may not create could be refused a file that exists.

## Listing

Three things made `ls -l` slow beside a writer, and none was the listing itself.

- After any recall in a directory, none of its names got a lifetime, so each `stat` was a request. Now a name whose inode has
  not changed for five seconds gets one, until such a name is itself recalled. ([Later](../../measurements/wider-workloads.md), young names too.)
- Every page carried the attributes of all its entries again. Now it leaves out those whose tokens the mount has.
- With `READDIRPLUS_AUTO` the kernel asks for attributes only once it has seen a `stat`, and `ls` reads all names first. It is off.

A mount that passes through a directory 32 times without changing it asks for the full token, so that its kernel needs no request at
all. That has a price: each create must recall it.

## Unpacking

`tar` and `cp -p` set a file's times before they close it. That flushed the data in one commit and set the times in a second. They
now share one. A file still costs three commits one after another (create, data, mode) and one more to remove, and MooseFS syncs none
of those. We did not buffer the `chmod`: it must bind other nodes when it returns, and `stat` must never wait for a writer.

## Figures

One build with all of this switched off, and one with it on, alternately, on eight nodes of a quiet 32-core machine. Runs of 3 or 4 s;
`listing` has 10,000 entries and `tree` 100 files, both on six mounts with two threads each. No peer ran. No answer was wrong.

| | off | on |
|---|---|---|
| `hotdir`, creates/s | 1,503, 1,497, 1,710 | **2,296, 1,954, 2,418** |
| its CPU in all daemons, ms a file | 2.9, 2.9, 2.6 | **1.9, 2.2, 1.9** |
| `listing`, median ms | 1,442, 1,655, 1,516 | **471, 389, 389** |
| its slowest, ms | **1,633, 1,980, 1,728** | 9,319, 8,538, 8,491 |
| a create beside it, median ms | **5.3, 5.3, 5.2** | 10.7, 8.5, 8.6 |
| `tree`, median ms | 1,409, 1,425, 1,401 | **1,270, 1,245, 1,188** |
| `render --fsync`, tasks/s | 369, 348, 360 | 337, 381, 389 |

**The slowest listings were probably this mistake of ours.** For its own node's mount, a leader may build an answer, throw it away to lift a promise,
and build it again. The second left out all that the first had granted, so that mount asked for every entry. A simulated test now
covers it; the row has not been timed again.

**What is left.** `hotdir` misses its target of twice MooseFS by more than half. A create takes 3.4 ms where a lone commit takes 1, and the
leader's thread is by far the busiest. Its profile, taken on a busy machine, is flat: a quarter for the network, a fifth for Raft and
applying, a tenth for reading records, and a twelfth for copying large tasks about, which we then boxed.
[Overlapping creates](overlapping-creates.md) and [a leader's cost](a-leaders-cost.md) go on from here.
