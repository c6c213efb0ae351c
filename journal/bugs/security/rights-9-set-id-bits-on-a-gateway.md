# RIGHTS-9: on a gateway, set-id bits survived changes that clear them elsewhere

**Fixed for programs on the gateway.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** A non-member's `write` or `fallocate` left mode 2767. `chown(-1, -1)` left 6777, and succeeded for a stranger.

**Cause.** The gateway did not look at the writer's groups, nor at whether an empty `SETATTR` came from a `chown`.

**Fix.** It does both, with the functions that other mounts use.

**Test.** `export`: `sharing::set_id_bits_are_cleared_as_on_a_local_disk`.

**Not done.** An NFS client's write still leaves the set-group-id bit of a file that its group may not run. Its groups cannot be seen.
