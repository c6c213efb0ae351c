# share-5: a Samba client that has lost a lock cannot close the file (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** After a pause of 13 s, every request of that client gave `ACCESS_DENIED` until it disconnected, and other clients of the gateway were refused the file. It does not happen if the share is the tree's root.

**Cause,** by reading. Samba changes to the share's directory before a request, and a job that has lost a lock may examine only the root (`fuse/src/ops/lease_loss/holders.rs`).

**Fix to try.** Let Samba's threads walk to and examine directories.

**Test,** which is expected to fail: `samba_calls::a_lost_lock_can_be_closed_in_a_share_below_the_root`, in the suite `gateways`.
