# relay-4, relay-6: commands and watchers cannot reach a shard round a cut (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** With one link to a shard's leader cut, `mirror`, `snapshot create` and `diff`, root's `restore`, `fsck`, `du`, `quota` and `audit` failed after 15 s (relay-4). A running `watch` warned, and got that shard's events only when the link was back (relay-6).

**Cause,** by reading. They call shards only directly (`rpc/src/leader.rs`, `baton/src/admin.rs`, `fsck/src/scan.rs`, `feed/src/lib.rs`).

**Fix to try.** Use `Routes` there. `ReadFeed` is held for longer than a relay waits, and an onlooker may send no `Via`.

**Tests,** which are expected to fail: `cut_links::a_command_reaches_a_shard_round_a_cut`, in the simulator; `cut_links::a_watcher_hears_from_a_shard_round_a_cut`, in the simulator.
