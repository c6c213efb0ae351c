# A4: `import` reported success into the bare mount point

**How it showed.** With the machine's node stopped, `import` copied to the local disk beneath the mount point, and `--check` passed there.

**Cause.** Nothing asked what the destination was on.

**Fix.** The destination, or its parent if it is new, is opened first, and its device must be a BatonFS mount in the mount table. All
writes go through that descriptor, so a node that stops halfway gives errors. Every directory below must be on the same device.

**Test.** `guards`: `import::a_destination_that_is_on_no_mount_is_refused`.

**Cost.** `import` is no longer of use between two local directories.
