# specs-1: `--restore-all` to a local disk left out imported files

**Found by** a tester (a model), on 0.4.0.

**Seen.** Of 21 imported files, one came back. The others could not "be given their extended attributes", though they showed none.

**Cause.** `baton import` marks large files with `system.baton.origin`, which mounts do not list and other file systems refuse.

**Fix.** The refusal of an attribute under `system.baton.` is no fault. Leaving it out when sending would not have mended the mirrors that exist, and a restore into BatonFS still brings it back.

**Test.** `an_imported_file_is_restored_to_a_local_disk`.
