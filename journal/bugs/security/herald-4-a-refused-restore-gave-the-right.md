# herald-4: a refused restore opened its draft to the wrong group

**Fixed.** Found by an outside tester (a model). No release has this feature.

**How it shows.** Alice restored her file of mode 0640, of whose group she is no member. It was refused, but a member of her own group read the draft first, in 5 of 5 tries.

**Cause.** `attributes` set the list and the mode before it checked that `chown` had worked.

**Fix.** It checks the owner and group straight after `chown`.

**Test.** None in the repository sees the moment. The tester's script, which polls for the draft, was used.
