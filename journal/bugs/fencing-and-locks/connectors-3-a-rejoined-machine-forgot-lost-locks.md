# connectors-3: a machine that joined again forgot its lost locks

An outside tester of connectors (a model) found it.

**How it showed.** A job held a lock on a transient machine, whose mount was taken away by `umount -l` and a stop, or by `SIGQUIT`. After the next `join` the job overwrote what the lock's new holder had saved.

**Cause.** A dead mount that has been unmounted is found by the signature on its estate. That was a hash of the node's certificate, which `join` replaces.

**Fix.** An estate has a second signature, from the mount namespace and the data directory's path, and either will do (`Owner` in `fuse/src/dead_mounts.rs`). `join` refuses while that directory is in use, so the mount that it names is dead.
It also covers a lasting machine that is enrolled anew.

| Option | Why not |
|---|---|
| The mount point alone, or with the cluster's authority | Two live nodes in two namespaces can share both and `/run`. Each would take the other's mount for dead, and kill its mappers. |
| The new signature alone | A node that restarts in a new container has another namespace, and 0.3.0's estates have only the old one. |

**What is left.** A machine that gets both a new certificate and another data directory or namespace is a new node, and knows of no detached mount.

**Cost.** One more empty file for each mount.

**Test.** `transient_mounts_come_and_go_on_one_invitation_until_it_is_revoked` in `enrol` has the case, and failed before. The tester's case passes.
