# second-5: after its snapshot is deleted, a mirror's pass cannot patch a large file (open)

**Found by** a tester (a model), in 0.4.1's fixes to mirrors.

**Seen.** The vault had 60 MiB free, and 1 MiB of a 100 MiB file had changed. The pass failed for room. The next one patched the file in place, so the failure protected nothing.

**Cause,** by reading. Such a pass keeps what it replaces, and so makes a whole second copy (`mirror/src/pass.rs`). That doubt is not handed on to the retry.

**Fix to try.** Patch in place if there is no room and no other reason to keep, or hand the doubt on.

**Test.** None yet.
