# share-1: a Samba client's shared lock ends when another of its programs closes the file (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Two programs on one connection locked one range, shared, and the first closed the file. The farm then got an exclusive lock. If both unlock instead, first to last, the range stays locked. Samba 4.17 does the same on a local disk.

**Cause.** By its behaviour, Samba takes no second POSIX lock for a range that its process has locked, though each lock belongs to one open file. Its source was not read.

**Fix to try.** Report it to Samba. `smbd:force process locks = yes` changed nothing.

**Test.** None yet.
