# gateway-10: a call to an idle gateway that was cut off hung its clients long afterwards

**Fixed if the gateway has lost its lease.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** The gateway was cut off for 40 s, and a client called meanwhile. All calls then waited for half an hour.

**Cause.** `rpc.mountd` got `EIO` for its `stat` of the export, and left the kernel's question unanswered.

**Fix.** The [restart of the server](../../decisions/design/fencing-the-nfs-server.md) in a new session empties its cache of exports. The tester's case now ends 1 s after the gateway is back.

**Test.** None in the repository.

## What is left

An outage of the whole cluster can give `rpc.mountd` the same error, and end no session. That has not been tried.
