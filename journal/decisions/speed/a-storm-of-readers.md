# A storm of readers

**Problem.** In `storm`, one node patches 4 KiB of a 4 MiB file, and four threads on each of eight mounts then read all of it. One comparison
gave 23 ms where an earlier one had 16.6, and we had never profiled it.

**There was no regression.** The same build takes 14 to 15 ms on a quiet host. The row is mostly copying memory, which suffers most when the host is busy.

A trace of the requests, and a profile, showed where the time goes.

| | ms | |
|---|---|---|
| the writer | 3 to 4 | One commit to get the write token, with its recall, and another to save the bytes. |
| attributes and `open` | 1 to 2 | A round trip each, until a mount has asked three times and earns the token again. |
| reading | 8 to 10 | A file that was just recalled is read past the page cache, so the mount's one thread copies 16 MiB. |

**The design that would avoid it** is to drop only the changed pages. Chunks never change, so comparing two extent maps gives them exactly. But with
`AUTO_INVAL_DATA` the kernel drops every page when it sees a new `mtime`, and without that flag a stalled mount would serve its cache for ever (I5).
We did not build it.

**Tried**, in the commit "Experiment: warm into the kernel's cache, and four ways to shorten a storm, each behind a switch". Median ms, 2 s a run, on a
32-core virtual machine. Its host grew busy partway through the first and second rounds, and was busy for all of the third, so only the first two
rows can be compared well.

| | a round | its writer |
|---|---|---|
| as before | 17.0, 17.0, 22.8 | 3.6, 3.7, 4.5 |
| all three of the changes below | 11.7, 13.8, 21.8 | 2.2, 2.5, 3.5 |
| without: replies of 256 KiB or more are copied by up to four other threads | 17.0, 31.7, 24.9 | 2.5, 4.3, 4.2 |
| without: a handle's first write goes straight through, if it is a small patch inside the file | 17.6, 25.4, 20.2 | 4.0, 5.6, 4.4 |
| without: a reader that earned a token under churn gets the next at its first asking | 16.6, 23.3, 19.7 | 2.7, 3.8, 3.4 |
| all three, and reading through the page cache | 17.6, 25.4, 24.4 | 3.2, 4.4, 4.4 |

**Kept:** the copying threads, and writing a first patch through. The latter costs one commit more if further writes follow. **Dropped:** remembering
keen readers, which was no better in two rounds on another machine either. The page cache copies a quarter as much in the daemon, and we had expected it to
win. But it asks for 128 KiB at a time, one after another, and allocates and frees every page in each round.

Then, on a quiet host, alternately: 15.3, 14.3 and 15.1 ms before, and **11.7, 12.5 and 12.5** after. The daemons' CPU rose from 61 to 90 ms a round.
We believe that is the cost of copying between cores that share no cache, but did not confirm it.
