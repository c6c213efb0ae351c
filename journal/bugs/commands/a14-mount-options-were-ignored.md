# A14: `ro` and `noexec` in fstab were ignored

**How it showed.** `mount.baton` read only its first two arguments. With `-o ro,noexec` it succeeded, and a file of the cluster could be deleted through the mount.

**Fix.** One parser serves fstab and `node.toml` (`fuse-sys/src/restrictions.rs`). An option is a flag of the mount, is always met, or is refused with the cause before any node starts. An unknown one is refused.

| Question | Chosen | Rejected |
|---|---|---|
| Who enforces them | The kernel, from the moment of mounting | A remount by the helper, which leaves a writable moment and is lost at the next crash. `EROFS` from the daemon, which cannot do `noexec`. |
| fstab and the file disagree | What either forbids | The flag wins: `mount` passes `rw` when nobody has asked for it. |
| They change under a live mount | A reload is refused. A restart adds the new restrictions, and lifts none | Making the mount match, which would undo root's own `remount,ro`. |
| `suid`, `dev` | Refused | Honouring them makes root on any node root on this one. |

If files are open for writing, Linux refuses to make the mount read-only. The restart then ends the mount, whose writes have been saved, and the next start makes it afresh.

**Tests.** Those about options in `guards/mounting.rs`, and the parser's own.
