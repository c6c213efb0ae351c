# A mount keeps its tokens through its own changes

**Problem.** The design says to recall every conflicting token before a change, and does not say what becomes of the
tokens of the mount that asked for it. Both obvious readings fail. Found on paper, from how the kernel locks directories.

1. *Recall them like anyone's.* The kernel holds the directory locked until we answer its `unlink`, and dropping a name
   needs that lock. Every change to a recently used name would wait out the name's lifetime in the kernel.
2. *Leave them alone.* The change is then visible on other nodes before the kernel here has seen the answer. Another node
   can see that a file has gone and tell a second thread here, whose `stat` still finds it. That breaks promise 3.

**Choice.** The leader marks the sender's tokens as *ahead* when it proposes the change, and recalls them only if another
session asks about the same thing before the sender reports (`Header::seen_below`) that its kernel has caught up. The usual
case costs no message, and the sender patches its cached listing from the answer, so unpacking an archive makes no lookups.

**A name betrays a link count.** One simulated run in about 90,000 found a hole. A mount's `link` was applied and its answer lost. Another node listed
the directory and saw the name, and a second thread on the first node then got the old link count from its kernel. A look at the inode recalled all that the
change had kept, but a look at the name recalled only the name. Now, if a mount keeps an inode whose link count it changes, the names stand for all of it
too, and so does the removal of their directory. A plain rename's `ctime` has [a mark of its own](../../bugs/caches/x6-x7-x9-attributes-inside-the-kernel.md).

**What it does not solve.** Two mounts can each wait in a change for the other's kernel to drop a name, in a directory that
each has locked. That ends when the names' lifetimes do, within the window. It is kept rare by giving no lifetime to a name
that is missed for the first time (which is what precedes a create), or to any name in a directory that was just recalled.

**A simplification that followed.** The design has a separate *listing* token. Every change to a directory's names changes
its mtime, so the listing and the attributes are always recalled together, and we have one `Token::Inode` for both. Names
that are present get tokens of their own, in bulk. Otherwise a create in `/` would drop every sibling from the kernel, and
dropping a name makes `getcwd` fail beneath it.

**Recalls did not compare numbers.** The design numbers grants so that a recall can kill one in flight. The mount first did
something cruder: a recall killed that token in every answer to a request that was already sent. That threw away every grant that
[comes with a lock](../../measurements/what-a-commit-costs.md), whose request is old by then. So recalls and the mount's own changes now spare grants
with later stamps. Revocations and evictions, which have no number to compare, still kill them all.
