# user-4, user-7, holders-5, -7 and -8: one program's refused write harmed others

## Who found it, and how it showed

Outside testers of users' work and of open files (models). After a quota had refused one program's buffered writes:

- other programs' descriptors of the file failed for good, and after a reload their mappings too;
- an unlock failed and did nothing, so other nodes were locked out;
- the kernel kept a size that the file never had, so two nodes got conflicting locks from `SEEK_END`.

## Cause

A loss was counted for the file, and any writable handle that had been open then counted as its victim. A lock call checked its handle before it looked at the mode.
The loss dropped the kernel's pages, but left its size.

## Fix

[A quota no longer refuses buffered writes](user-2-accepted-writes-are-refused-for-room.md), which is enough for the testers' cases to pass. But another program can still take a disk's last room, and a token can be seized. So:

- Each handle notes the last batch that it wrote into. When a buffer is refused, those with nothing in it are only told once by `fsync`. Lost stores count against every handle that can be mapped, since the kernel writes pages back through any of them.
- An unlock is carried out, and then reports its handle's error.
- The file's size is doubted, as after a lapse, until a refresh has given the kernel the true one.

A handover of format level 8 says which writers were spared.

## What is left

`FIONREAD` asks nobody, so it can show the false size until that refresh has ended, which may be after the error is reported. Locks do not depend on it.

## Cost

None was measured. The work is on the path of a loss.

## Tests

`bystanders::*` in `crates/baton/tests/room`, which fills three disks under a buffered write. All four failed before the fix.
