# ledger-2: one cut link makes snapshots unreadable on a node

**Found by** an outside tester of clients' histories under faults (a model).

**How it showed.** A read gave `EIO` after 16 s, for as long as the cut lasted, while the live file could be read there. The log said "a shard does not answer for a snapshot". It showed in 2 runs of 2, on a storage node and on a workstation.

**To repeat it.** Save `f` in the root. Set `snapshots` in a workstation's `node.toml`, reload it, and take a snapshot `s`. Find the leader of the file's shard with `baton explain`, and run `baton dev cut` from it to the workstation.
After 3 s read `s/f` below the snapshots' directory.

**Cause.** `MapWatch::ask_leader` (`rpc/src/leader.rs`) only calls the leader directly. The live tree has a detour (`client/src/detour.rs`), and this path has none.
`du`, `restore`, `snapshot diff` and `fsck` passed, but `baton dev cut` may not cut a command's own connections.

**Fix.** Reads of snapshots use the relays that leaders had for their own calls (`rpc/src/relay.rs`). After a silence each goes both directly and through another member, until the direct one is answered first.
A member of release 0.3.0 does not relay them, so the next is tried. The commands' other calls still go only directly.

**Test.** `snapshots`: `a_nodes_snapshots_can_be_read_while_its_link_to_a_leader_is_cut`.
