//! Looking at mounts whose daemons may be dead or paused.

use std::{
    collections::HashSet,
    ffi::OsString,
    fs, io,
    os::unix::ffi::OsStringExt,
    path::{Path, PathBuf},
};

use rustix::fs::{major, minor, statfs};

/// Where something is mounted. It asks no daemon, so it cannot hang.
pub fn table() -> io::Result<HashSet<PathBuf>> {
    let table = fs::read("/proc/self/mountinfo")?;
    let lines = table.split(|byte| *byte == b'\n');
    Ok(lines.filter_map(|line| line.split(|byte| *byte == b' ').nth(4)).map(unescape).collect())
}

/// Whether only a part of a file system is mounted here, as by a bind mount or as a subvolume.
pub fn is_partial(place: &Path) -> io::Result<bool> {
    let table = fs::read("/proc/self/mountinfo")?;
    // The last is on top.
    let root = table.rsplit(|byte| *byte == b'\n').find_map(|line| {
        let mut fields = line.split(|byte| *byte == b' ').skip(3);
        fields.next().filter(|_| fields.next().is_some_and(|it| unescape(it) == place))
    });
    Ok(root.is_some_and(|it| it != b"/"))
}

/// Whether the files with this device number are on a BatonFS mount.
pub fn is_baton(device: u64) -> io::Result<bool> {
    has_type(device, &["fuse.baton", "fuseblk.baton"])
}

/// Whether they are on a mount of snapshots.
pub fn is_snapshot(device: u64) -> io::Result<bool> {
    has_type(device, &["fuse.baton-snapshot"])
}

/// Or on NFS before version 4.
pub fn is_nfs3(device: u64) -> io::Result<bool> {
    has_type(device, &["nfs"])
}

fn has_type(device: u64, types: &[&str]) -> io::Result<bool> {
    let number = format!("{}:{}", major(device), minor(device));
    let table = fs::read("/proc/self/mountinfo")?;
    Ok(String::from_utf8_lossy(&table).lines().any(|line| {
        // The type follows a lone dash.
        let kind = line.split(' ').skip_while(|field| *field != "-").nth(1);
        line.split(' ').nth(2) == Some(&number) && kind.is_some_and(|it| types.contains(&it))
    }))
}

/// The kernel writes a space, a tab, a newline or a backslash as `\` and three octal digits.
pub fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|byte| *byte == b'\\');
    let mut path = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}

/// Whether a daemon serves this path. The kernel never caches `statfs`, so a dead mount fails it.
/// It waits for as long as the daemon is paused.
pub fn answers(path: &Path) -> bool {
    statfs(path).is_ok_and(|stats| stats.f_type == libc::FUSE_SUPER_MAGIC)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_in_the_mount_table_are_undone() {
        assert_eq!(unescape(br"/tmp/my\040farm\134/mnt"), Path::new(r"/tmp/my farm\/mnt"));
    }
}
