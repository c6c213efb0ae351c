# gateway-7: a farm node's change stays hidden from an NFS client that changed the directory at that moment

**Open.** Found by an outside tester (a model), in 0.4.0.

**How it shows.** The client goes on getting `ENOENT`, or the old file, until the directory changes again or it lists it.

**Cause.** The server reads the directory's ctime before and after the client's change, and calls the pair atomic. FUSE cannot say that it is not.

**Ideas, none tried.** Answering `fh_fill_post_attrs` with a ctime 1 ns lower would have the client drop its names at its next look. Done always, it would have `tar` report directories as changed. So it needs to know that another node's change has come in between.
