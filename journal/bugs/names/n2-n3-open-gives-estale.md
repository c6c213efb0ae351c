# N2 and N3: `open` gave `ESTALE` because of the id that the kernel had for the file

**How it showed.** With no fault, about 1 in 200 replacements of a file made an `open` on the publisher's node fail with `ESTALE` (N2). It
failed a fault trial now and then. After `stat a`, an `O_PATH` descriptor of its hard link `b` could never be reopened or run, and
under an overlay `b` could not be read at all (N3).

**Cause.** The kernel reports success for a rename whose two names have one id, without asking. So a thread that might have just found the
file under another name was given a spare id, whatever it was doing. A spare has no page cache, so `OPEN` refused it and relied on the kernel's
one retry. That retry could get a spare too, and a path through `/proc/self/fd` leads to the same id every time.

**Fix.** In that doubtful case the daemon reads the thread's kernel stack (`kernel/stack.rs`), and gives the spare only to a rename. A spare has
no lifetime, so any other thread that meets it asks again and gets the file's own id. Opening spares past the page cache was rejected:
a mapping would still give one file two page caches.

**Cost.** Two reads of `/proc` for such a lookup.

A daemon that is not root, or a caller outside its pid namespace, shows no stack. There [the directory's lock](n5-a-replaced-name-after-crossed-renames.md) shows that a lookup is for no rename.

**Left.** It shows nothing while another call has that lock or is waiting for it. Such a caller then gets a spare. An `open` by name succeeds at its second try, unless another name of the file
is opened in the same way at once. An `O_PATH` descriptor that it has got cannot be reopened. The alternative is to let two nodes win one rename.

**Tests.** `coherence/ids.rs`: the first for N3, the second for N2. That one is a race: the old code passed 5 s of it, and failed a run with `BATON_RACE_SECONDS=40`.
`calls/opens.rs` has those for hidden callers. The last shows what is left, and is expected to fail.
Two probes of one directory's lock once used one name, and so waited for each other. That test is in `fuse-coherence/src/size/probe/tests.rs`.

**Since then** [only root on the host mounts](../../decisions/design/only-root-on-the-host-mounts.md). What needs any other node is a limit of `baton dev` alone, and its expected failure has been removed.
