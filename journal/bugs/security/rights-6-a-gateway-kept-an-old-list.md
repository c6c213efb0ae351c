# RIGHTS-6: on a gateway, `fgetxattr` showed an old access control list

**Open.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** A descriptor gave a list with a user whom the farm had removed, until something fetched the attributes.

**Cause.** The kernel keeps a list that it is given.

**Test.** `export`: `sharing::a_descriptor_shows_the_newest_access_control_list`, which is expected to fail.

## porch-1: the fix let a stranger read, and was undone

Found by a tester (a model), before any release had it.

**The fix** (48c85552) dropped the attributes before each reply with a list, which has the kernel keep nothing.

**How it showed.** After the farm's `chmod o-r` had returned, another user read the file on the gateway in 3 to 10% of rounds, if others were opening it. After `chmod o+r`, that user and NFS clients got `EACCES`.

**Cause.** A drop also has the kernel discard every reply to `GETATTR` that is on its way, and the callers then go by the mode that it had before. Each check of a non-owner asks for the list, so each made a drop.

**Why it was undone.** The old bug only shows a list. A check of permissions fetches it again. Dropping only for `getxattr` itself would leave the hole to any user who calls that in a loop.

**Test.** `export`: `sharing::a_new_mode_holds_while_others_open_the_file`.
