# pages-4: buffering that began during another writer's pause never stopped

**Who found it.** A tester (a model).

**How it showed.** One node kept a file open for writing, and was paused for 3 s. Another, which had been saving each write, began to buffer, and still did 5 s after the pause. Its death then lost 8 to 20 writes that had returned.

**Cause.** A silent mount counts as not objecting to buffering, and leave to buffer lasts as long as the write token. A first `open` recalls that token. A mount that came back only named its open files.

**Fix.** Whenever a mount tells the leader that it has a file open for writing, the leader recalls any other mount's write token (`watch_for_appender`). The holder must then ask again, and is refused.
That covers a pause, a cut, a crash and a new leader, and also a `CREATE` that finds the file there, which waited for its first write.

**Cost.** None, unless two mounts have the file open for writing.

**Test.** `writing_through::buffering_that_began_during_the_others_pause_ends_with_it`, in the simulator.

## What is left

While the other mount is silent, writes are still buffered, so two failures at once can lose them. `nothing_is_buffered_during_the_others_pause` shows it.
Counting the silent mount as objecting helps for only one question: its watch is then void, and the next write token comes with leave.
The leader would have to remember that mount until it is heard again, and for every file, since a token holder opens without a word. A new leader does not even know who was silent. Neither is built.
