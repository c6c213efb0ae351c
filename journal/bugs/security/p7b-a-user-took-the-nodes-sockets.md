# P7b: a user who took a node's socket kept it from being reloaded

**Found by** an outside reader of the documents (a model). SECURITY.md admitted it.

**How it showed.** A user bound the node's abstract names while it was down. From then on `baton reload` failed, users' commands failed, and the supervisor could not keep the mount through a restart.

**Cause.** Abstract names have no permissions, and each socket had one fixed name.

**Fix.** A listener that finds a stranger on its name adds a random suffix. A caller tries the plain name, and then each such alias in `/proc/net/unix`, waiting for none, and believes only root or the node's user (`os/src/local.rs`).
That check was written three times, and is now in one place. Root's commands no longer count against the users' eight.

**Options.** Sockets under `/run` need no search. But releases up to 0.3.0 know only the abstract names, so each end would need both. Their files outlive a killed daemon, and a node that is not root has no safe directory.

**What is left.** A stranger that never accepts still costs a start 5 s. A `baton dev` node that is not root keeps a directory under `/dev/shm`, which another user can make first.

**Tests.** `guards`: `reloads::a_user_who_has_the_control_socket_is_not_believed` and `a_user_who_has_the_nodes_sockets_and_never_answers_holds_nothing_up`. The second accepted a failed reload. Both now demand one that works.
