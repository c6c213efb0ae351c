# M8: unlinks and renames waited 2 s in a directory that others list

**How it showed.** With no fault, several threads on each node remove or move their own files, and calls on all nodes stall together for up to 1.9 s.

**Cause.** An eviction needs the directory's lock. When a local change holds that, we bar the directory by holding back its `GETATTR`. But the next change in the
queue gets the lock first, and checks the directory's permissions while it holds it. So it waited for the eviction that waited for it, until the lifetime ran out.

**Fix.** The bar is for walks. A `GETATTR` whose stack shows a check at the end of a path is answered, with no lifetime, so it lets nobody else through. Barring is then
cheap, and comes after 5 ms in place of 50.

**Cost.** Two reads of `/proc` for each `GETATTR` that meets a bar. A caller that cannot be seen still waits.

**Test.** `unlinks_on_many_mounts_do_not_wait_for_each_others_lifetimes`, in `coherence/evictions.rs`. All five of its bursts took over 1.7 s before.
