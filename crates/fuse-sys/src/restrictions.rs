//! Mount options: each is either honoured or refused with the cause.

use std::{fmt, str::FromStr};

use rustix::mount::{MountAttrFlags, MountFlags};

/// What a mount forbids beyond what every mount does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Restrictions {
    read_only: bool,
    no_exec: bool,
    no_symlinks: bool,
}

/// These ask for what every mount does anyway, or are meant for `mount` or systemd.
const ALWAYS_MET: &str = "nosuid nodev noatime nodiratime norelatime nostrictatime async dirsync \
    nomand noiversion nolazytime allow_other default_permissions defaults auto noauto nofail \
    _netdev nouser silent loud";

impl Restrictions {
    /// All that either forbids.
    pub fn and(self, other: Self) -> Self {
        Self {
            read_only: self.read_only || other.read_only,
            no_exec: self.no_exec || other.no_exec,
            no_symlinks: self.no_symlinks || other.no_symlinks,
        }
    }

    /// From a mount's own options in the mount table.
    pub(crate) fn shown_by(options: &[u8]) -> Self {
        let has = |name: &str| options.split(|&byte| byte == b',').any(|it| it == name.as_bytes());
        Self { read_only: has("ro"), no_exec: has("noexec"), no_symlinks: has("nosymfollow") }
    }

    pub fn is_read_only(self) -> bool {
        self.read_only
    }

    pub fn and_read_only(self) -> Self {
        Self { read_only: true, ..self }
    }

    pub(crate) fn flags(self) -> MountFlags {
        let mut flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOATIME;
        flags.set(MountFlags::RDONLY, self.read_only);
        flags.set(MountFlags::NOEXEC, self.no_exec);
        flags.set(MountFlags::NOSYMFOLLOW, self.no_symlinks);
        flags
    }

    pub(crate) fn attributes(self) -> MountAttrFlags {
        let mut flags = MountAttrFlags::MOUNT_ATTR_NOSUID
            | MountAttrFlags::MOUNT_ATTR_NODEV
            | MountAttrFlags::MOUNT_ATTR_NOATIME;
        flags.set(MountAttrFlags::MOUNT_ATTR_RDONLY, self.read_only);
        flags.set(MountAttrFlags::MOUNT_ATTR_NOEXEC, self.no_exec);
        flags.set(MountAttrFlags::MOUNT_ATTR_NOSYMFOLLOW, self.no_symlinks);
        flags
    }

    fn apply(&mut self, option: &str) -> Result<(), &'static str> {
        match option {
            "ro" | "rw" => self.read_only = option == "ro",
            "noexec" | "exec" => self.no_exec = option == "noexec",
            "nosymfollow" | "symfollow" => self.no_symlinks = option == "nosymfollow",
            _ if ALWAYS_MET.split(' ').any(|it| it == option) => {}
            _ if option.starts_with("x-") || option.starts_with("comment=") => {}
            "suid" | "dev" => {
                return Err("it would let root on any node become root on this one");
            }
            "atime" | "diratime" | "relatime" | "strictatime" | "lazytime" => {
                return Err("BatonFS does not note when a file is read");
            }
            "sync" => return Err("`close` saves every write, and `O_SYNC` does so sooner"),
            "user" | "users" | "owner" | "group" => return Err("only root can mount the tree"),
            "remount" => return Err("to change a mount's options, unmount it and mount it again"),
            _ => return Err("BatonFS has no such option; it has ro, noexec and nosymfollow"),
        }
        Ok(())
    }
}

/// A list as in fstab. Of two options that contradict each other, the last counts.
impl FromStr for Restrictions {
    type Err = String;

    fn from_str(list: &str) -> Result<Self, String> {
        let mut restrictions = Self::default();
        for option in list.split(',').map(str::trim).filter(|it| !it.is_empty()) {
            let outcome = restrictions.apply(&option.to_ascii_lowercase());
            outcome.map_err(|why| format!("cannot honour the mount option {option:?}: {why}"))?;
        }
        Ok(restrictions)
    }
}

/// As the mount table shows a mount that has these restrictions.
impl fmt::Display for Restrictions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let access = if self.read_only { "ro" } else { "rw" };
        let exec = if self.no_exec { ",noexec" } else { "" };
        let symlinks = if self.no_symlinks { ",nosymfollow" } else { "" };
        write!(f, "{access},nosuid,nodev{exec},noatime{symlinks}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mount_options_are_taken_as_meant() {
        for (list, shown) in [
            ("", "rw,nosuid,nodev,noatime"),
            (
                "defaults,_netdev,nofail,x-systemd.automount,X-mount.mkdir",
                "rw,nosuid,nodev,noatime",
            ),
            ("RO, noexec,\r", "ro,nosuid,nodev,noexec,noatime"),
            ("ro,noexec,rw,exec,nosymfollow", "rw,nosuid,nodev,noatime,nosymfollow"),
        ] {
            let restrictions: Restrictions = list.parse().unwrap();
            assert_eq!(restrictions.to_string(), shown);
            assert_eq!(shown.parse(), Ok(restrictions));
            assert_eq!(Restrictions::shown_by(shown.as_bytes()), restrictions);
        }
    }

    #[test]
    fn a_mount_option_that_cannot_be_honoured_is_named() {
        for option in ["suid", "dev", "relatime", "sync", "user", "remount", "uid=7", "ro noexec"] {
            let why = format!("nofail,{option}").parse::<Restrictions>().unwrap_err();
            assert!(why.contains(&format!("{option:?}: ")), "{why}");
        }
    }
}
