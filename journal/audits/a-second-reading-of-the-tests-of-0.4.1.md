# A second reading of the tests that 0.4.1 changed

Each existing test that a fix changed was read by a model that had not written the change.

| Tests | Why they changed | Verdict |
|---|---|---|
| `locked_writes::a_long_run_of_writes_*` | It pinned buffering under `flock`. | As strict. The count of requests that it dropped is in the table of costs. |
| Five of the tree's first access control list | They pinned `EAGAIN` beside an absent mount. | As strict on lists and permissions. Nothing now checks `baton acls allow` beside an absent node, and `fgetxattr` on a wholly frozen node has become an expected failure. |
| Three of seized write tokens | They pinned a seizure from a holder that answers. They now cut the holder off from the shard. | The same assertions. One waits 20 s where it waited 12, since it goes by `SEIZE_AFTER`. |
| `sizes::a_truncation_saves_dirty_pages_*` | The log has new words. | Stricter: it refuses any line about a write token. |
| Five in `copies.rs`, and the write-off in each `healing.rs` | They expected "safe" or "at risk" with a file written off. | They expect "lost", and check the counts of copies that the old verdict stood for. |
| Two in the council's `members.rs` | `maintenance` now needs nodes that vouch for their copies. | Only the set-up changed. |
| `assert_linear` in `crowds.rs` | A held request is repeated every 300 ms, so the count depended on the machine's speed. | **Weaker.** Twelve mounts are let off one request for each 300 ms of each call, whether or not one was repeated. Three are not, so their repeats raise the limit. Nothing bounds a call's time. Six expected failures were ended under it. |
| `syncs::an_fsync_elsewhere_refreshes_*` | A write that keeps the size now refreshes no writer, so its write lengthens the file. | The same assertions. `shared_files` has the old case. |
| Three in `carriers.rs` | They now run at level 9, whose design they test. | As strict: `seats.rs` has each at level 10. |
| `lock_waits::a_turn_costs_about_as_much_*` | It compared wall times, and now the thread's CPU time. | As strict, with the same limit. |
| The prefetch throttle's test of queued fetches | The window now closes at the third late fetch in a row. | It pins the new rule as exactly as the old. |
