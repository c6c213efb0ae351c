# specs-6: a machine's death during a restore over ssh locks the mirror for two hours (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** 450 s after the restoring machine had gone, another restore was still told that the mirror was in use. TCP's keep-alive had 116 minutes to go.

**Cause,** by reading. After the silence, `receive` joins a thread that is blocked writing to sshd's full pipe (`mirror/src/receiver.rs`).

**Fix to try.** Checkpoint, and exit without joining it.

**Test.** None yet.
