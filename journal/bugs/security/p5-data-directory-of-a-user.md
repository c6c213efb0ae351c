# P5: a user read the data directory, or took its lock

**How it showed.** A user made the data directory before the administrator named it, planted `shard/log`, and read a private file from it. Or the
directory had mode 0755, and a user waited in `flock` on it, got it at the next reload, and so ended the node.

**Cause.** Any directory was accepted, and the lock was on the directory itself, which anyone who can open it can take.

**Fix.** The directory must be the node's user's, hold nothing of another's, and not be writable by others (`os/src/disk/tenure.rs`). No
other user may own or be able to rename a step on the way to it, unless that step also leads to the node's keys (`baton/src/places.rs`).
The lock is on `.lock`, of mode 0600. Only an empty directory has its mode changed, since a mistyped one might be `/tmp` or `/etc`.
A reload makes the same checks beforehand.

**Test.** `guards`: `enrolment::a_data_directory_that_a_user_controls_is_refused` and `reloads::a_user_cannot_take_the_data_directory_s_lock`.

**Cost.** One more file in the data directory.

**Found in review.** A step that belonged to root passed although its access control list let a user rename things in it. One that has a list
with a writable mask is now refused (`enrolment::a_data_directory_that_an_access_control_list_lets_a_user_replace_is_refused`).
