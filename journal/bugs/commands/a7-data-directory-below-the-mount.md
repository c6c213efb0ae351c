# A7: a data directory below the mount point was accepted

**How it showed.** With `--mount /scratch --data-dir /scratch/baton`, each node mounted over its own disk and stopped storing, and the log blamed the disk.

**Cause.** Nothing compared the paths.

**Fix.** `init`, `join`, a starting node and a reload's trial resolve both, and the keys' directory too, and refuse a path that passes through
the mount point (`baton/src/places.rs`). The walk never looks at or below the mount point, which may be dead. It does not see through bind mounts.

**Test.** `guards`: `enrolment::a_mount_may_not_hide_its_own_node_s_directories`.

**Cost.** None.
