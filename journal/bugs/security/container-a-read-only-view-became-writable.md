# Container: a read-only container got a writable tree

**Found by** an outside reader of the documents (a model). The manual admitted it beside the recipe.

**How it showed.** By the manual, a container bound the mount's parent, read-only and with `rslave`. After the node was stopped and started, it could write.

**Cause.** Linux copies a new mount into each slave with the flags of the original, and not those of the place where it lands.

**Fix.** The recipe was wrong, and the product is unchanged. A read-only container now binds the mount itself, with no propagation.

**Cost.** Such a container must be started again after a stop of its node. It goes on through reloads, restarts and crashes that the mount survives.

**Options,** which were not built. The node could enter each namespace and restrict the copy, but the tree would be writable until it had. It could mount read-only and then lift that, but other containers would get `EROFS` meanwhile.
A second, read-only mount on the host would outlive a stop too, and takes a new setting.

**Test.** `gateways`: `a_read_only_container_never_gets_a_writable_tree` runs the new recipe.
