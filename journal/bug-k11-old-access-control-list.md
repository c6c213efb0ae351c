# K11: `getxattr` gave an access control list that had been replaced

**How it showed.** 97 of 100 lists were old after another node had set them. Permission checks were right.

**Cause.** The kernel keeps a list with no lifetime, and `getxattr` does not look at the attributes first. We handed lists out with no token, and left them when the window ended.

**Fix.** With no token, the attributes are dropped before the reply, and the kernel then keeps nothing. Lists that it does keep are dropped just before a window ends.

The supervisor does the same for a daemon that is stopped: as the window ends it drops the attributes of every inode that the kernel has, and with them the lists.

**Cost.** One notification for each list that has no token. See [N1](bug-n1-late-lookup-revives-a-name.md) for the supervisor's part.

**Left.** As for N1, nobody drops a list while the supervisor is stopped too.

**Tests.** The three on such lists in `coherence/evictions.rs`.
