# herald-9: an open directory could be listed and changed after it left the export

**Fixed.** Found by an outside tester (a model). No release has this feature.

**How it shows.** Through an old descriptor on the gateway, `getdents` gave names made after the move, and `fchmod` took effect.

**Cause.** Those calls involve no lookup, and did not check the directory's place.

**Fix.** Listings, changes of attributes and calls on extended attributes check it.

**Test.** `export`: `handles::a_handle_from_outside_the_exported_directory_is_refused`.
