//! A node's data directory as a file system of its own, on a loop device, so that it can be made to
//! stall, to fail, or to lose what has not been synced. It needs root.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use rustix::fs::{FallocateFlags, fallocate};

/// The image is sparse, so this is only a limit.
const SIZE: u64 = 32 << 30;
/// `EXT4_IOC_SHUTDOWN`, and its flag for writing nothing more, not even the journal.
const SHUT_DOWN: libc::Ioctl = 0x8004_587d;
const WITHOUT_FLUSHING: u32 = 2;
const SPILL: &str = "spill";

pub struct Disk {
    image: PathBuf,
    dir: PathBuf,
    /// The first write that fails ends a journal, and leaves the file system read-only.
    has_journal: bool,
}

fn run(command: &mut Command) -> anyhow::Result<String> {
    let output = command.output().with_context(|| format!("starting {command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).trim().into())
}

impl Disk {
    /// Moves a stopped node's directory onto a new disk.
    pub fn adopt(dir: PathBuf, image: PathBuf, has_journal: bool) -> anyhow::Result<Self> {
        let disk = Self { image, dir, has_journal };
        disk.format(Some(&disk.dir))?;
        fs::remove_dir_all(&disk.dir).and_then(|()| fs::create_dir(&disk.dir))?;
        disk.mount().map(|()| disk)
    }

    fn format(&self, contents: Option<&Path>) -> anyhow::Result<()> {
        File::create_new(&self.image)?.set_len(SIZE)?;
        let mut mkfs = Command::new("mkfs.ext4");
        mkfs.args(["-q", "-T", "largefile", "-E", "lazy_journal_init"]);
        mkfs.args(if self.has_journal { ["-J", "size=32"] } else { ["-O", "^has_journal"] });
        mkfs.args(contents.iter().flat_map(|dir| [Path::new("-d"), dir]));
        run(mkfs.arg(&self.image)).map(drop)
    }

    /// The journal is committed only when a program syncs, so that no missing sync goes unpunished.
    ///
    /// The device is new each time, since another mount namespace may still hold the last one.
    fn mount(&self) -> anyhow::Result<()> {
        let device = run(Command::new("losetup").args(["--find", "--show"]).arg(&self.image))?;
        let options = "noinit_itable,errors=continue";
        let options = &format!("{options}{}", if self.has_journal { ",commit=600" } else { "" });
        let mounted = run(Command::new("mount").args(["-o", options, &device]).arg(&self.dir));
        // A device that is in use goes when it is unmounted.
        run(Command::new("losetup").args(["--detach", &device]))?;
        mounted.map(drop)
    }

    fn unmount(&self) -> anyhow::Result<()> {
        run(Command::new("umount").arg(&self.dir)).map(drop)
    }

    /// Every write waits while a disk is frozen.
    pub fn set_frozen(&self, frozen: bool) -> anyhow::Result<()> {
        let verb = if frozen { "--freeze" } else { "--unfreeze" };
        run(Command::new("fsfreeze").arg(verb).arg(&self.dir)).map(drop)
    }

    /// Meanwhile the device fails every write. The image must be on ext4, which holds open files to that.
    pub fn set_refusing(&self, refusing: bool) -> anyhow::Result<()> {
        run(Command::new("chattr").arg(if refusing { "+i" } else { "-i" }).arg(&self.image))
            .map(drop)
    }

    /// Takes all the room that is left. The blocks are only set aside, so the image stays small.
    pub fn fill(&self) -> anyhow::Result<()> {
        let spill = File::create(self.dir.join(SPILL))?;
        for step in [1 << 30, 1 << 24, 1 << 18, 1 << 12] {
            while fallocate(&spill, FallocateFlags::empty(), spill.metadata()?.len(), step).is_ok()
            {
            }
        }
        Ok(())
    }

    pub fn free(&self) -> anyhow::Result<()> {
        Ok(fs::remove_file(self.dir.join(SPILL))?)
    }

    /// Takes the device away under the file system. Writes still reach the page cache; syncs fail.
    pub fn fail(&self) -> anyhow::Result<()> {
        let device = run(Command::new("findmnt").args(["-no", "SOURCE"]).arg(&self.dir))?;
        File::options().write(true).open(&self.image)?.set_len(0)?;
        run(Command::new("losetup").args(["--set-capacity", &device])).map(drop)
    }

    /// From now on nothing reaches the device.
    pub fn cut_power(&self) -> anyhow::Result<()> {
        let dir = File::open(&self.dir)?;
        // SAFETY: the request only reads the flag, which outlives the call.
        let done = unsafe { libc::ioctl(dir.as_raw_fd(), SHUT_DOWN, &WITHOUT_FLUSHING) } == 0;
        ensure!(done, "shutting down {}: {}", self.dir.display(), io::Error::last_os_error());
        Ok(())
    }

    pub fn restore_power(&self) -> anyhow::Result<()> {
        self.unmount().and_then(|()| self.mount())
    }

    /// Puts an empty disk in its place.
    pub fn replace(&self) -> anyhow::Result<()> {
        self.unmount()?;
        fs::remove_file(&self.image)?;
        self.format(None).and_then(|()| self.mount())
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        if let Err(error) = self.unmount() {
            eprintln!("{error:#}");
        }
    }
}
