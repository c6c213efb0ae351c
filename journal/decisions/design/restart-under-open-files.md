# A restart hands the mount over through the supervisor

**Problem.** A ten-hour frame must survive an upgrade, and a restart gave `ENOTCONN` on every descriptor. The kernel's side is
easy: while any process holds `/dev/fuse`, calls wait. The hard part is all that the daemon knew.

## What to pass on

1. *Everything*: tokens, lifetimes, buffers and requests in flight. That is most of two crates, and every change to them would
   change the format.
2. *Nothing*, in a new session. Locks would be lost, which is what kills a render.
3. *Only what cannot be had again.* Stop caching, commit, wait for answers; then pass the session, its numbers, handles, locks and
   the kernel's ids.

We built only 3. Shards and council needed no change for it, since the gap looks like a pause. It costs the restarted node its
memory caches and the pages of its open files.

## Who holds the mount in between

`exec` with inherited descriptors keeps the pid, but does nothing for `systemctl restart`, and a new binary that dies takes the mount
with it. systemd's descriptor store covers restarts and crashes, but not fstab mounts or `baton dev`. The supervisor already held the
connection, so it serves all of them, and it runs the *old* binary, so it can start a stand-in that is known to work. The price is
`KillMode=process`, and systemd's remark about a left-over process at each restart.

## Finding a quiet moment

Simply not reading requests deadlocks. Our own threads wait inside the kernel behind programs' calls, and a process cannot exit or
`exec` until they return. So new requests are read and parked, and let through every 20 ms while such a thread is at work.

Five nodes on one 32-core machine at a load average of 60 to 200, a debug build, each node reloaded in turn. The time is that of the
whole command, of which programs wait a part. No call failed.

| Load | Reloads | Median, ms | Longest, ms |
|---|---|---|---|
| `render` | 8 | 178 | 435 |
| `mapped` | 8 | 270 | 697 |
| `image` | 8 | 308 | 763 |
| `listing` | 8 | 234 | 563 |
| `publish` | 8 | 139 | 1,931 |
| `tail` | 8 | 1,097 | 2,113 |
| the checker's programs; every promise was kept in 91,519 calls | 26 | 766 | 2,632 |

We took the two-second cases for a fault in the parking. In `tail` they are the change of leader: a mount acknowledges the new term
only after its purge, which waited until the new leader served, so the notice settled when the window ended. Any change of leader can
cost that. We did not trace the one in `publish`.

## A stop

`SIGTERM` winds down in the same way, unmounts, and then tells the council that the session is over and its kernel empty. With a lock
held and six bytes unsynced, another node used to get the lock after 10.1 s and find the file empty. It now gets it after 0.12 to
0.17 s, with the bytes (three runs each, on the same machine).

## A crash

A dead daemon writes no handover. We thought of adopting ids as the kernel used them, but a reference count that is too low forgets
an inode whose attributes still have a lifetime. So the daemon keeps a ledger in shared memory, of 32 bytes for each id, handle and
file with something to lose, and the supervisor makes an ordinary handover from it. It is an option because something must then
restart the node, and `baton dev kill` must stay a death. In 25 crashes under the checker's programs, no answer was wrong.

## What we got wrong

- **A lock can guard another file.** After a gap longer than the lease we let writers carry on if nothing was unsaved and *their*
  file had no lock. Our real-mount tests demanded just that. The simulator's counters sometimes lock a second file, and lost an
  update in 2 of the first 3,389 seeds. Now one lost lock fails every writer on the mount, and the next 8,790 passed.
- **An open directory is more than its offset.** Cookies let a listing go on from anywhere, so we passed nothing. But up to 512 names
  are promised as one instant, and the checker saw 513 and 510 of 512, on quiet machines. Our own run of it, on a busy one, had passed.
  The handle's page now goes along, and after a crash such a listing fails.
- **Starting a program is a `close`.** The first tests hung: the child that was to restart the node inherited the test's descriptors,
  and closing them waited for the node. It also saved the buffers that we meant to test.
- **A format number would have been forgotten.** The handed-over types changed three times in their first hour. The number is now a
  hash of their layout.

## What installing it showed

On six Debian 12 containers, each with its own systemd, network and packages: `join` returned before the mount was there, so the
first `mkdir` went to the directory beneath; `umount` found the mount busy with the daemon's own descriptors; and `import` reported
0 bytes unless it had a terminal. Reading the code for the version tests, we saw that a disk in a later format was reported as
failed, with the advice to empty it. All four are fixed. Under that systemd a program that held a lock and wrote without pause had no
error through `reload`, `restart`, an upgrade of the package, or all five nodes doing those at once. It waited 3.1 s when the restart met
a typo in the settings or a truncated binary, and otherwise at most 1.8 s.

On five one-core virtual machines (Linux 7.3, no systemd), the nodes were mounted within two seconds of the `join` commands. They were then
upgraded with `dpkg` one by one, and reloaded all at once, under `render` and that program. None of 1,546 tasks failed, a reload took
0.24 to 0.34 s, and the program's longest wait was 0.5 s. `baton status | head` panicked there, and no longer does.

`baton warm` did not fill the cache, whose writer rests seven eighths of the time and skips the rest. It now asks the mount to keep
everything for as long as it runs. Of 768 MiB on a workstation, on the same busy machine, 121 to 174 MiB had been kept, in 1.8 to 2.5 s
(four runs). Now all of it is, in 3.1 to 4.1 s (three runs).
