//! Replacing a dead mount without root, and without baring the directory beneath it.
//!
//! `fusermount3` cannot mount on a dead mount, and a mount point cannot be renamed. But its parent
//! can. So if a mount point is alone in a directory that is named for the purpose, its *sleeve*, the
//! new mount is made in a spare sleeve and the two are exchanged.

use std::{
    fs::{self, File, Permissions},
    io,
    os::{fd::OwnedFd, unix::fs::PermissionsExt},
    path::{Path, PathBuf},
};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::mount::{connection_at, unmount};

/// How a sleeve's name ends.
pub const SLEEVE_EXTENSION: &str = "baton-mount";

pub struct Sleeve {
    mountpoint: PathBuf,
    dir: PathBuf,
    spare_mountpoint: PathBuf,
    spare_dir: PathBuf,
}

impl Sleeve {
    pub fn of(mountpoint: &Path) -> Option<Self> {
        let dir =
            mountpoint.parent().filter(|it| it.extension() == Some(SLEEVE_EXTENSION.as_ref()))?;
        let (name, spare_dir) = (mountpoint.file_name()?, dir.with_extension("baton-spare"));
        // Anything else in it would be swapped away.
        let is_alone = fs::read_dir(dir).ok()?.count() == 1;
        let (mountpoint, dir, spare_mountpoint) =
            (mountpoint.into(), dir.into(), spare_dir.join(name));
        is_alone.then_some(Self { mountpoint, dir, spare_mountpoint, spare_dir })
    }

    pub fn mount(&self, mount: impl Fn(&Path) -> io::Result<OwnedFd>) -> io::Result<OwnedFd> {
        if connection_at(&self.mountpoint)?.is_none() {
            return mount_and_seal(&self.mountpoint, mount);
        }
        self.remove_spare()?;
        fs::create_dir_all(&self.spare_mountpoint)?;
        fs::set_permissions(&self.spare_dir, fs::metadata(&self.dir)?.permissions())?;
        let exchanged = mount_and_seal(&self.spare_mountpoint, mount).and_then(|device| {
            renameat_with(CWD, &self.spare_dir, CWD, &self.dir, RenameFlags::EXCHANGE)?;
            Ok(device)
        });
        let _at_worst_it_goes_next_time = self.remove_spare();
        exchanged
    }

    pub fn remove_spare(&self) -> io::Result<()> {
        unmount(&self.spare_mountpoint)?;
        let _there_may_be_none = [&self.spare_mountpoint, &self.spare_dir].map(fs::remove_dir);
        Ok(())
    }
}

/// A call that had passed the old sleeve before the exchange can still reach the directory beneath
/// the old mount. It gets `EACCES`.
fn mount_and_seal(
    path: &Path,
    mount: impl Fn(&Path) -> io::Result<OwnedFd>,
) -> io::Result<OwnedFd> {
    fs::set_permissions(path, Permissions::from_mode(0o700))?;
    let bare = File::open(path)?;
    let mounted = mount(path);
    bare.set_permissions(Permissions::from_mode(0o000)).and(mounted)
}
