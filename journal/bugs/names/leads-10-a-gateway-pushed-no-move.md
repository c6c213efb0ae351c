# leads-10: the farm's paths did not follow a gateway's renames

**Fixed.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** After a directory's rename through a gateway, `getcwd` on a farm node gave the old path for 8 to 9 s.

**Cause.** The gateway sent none of the pushes that other mounts send.

**Fix.** It pushes the place of a directory that it has moved, replaced or removed, and the rename of a file that is open elsewhere, before it answers.

**Test.** `export`: `sharing::the_farms_paths_follow_a_gateways_moves_and_removals`.

**Cost.** Those calls now wait for the farm's mounts, as they do elsewhere.

**Not done.** A gateway gives no notice before a move, which keeps a `getcwd` during the move from failing.
