# K11: `getxattr` gave an access control list that had been replaced

**How it showed.** 97 of 100 lists were old after another node had set them. Permission checks were right.

**Cause.** The kernel keeps a list with no lifetime, and `getxattr` does not look at the attributes first. We handed lists out with no token, and left them when the window ended.

**Fix.** The attributes are dropped before each reply that carries a list, and the kernel then keeps nothing. So no list can be old, even while the daemon and its supervisor are both stopped.

**Cost.** A request and a notification for each check of permissions by someone who is not the owner.

**Tests.** The three on such lists in `coherence/evictions.rs`.
