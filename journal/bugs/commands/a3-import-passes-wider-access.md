# A3: `import` and `--check` passed copies that gave more access than the source

**How it showed.** After a second import, a user could read files from whose access control lists they had been removed, and a private
file that had inherited its directory's default list. `--check` found nothing.

**Cause.** The comparison left out extended attributes, device numbers and hard links, and copying only ever added attributes.

**Fix.** One comparison covers all of these, for both what is skipped and what `--check` passes. A copy loses the attributes that
its original lacks, and its permissions are read back before it gets its name. A directory that has become stricter is narrowed
before anything is put in it. An import that is not root's keeps the group, and fails on a file where another group or owner would give somebody a right.

**Test.** `guards`: `import::a_copy_has_the_lists_attributes_devices_and_links_of_its_original`.

**Cost.** The attributes are listed on both sides for each file. A file whose attributes alone have changed is copied again.
