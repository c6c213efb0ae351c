# RIGHTS-6: on a gateway, `fgetxattr` showed an old access control list

**Fixed.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** A descriptor gave a list with a user whom the farm had removed, until something fetched the attributes.

**Cause.** The kernel keeps a list that it is given.

**Fix.** The gateway drops the attributes before that reply, which has the kernel keep nothing.

**Test.** `export`: `sharing::a_descriptor_shows_the_newest_access_control_list`.
