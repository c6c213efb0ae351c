# Truncating in steps

**Problem.** One log entry removed every extent that a truncation or a hole covered. A sparse file can have millions. For a
million that took 4 s, in an unoptimised build on a busy machine, during which the shard's thread did nothing else on any of its
five replicas: no heartbeats, and no answers about other files.

| Option | Why not, or why |
|---|---|
| Hand the extents to the orphans' queue, as unlink does | It works only for a truncation to nothing. Any other size keeps some extents, under the same keys |
| Give the keys a generation, and each file a list of which one holds where | Nobody would wait. But every read would consult the list, the list needs a bound, and `st_blocks` would be wrong until the rest had gone |
| Truncate from the end, in several changes | Other nodes would see sizes that nobody asked for, and a crash would leave one |
| **Change the size at once, and keep the file in doubt until its extents have gone** | Chosen |

Transactions had already given us *in doubt*: nobody is shown the inode, changes it or gets a token for it. So the entry that makes
the change removes 2,048 extents and logs a *cut* for the rest, and the leader, or its successor, proposes further entries until none is
left. Other changes go into the log between them. We built only this option.

**The answer waits too.** Our first plan answered the truncation at once. But its sender may hold the write token, and would buffer
writes that cannot be committed. `close` gives up after 15 s without progress, whereas a request that the leader is working on may take a minute.

**How it is tested.** The simulator's files are far too small, so its cramped runs remove one extent an entry, and the test of contents
against a byte array removes two. Two scripts check that other files carry on, and that no old byte returns when the leader dies halfway.
