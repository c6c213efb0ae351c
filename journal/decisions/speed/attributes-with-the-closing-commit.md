# A copied file's attributes

**Undone.** The design that was chosen here [lost changes that had returned](../../bugs/security/scribe-1-3-buffered-attributes-were-lost.md), so `tar` and `cp -a` pay the "Before" column again.
Its code is in "Save a copied file's times and owner in the commit of its chmod or close".

**Problem.** `tar` as root sets each file's times, owner and mode before its `close`, and `cp -a` does much the same. That made four commits in a row, and 4.85 shard requests a file with the directories'.

| Option | Outcome |
|---|---|
| Buffer all three under the token that came with the file | A prototype made 2.8 requests a file. Refused: other nodes saw the old mode for up to 750 ms, and a `chmod` that had returned could be lost. |
| The same, and `stat` recalls every new file's token | Not built. `ls -l` of an output directory would commit each frame that is being written, and wait for any dead renderer. |
| Send them to the leader's memory without a commit | Not built. It keeps a round trip for each, and a new leader would not have them. |
| **Buffer the times and owner, and commit them with the `chmod`** | Chosen, and then undone. It makes as few commits, since `close` then has nothing left to do, and `chmod` stays durable. |

The token allows this only if the create has asked, and only until its first commit. The leader recalls such a token before another mount sees or changes the attributes.
A mount asks for a second after one user has set two attributes of a new file that is still open, so a renderer's frames never have it.

The prototype's holes:

| Hole | Now |
|---|---|
| `syncfs` had no barrier for a change with no write | A change joins only a batch that has a write. An empty file takes the old path. |
| Files with an inherited list took the old path | The shard makes the change as any `chmod`. Only `cp`'s setting of a list on such a file is still a commit of its own. |
| A `GETATTR` under way could tell the kernel the old owner, with the same version | Linux drops the attributes in a reply that a `SETATTR` has overtaken (`attr_version`), and no lifetime is given while anything is buffered. |

**Cost.** If a node dies while copying, `stat` of its open file waits for its lease, and so does `ls -l` of that directory. The file's times and owner are lost with its bytes.

## What a lone writer pays

Shard requests for each of 1,000 files in 110 directories, as root on five nodes, from the mount's own counter.

| | Before | After | What is left |
|---|---|---|---|
| `tar x` | 4.86 | 2.83 | the create and the `chmod`; each directory's `mkdir`, times, owner and mode |
| `cp -a` | 4.84 | 2.84 | the same |
| `git checkout` | 2.38 | 2.38 | the create and the `close` |
| `rsync -a` | 7.87 | 7.90 | the create, `fchmod`, `close`, times, owner, `chmod` and rename |
| `chmod -R` | 1.13 | 1.16 | one commit a name |
| `rm -r` | 1.24 | 1.28 | one commit a name |

Every call in the last column is promised to be durable when it returns, but for times and owners. `rsync` sets those two after its `close`, where no descriptor could report their loss and no barrier makes `syncfs` wait.
Buffering them would make its seven commits five. So these programs can gain 2.5 times only by quicker commits.
