# W7: one move in a very deep tree held up every move of a directory

**How it showed.** At a depth of 66,000 a rename gave `EIO` after 75 s, and an unrelated one on another node waited up to 42 s. Any user could do it.

**Cause.** The coordinator asks for a directory's ancestors one at a time, while it holds the cluster's one lock on moves. At its limit of 65,536
it said that it was unavailable, so the mount tried again.

**Fix.** The search ends after 2,048 ancestors, which is more than a path of `PATH_MAX` bytes can name. The rename then fails with `ELOOP`. That
outcome is logged like any other, so a retry gets the same one.

**Test.** `a_move_deeper_than_any_path_is_refused_and_holds_up_no_other`, in `baton-shard`. Before the fix the other move waited 11 s.

**Cost.** A directory cannot be moved to or from a parent that is more than 2,048 levels down. It can be once an ancestor has been moved up.
A move near that depth still holds the lock for 2,048 round trips.
