# A reload back to 0.3.0 left a zombie sentry

**Found by** an outside tester (a model). No release had it.

**Cause.** A reload is an `exec`, so the last sentry is the new daemon's child. 0.3.0 knows of none, and never reaps it.

**Fix.** Before it runs such a release, the daemon kills its sentry and reaps it. The mount has been handed over by then. It waits at most a second, since a sentry that is stuck in a purge needs the next daemon.
A sentry that is nobody's child would do too, but a node that is a container's first process would then collect one zombie at every reload.

**Test.** `restart`: `sentry::a_release_that_has_no_sentry_is_left_none_to_reap`, which failed before. It went with the fix in 0.4.0, which [cannot be reloaded into 0.3.0](../../decisions/design/serving-only-from-level-8.md).
