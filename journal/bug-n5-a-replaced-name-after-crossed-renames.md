# N5: a name showed a file that had been replaced, after two nodes' renames crossed (open)

**How it showed.** Once, in the `one-way` fault trial, on a healthy node, as the first fault began. In a busy directory, with times in seconds:

| From | To | Node | Call |
|---|---|---|---|
| 13.262 | 13.397 | 2 | renames `0/a` over `0/b`, which was file X |
| 13.292 | 13.411 | 1 | renames `0/b` to `1/a`, and moves what had been `0/a` |
| 13.309 | 13.421 | 3 | creates `0/b`, file Y |
| 13.426 | 13.432 | 1 | looks up `0/b`, and gets **X** |

No other answer in that trial was wrong. It is the only such breach in about 80 fault trials of the full test runs since the fixes for names, and the outside check has not seen it.

**Cause.** Not known. Node 1's rename held the directory's lock in its kernel while node 2's recalled `0/b`, so the name's eviction was held up and the directory barred.
Both steps changed with [N1](bug-n1-late-lookup-revives-a-name.md) and [M8](bug-m8-changes-wait-out-a-lifetime.md): a file's name is now expired and not dropped, and some calls pass a bar.
So those fixes may have caused it. Reading the history beside that code did not show how, and no fix has been attempted.
A rename that succeeds takes the kernel's `0/b` away, so that alone cannot explain it. A second id for the directory is an untested suspect.

**Test.** None shows it on demand. Any fault trial can, as a breach of "names are atomic and linearizable". Keep the history of one that does: a later run that passes proves nothing.
