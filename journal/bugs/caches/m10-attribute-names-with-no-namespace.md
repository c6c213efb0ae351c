# M10: an extended attribute with no namespace was stored

Found by a tester of the mount.

**How it showed.** `setfattr -n nodot` succeeded, where a local disk refuses it. So a tree could get attributes that no copy to such a disk would take.

**Cause.** The kernel leaves that check to the file system, and we refused only unknown names under `system.`.

**Fix.** A name must have something after `user.`, `trusted.`, `security.` or `system.`, or the call gives `ENOTSUP`. Any that were stored before can still be read and removed. It costs nothing.

**Test.** `small_print`: `an_extended_attribute_needs_a_namespace`.
