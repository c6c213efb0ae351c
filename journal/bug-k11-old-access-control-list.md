# K11: `getxattr` gave an access control list that had been replaced

**How it showed.** 97 of 100 lists were old after another node had set them. Permission checks were right.

**Cause.** The kernel keeps a list with no lifetime, and `getxattr` does not look at the attributes first. We handed lists out with no token, and left them when the window ended.

**Fix.** With no token, the attributes are dropped before the reply, and the kernel then keeps nothing. Lists that it does keep are dropped just before a window ends.

**Cost.** One notification for each list that has no token.

**Left.** While the daemon is stopped, the supervisor drops only the lists of files that are open for reading. `fgetxattr` on any other descriptor gives the old list.
Not yet attempted: the supervisor's table would have to name every inode that has a list. Letting the kernel keep none would cost two requests for each step of a path.

**Tests.** The three on such lists in `coherence/evictions.rs`. The one with a stopped daemon shows what is left, and is expected to fail.
