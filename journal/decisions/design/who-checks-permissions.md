# The kernel checks permissions (trade-off 2)

**Problem.** With `default_permissions` the kernel checks each directory on a walk, and needs its attributes for that. It drops
them at every local change, and a directory that others change has no token, so a busy directory costs a `GETATTR` per walk.
The design asked whether checking in the daemon would be cheaper.

**Options.** The second is in the commit "Try long lifetimes, checks in the daemon, no flush and no page cache, each behind a
switch". It checks only the right to search a directory, so it is the best that a complete version could do. Requests per paced
`shot` task, five nodes and two mounts, averaged over 16 tasks:

| | all | `GETATTR` |
|---|---|---|
| **the kernel checks** | 1,191 (1,169 in another run) | 18 (21) |
| the daemon checks | 1,160 | 9 |

That is less than the spread between runs. So we also tried the worst case, `hotdir`, where each create walks a busy directory.
Creates a second on two mounts, in alternating runs of 4 s, on twelve cores of a very busy machine:

| | three runs |
|---|---|
| **the kernel checks** | 627, 595, 646 |
| the daemon checks | 622, 657, 639 |

The daemon needs the directory's current mode as much as the kernel does, and a create waits mostly for its commit.

**Choice: the kernel.** There is no gain to set against these costs:

- The kernel walks through a cached name without telling the daemon. So a directory that is not open to everyone could have no
  cached names at all, and a show's tree is usually just that kind.
- A request carries no supplementary groups and no capabilities. The daemon would read them from `/proc` for each one, and
  would need its own code for access control lists.
- We came to rely on the check. Holding back a directory's attributes stops every walk through it without taking any lock,
  which is how a recall gets past a local create that holds the directory ([kernel-coherence.md](../correctness/kernel-coherence.md)).

The daemon does check in one place: when `O_CREAT` loses a race and opens another node's file, which the kernel believes it has
created. It opens the file only if the mode plainly allows that, and otherwise answers `ESTALE`, so that the kernel looks again.
