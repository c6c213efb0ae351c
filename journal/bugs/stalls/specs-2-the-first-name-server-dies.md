# specs-2: with the first name server dead, nodes that have host names cannot connect (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** Other programs resolved every name after 5 s. But `fsync` gave `EIO`, `baton reload` was called off, and `baton status` advised `recover`. With `options timeout:1` all was well.

**Cause,** by reading. A lookup gets 5 s, which is just what the resolver gives the first server. The late answer is thrown away (`os/src/net/dial.rs`).

**Fix to try.** Dial each name's last addresses at once, and look it up in the background. Give commands a longer limit than the resolver's.

**Test,** which is expected to fail: `addresses::a_file_can_be_saved_while_the_first_name_server_is_dead`, in the suite `guards`.
