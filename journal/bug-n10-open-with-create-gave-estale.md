# N10: `open` with `O_CREAT` gave `ESTALE` while the name came and went

**How it showed.** With no fault, six users appended to a manifest in a directory with a default access control list, while another node kept renaming it away.
One `open` in a hundred gave `ESTALE`. Found by a tester of the fixes to names.

**Cause.** `LOOKUP` finds nothing, and then `CREATE` finds the name taken. The kernel checks no rights on a file that it believes it has created. So unless the mode plainly allowed the `open`,
we gave `ESTALE`, to have the kernel walk again and decide. It does that once, and the second try could lose the same race.

**Fix.** The daemon decides. It applies the list to the caller's groups (`ops/rights.rs`), allows for capabilities, and opens the file or gives `EACCES`. A directory gives `EISDIR`.

**Cost.** An `open` that has lost this race, and that the mode does not plainly allow, fetches the list and the attributes, and reads `/proc`.

**Left.** Two lost races in a row still give `ESTALE`, with no effect:

- If the name has become a symbolic link, a FIFO, a socket or a device. The kernel takes only a regular file as the answer to `CREATE`.
- If the daemon cannot see the caller in `/proc`, unless the caller's user and primary group are enough to allow it.

Two cures for the first were considered, and neither was built. The second try's `LOOKUP` could be given the link that the first try met. But we cannot tell a second try from a new call, to which that would be a
stale answer. Or the name could be kept from changing between `LOOKUP` and `CREATE`. That is a reservation, which [has been tried for renames](kernel-coherence.md) and proved to be only a likelihood.

**Tests.** `coherence/creates.rs`. The last shows what is left, and is expected to fail.
