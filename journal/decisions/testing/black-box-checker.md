# What the black-box checker can demand of POSIX calls

**Problem.** The promises say "linearizable", but a program's call is not one operation. The kernel resolves a path one
name at a time and answers some calls by itself, and a call that fails may still take effect. A checker that ignores this
raises false alarms, and one that forgives too much finds nothing. It was written without reading the implementation.

**What we chose, and what we set aside.**

- *Names.* Paths with two changing parts would need a model of the kernel's walk. Instead, directories that come and go are
  reached through descriptors, and files are told apart by inode number. A refusal needs only its own reason to hold.
- *Unanswered calls* stay possible for ever, and each can double the search. So programs move to a fresh arena every 3 s
  (or 20 s, for names that should get cached), and a thread makes no more changes in an arena after one has failed there.
- *Locks.* A read/write register would accept two holders at once. Each write therefore names the value that was read under
  the same lock, and is modelled as a compare-and-swap that cannot fail.
- *Freshness* is not linearizability: unsynced data may be seen and then lost. It has its own rule, which also catches a
  fenced write that lands on its successor's.
- *Stale windows are short*, so watchers poll every millisecond or so, and note little more than the first and last of each
  run of equal answers. Dropping reads can hide a breach but never invent one.
- *Separate machines.* Intervals are widened by the clock error, and a thread waits twice that between calls, so that its own
  order survives the widening.

**Is it sharp?** The search agrees with trying every order on 30,000 random histories, and tmpfs passes. In 15 s on three
MooseFS 3.0.117 mounts with their default caches, it reported 27 stale reads and sizes among 2,311, and no valid order for 15
locked ranges and 5 arenas. (MooseFS does not promise those things. That run ended with calls still hanging, cause unknown.)

With one safeguard removed at a time, on real mounts:

| Removed | Scenario | Result |
|---|---|---|
| kernel invalidation | `calm`, 10 s | caught: 129 of 5,666 reads and 194 of 1,885 stats were stale |
| recall | `calm`, 10 s | caught by every checker |
| the duplicate-request table | `random`, 40 s | caught once: a record appended twice. Not caught in one `kill-two` |
| the fence check | `stalled-holder`, `pause` | **not caught.** Presumably the mount stops sending first. Only the simulator holds a write in flight for that long |

**Wrong guesses.** We first allowed two nodes both to win `rename(a, b)`, because Linux reports success by itself when its
two lookups give one inode, and wrote that no file system could prevent it. The mount can, by giving the second lookup a fresh
node id, so the allowance is gone. Both false alarms on tmpfs were the test's own: recorders run as threads share their POSIX locks, and
after unsharing the descriptor table, `/proc/self/fd` is the wrong table. And the first stalled holder made its 20,000
files in one directory, where the kernel allows one create at a time; on a machine at load 100 it had not finished after
180 s. They are now spread over 40 directories, which also brings every shard's fence into the test.

**What it found.** We expected the faults to find the bugs, and they found none. Every breach needed no fault at all, and lay
in the kernel's picture of a file, which the simulator does not have. The rates are in this workload, which renames the same
few names from every node at once.

| Breach | How often | Now |
|---|---|---|
| `ESTALE` from a plain `stat` or `rename` of a directory that another node had moved | Once a second | Fixed |
| A live directory gave `ENOENT` for every name on one mount, whose kernel believed that it had been replaced | 1 call in 10,000 | Fixed in two steps, and see below |
| A read stopped short of another node's closed append, while a local append was in flight | Once | Fixed |
| Zeros from a read that raced with a truncation on the same mount | Half of the trials | Fixed |
| A rename of a hard-linked file reported success and did nothing | Twice | Fixed |
| `link` gave `ENOENT` for a file that another node had just linked, during a local unlink of its old name | Once | [Fixed](../correctness/callers-that-wake-late.md), at the second attempt |
| `rmdir` or `rename` gave `ESTALE` after losing two races in a row to other nodes' exchanges | 2 trials of one run's 14, at load 200 to 300 | See below |

The last came with the fix for the second. That call has no effect, but we did not teach the checker to forgive it: that would
only make a failing test less strict. The first attempt to remove it ("Give a retried rmdir or rename its victim under a spare
id") passed its own test, and in the next run of the fault tests the dead directory was back, in one trial of 14. So rerun all of
them after any change to how a removal's victim is checked.
