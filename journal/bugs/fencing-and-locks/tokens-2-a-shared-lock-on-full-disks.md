# tokens-2: on full disks a shared lock can be neither unlocked nor closed (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** A reader held a shared lock under a lock token when the shard came to take only deletions. Its unlock and `close` gave `EIO` after 15 s, and the lock stayed.

**Cause,** by reading. Returning the token first logs the locks that it has granted. `can_afford` refuses those (`shard/src/leader/exhaustion.rs`), and the unlock waits for the token.

**Fix to try.** Let `can_afford` pass a shared lock whose session has the token, as `would_overflow` does.

**Test,** which is expected to fail: `needless_waits::a_shared_lock_under_a_token_can_be_released_on_full_disks`, in the simulator.
