# sequel-3: beside a starved node, `mv` still drops the tree's first access control list

**Found by** a tester (a model).

**Seen.** One daemon had 0.2% of a core and 15,000 cached files, and kept its session. On another node `mv` warned of `EIO` after 75 s and exited with 0, and the denied user read the file. It is what is left of [lessee-1](lessee-1-a-refused-list-leaves-the-file-open.md).

**Cause,** by reading. The council waits with no limit for a mount that keeps its session (`council/src/leader/acls.rs`), and the caller gives up after 75 s (`client/src/request.rs`).

**Fix.** A call that sets a list waits for as long as its leader answers. `baton status` names the node that it waits for.

**Test.** `acls::it_outwaits_a_live_mount_however_slow`, in the simulator.
