# N5: a name showed a file that had been replaced, after two nodes' renames crossed

**How it showed.** Once in about 80 fault trials, on a healthy node. Node 2 renamed `0/a` over `0/b`, which was file X, while node 1 renamed `0/b` to `1/a` and node 3
created `0/b`. After all three had returned, node 1 looked up `0/b` and got X. That history was lost.

**Causes.** We found four ways for a rename to go wrong. The first three fit that trial, through an earlier `RENAME_EXCHANGE`, and we cannot say which it was.
1. The kernel reports success, without asking, if both names of a rename have one id. We relied on its looking the second name up, which it does not for an exchange.
   While an exchange waited for a lock, another node moved the file. Its old name could not be evicted, and another thread cached the new one. The exchange then did nothing.
2. The same, if the first name was looked up with no lifetime, and the file went back to a name that the kernel still had before the caller woke.
3. If a name was replaced between the two lookups of an exchange with itself, the kernel afterwards had two entries for it. An eviction reaches only the first,
   so the second came to light later, with its lifetime running.
4. The kernel moves a lifetime to the new name. We recorded that only after counting the replaced file's links, and a recall that came meanwhile found nothing to take.

We found the first by running only the names workload of `baton check`, with more hard links, every token and lifetime granted however busy the directory, and 1.5% of requests and replies delayed by up
to 160 ms. It broke the promise in 2 of 5 runs of 40 s. With only the fourth left it did so in 2 of 11, and with none in 0 of 21 similar runs, three of them under one-way cuts. The second and third came from reading the kernel.

**Fix.** `cache/aliases.rs` knows under which names the kernel may have each file. A file has a lifetime under one name at a time, and a rename's lookup gets a spare id if the file has any other.
A rename of a name to itself is made only as a second try, when neither entry has a lifetime. For a minute after this mount's rename, only the new name gets one, since a late
lookup of the old name would give its lifetime to the entry that was moved. We have not seen that race happen. A lifetime's move is recorded as soon as the shard has answered.

**Cost.** Of a file's hard links, a node caches one at a time. Each lookup of a file that it has seen under two names reads the caller's stack. If such a file is renamed while it is open,
`/proc` may show it as deleted.

A new daemon does not know the names that the kernel learnt before a reload, which let the second way back in. So it takes every inherited file to have others, at the same cost.

**Hidden callers.** Those outside the daemon's pid namespace have no stack that we can see, and all have the id 0. We went by the last two lookups of that id, so other programs' lookups
could hide that a rename had found one file twice: with two nodes exchanging the same names, a third of all rounds of 20 exchanges lost one. The rename itself cannot be refused, because the kernel does not send it.
Giving such callers a spare id whenever the file has another name lost no exchange, but nine in ten `open`s of a file with two links gave `ESTALE`.

Now they get that spare unless the lookup is *shown* to be for no rename (`cache/unseen.rs`). A rename has its directory's lock to itself, so a thread of ours tries to share it. An `open` with `O_CREAT` has it to itself too.
That is refused once, after any rename in the directory has ended, and its second try gets the file's own id. If we cannot tell, the outcome is a spare, and so at worst [an error](n2-n3-open-gives-estale.md).
For a file that has been seen under two names, this costs a hidden caller a walk by our thread for each lookup, and some 5 ms for each lookup of a rename or an unlink.

**Tests.** Those in `coherence/aliases.rs`, in that order, with the second once more across a reload, which also failed before. Without its fix the second failed in 2 runs of 3, and each of the others in all 3.
`calls/opens.rs` has those for hidden callers.
