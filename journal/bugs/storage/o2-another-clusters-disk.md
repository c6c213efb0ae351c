# O2: one disk from another cluster replaced the tree

**Seen.** A cluster was founded again on the same machines, and later one node started on its directory from the first. The old tree replaced the new one on
healthy nodes. An unrelated cluster's disk was erased instead, or kept the council from forming after a power cut.

**Cause.** Nothing on a disk named its cluster. The founders' disk id is a checksum of their addresses, so the older disk passed for a later state of the right one.

**Fix.** The identity holds a hash of the cluster's authority. The daemon compares it, and the node's number, before any role starts. On a mismatch the
process gets no disk at all, so not even the mount's cache touches it. It logs why, and tells the council that it has nothing.
The founders' disk id is still a checksum: it now has to tell apart only one cluster's disks.

**Tests.** `a_disk_from_an_earlier_founding_is_left_untouched` in the simulator, and `another_clusters_disk_is_left_untouched_and_holds_nobody_up` on real nodes.

**Cost.** The disk format is now 3. A disk whose identity is unreadable in both slots names nobody, and is treated as an older one of this node's.
