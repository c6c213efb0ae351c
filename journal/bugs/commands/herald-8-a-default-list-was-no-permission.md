# herald-8: `setfacl -d` was told as `attributes`

**Fixed.** Found by an outside tester (a model). No release has this feature.

**How it shows.** An auditor who filtered on `permissions` missed a default list.

**Cause.** `note_change` knew only the access list's name.

**Fix.** It knows both.

**Test.** `guards`: `feed::times_that_follow_a_buffered_write_and_a_default_list_are_told`.
