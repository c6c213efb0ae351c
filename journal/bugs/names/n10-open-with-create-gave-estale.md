# N10: `open` with `O_CREAT` gave `ESTALE` while the name came and went

**How it showed.** With no fault, six users appended to a manifest in a directory with a default access control list, while another node kept renaming it away.
One `open` in a hundred gave `ESTALE`. Found by a tester of the fixes to names.

**Cause.** `LOOKUP` finds nothing, and then `CREATE` finds the name taken. The kernel checks no rights on a file that it believes it has created. So unless the mode plainly allowed the `open`,
we gave `ESTALE`, to have the kernel walk again and decide. It does that once, and the second try could lose the same race.

**Fix.** The daemon decides. It applies the list to the caller's groups (`ops/rights.rs`), allows for capabilities, and opens the file or gives `EACCES`. A directory gives `EISDIR`.

**Cost.** An `open` that has lost this race, and that the mode does not plainly allow, fetches the list and the attributes, and reads `/proc`.

**The first version let a stranger in.** A program used an `io_uring` as root, became another user, and then opened a third user's file of mode 0600 through the ring, if it lost this race.
Found by a tester of this fix. We took capabilities and groups from `/proc`, which shows a thread's own. A ring's worker keeps those that it was started with, and acts under the submitter's.
Now `/proc` is believed only if it is our pid namespace's, the thread is no such worker, and its ids are the request's (`caller::credentials`). Any other caller counts as hidden.
At first a worker was told by its name. The next tester took that name, and so set the set-group-id bit for a group that the file had just been given. Another renamed a real worker, and opened the private file again. The kernel's flag now decides, except for a write (`owners::an_owner_gets_nothing_by_taking_the_name_of_a_rings_worker`, in `guards`). The renamed worker has no test of its own.
That holds wherever the daemon asks for capabilities or groups. [P8](../security/p8-root-without-capabilities.md) is an older hole of the same kind.

It costs one more read of `/proc` for each such question. And a call through a ring is treated as a hidden caller's: see below for `open`. Its `CAP_FOWNER` does not count unless it is root,
and its write clears the set-group-id bit unless the file is of its primary group.

**Left.** Two lost races in a row still give `ESTALE`, with no effect:

- If the name has become a symbolic link, a FIFO, a socket or a device. The kernel takes only a regular file as the answer to `CREATE`.
- If the daemon cannot see the caller in `/proc`, or the call comes through an `io_uring`, unless the caller's user and primary group are enough to allow it.

Two cures for the first were considered, and neither was built. The second try's `LOOKUP` could be given the link that the first try met. But we cannot tell a second try from a new call, to which that would be a
stale answer. Or the name could be kept from changing between `LOOKUP` and `CREATE`. That is a reservation, which [has been tried for renames](../../decisions/correctness/kernel-coherence.md) and proved to be only a likelihood.

**A third cure was built** (`ops/second_opens.rs`). If the second try's `LOOKUP` finds nothing, the daemon makes the file there and then, and the `CREATE` that follows opens it. If the name is taken, the lookup answers with what is there.
The try is known by its thread, its name and the arguments of its system call. A new call with the same ones would make the same file, so it need not be told apart. That leaves the calls whose flags `/proc` does not show. It costs other calls nothing.

**Tests.** `coherence/creates.rs`. `a_symbolic_link_is_followed` failed before that cure. The ring is in `calls/credentials.rs`.

**Since then** the cure covers `creat`, and `openat2`, whose flags and mode are read from the caller's memory. `a_symbolic_link_is_followed_by_*` each failed within 2 s before.
A ring's `open` of a plain file is [judged by its real credentials](../security/names-1-a-change-after-a-chmod.md#seeing-a-rings-credentials). That leaves links and special files, for rings and 32-bit programs.
The kernel's `nameidata` would show `O_CREAT` for those too, but not the mode, and the values of its flags are not in the kernel's types. [`EINTR` would be no better](../caches/k8-replies-that-took-a-path.md#eintr-in-place-of-a-second-estale).
