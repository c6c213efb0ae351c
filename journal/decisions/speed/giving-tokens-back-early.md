# Giving back the tokens of files that are seen once

**The problem.** Lookups all over a large tree fill a mount's cache with files that it never uses again. They push out what is in use, each change has to recall them, and with 400 full mounts a shard's table holds about 400,000 tokens.

**The choice.** A file that a lookup brings alone, as in a large directory, is on probation (`client/src/probation.rs`). Once more than an eighth of `cached_files` have been there for 5 s, those that have been neither read nor used again go back.
A fingerprint spares a file that comes a second time. If over a sixteenth of a second's lookups are such repeats, everything on probation is kept.

They go by the same path as any unused token: never while the file is open or being changed, and only after the kernel's lifetimes for them have ended.

**The gain.** In an early prototype on 0.3.1, a long scan left 62,000 inodes and 215 MB in the mount, not 197,000 and 766 MB. That prototype had other changes too, and this one had no build of its own.

**The cost.** A program that examines over 25,000 files by name, and comes back to them more than 5 s later, finds them cold once more.

## Not kept

Another prototype stopped renewing the way to a large directory that is seldom visited. At 40 `stat`s a second over 2,000 such directories, each cost the mount 421 and 456 µs, not 579 and 667.
But each also made 1.7 more requests of the mount, and directories that hold only directories were no longer renewed whole. A farm's tasks come minutes apart and would wait for those requests, while renewal runs in the background.
