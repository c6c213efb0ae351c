# desks-3: zeros that were stored through a mapping stayed holes

**Found by** an outside tester of clients and connectors (a model).

**Seen.** A half black frame was stored through a mapping. At a full quota, overwriting it in place gave `EDQUOT` half way.

**Cause.** A write-back saved only the bytes that had changed, and a hole reads as zeros.

**Fix.** Dirty pages that lie over any hole are saved whole. That is done under the write token, with the file's current bytes where this node changed none, so it undoes no other node's write.

To let a quota pass every write below the file's size would have let `truncate` lift it. That was not built.

**Cost.** The first write-back of a page of a sparse file takes the write token, however little was stored, and the page then takes its whole size, as on a local disk.
A write-back with unchanged zeros first looks at the file's attributes, and at its extents if it is sparse or has a buffer. Nothing was timed.

**Test.** `zeros_that_were_stored_through_a_mapping_can_be_overwritten_at_a_full_quota`, which failed before.
