# P7b: `baton reload` believed a user who had taken the control socket

**How it showed.** A user took the abstract socket's name during a reload. The next `baton reload` printed the user's words and exited with 0.

**Cause.** The node checked its callers, but they did not check the listener.

**Fix.** The listener must be root, the caller's own user, or the owner of the node's keys. Otherwise the command fails, and names the process.

**Test.** `guards`: `reloads::a_user_who_has_the_control_socket_is_not_believed`.

**Cost.** None. A user can still take the name; `SIGHUP` then reloads the node.

**Found in review.** A user who took the supervisor's name, and kept its queue full, stopped the node from ever mounting again: `connect` waited before
anyone's user could be checked. Connecting to either name now gives up after 5 s (`reloads::a_user_who_has_the_nodes_sockets_and_never_answers_holds_nothing_up`).
