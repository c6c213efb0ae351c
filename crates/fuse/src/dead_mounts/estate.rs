//! What must be known about a mount even if its daemon and its supervisor die together.
//!
//! It matters only while the mount's programs live, so it is kept under `/run`: a directory for each
//! connection, with an empty file for each fact. With no directory, the worst is assumed.

use std::{fs, io, path::PathBuf};

use baton_host::Set;
use baton_wire::Ino;
use rustix::process::geteuid;

const PURGED: &str = "purged";

/// A file has been locked.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Claim {
    pub ino: Ino,
    /// The process that did it, if `/proc` will not show us its descriptors.
    pub hidden: Option<u32>,
}

impl Claim {
    fn name(self) -> String {
        format!("{}-{}", self.ino.0, self.hidden.unwrap_or(0))
    }

    fn named(name: &str) -> Option<Self> {
        let (ino, process) = name.split_once('-')?;
        let hidden = Some(process.parse().ok()?).filter(|process| *process != 0);
        Some(Self { ino: Ino(ino.parse().ok()?), hidden })
    }
}

pub struct Estate(PathBuf);

impl Estate {
    pub fn of(connection: u32) -> Self {
        Self(estates().join(connection.to_string()))
    }

    /// The connections and ids of the node's mounts that are on record.
    pub fn signed_by(owner: u64) -> Vec<(u32, u64)> {
        let names = |dir| {
            let entries = fs::read_dir(dir).into_iter().flatten().flatten();
            entries.filter_map(|entry| entry.file_name().into_string().ok())
        };
        let signed = |connection: u32| {
            let id = |name: String| name.strip_prefix(&signature(owner))?.parse().ok();
            Some((connection, names(Self::of(connection).0).find_map(id)?))
        };
        names(estates()).filter_map(|name| signed(name.parse().ok()?)).collect()
    }

    /// Lets the node find the record even after the mount has been unmounted.
    pub fn sign(&self, owner: u64, id: u64) {
        let _at_worst_it_is_not_found = fs::write(self.signature_file(owner, id), "");
    }

    /// This does no harm if the record is by now another mount's.
    pub fn unsign(&self, owner: u64, id: u64) {
        let _at_worst_it_is_found_again = fs::remove_file(self.signature_file(owner, id));
    }

    fn signature_file(&self, owner: u64, id: u64) -> PathBuf {
        self.0.join(format!("{}{id}", signature(owner)))
    }

    /// Replaces the record of an earlier mount that had this number.
    pub fn begin(&self) {
        let _there_may_be_none = fs::remove_dir_all(&self.0);
        if let Err(error) = fs::create_dir_all(&self.0) {
            tracing::debug!(%error, "no record of locks is kept; after a crash any file may have had one");
        }
    }

    pub fn claims(&self) -> Option<Set<Claim>> {
        let entries: Vec<_> = fs::read_dir(&self.0).ok()?.collect::<io::Result<_>>().ok()?;
        Some(entries.iter().filter_map(|entry| Claim::named(entry.file_name().to_str()?)).collect())
    }

    /// Call it before the program is told that it has the lock. A record that lacks it must go.
    pub fn note(&self, claim: Claim) -> io::Result<()> {
        let noted = fs::write(self.0.join(claim.name()), "");
        noted.or_else(|_| if self.0.exists() { fs::remove_dir_all(&self.0) } else { Ok(()) })
    }

    pub fn forget(&self, claim: Claim) {
        let _at_worst_it_overstates = fs::remove_file(self.0.join(claim.name()));
    }

    /// No mapping of the mount has a page left, and no read will be answered again.
    pub fn note_purged(&self) {
        let _at_worst_it_is_not_known = fs::write(self.0.join(PURGED), "");
    }

    pub fn is_purged(&self) -> bool {
        self.0.join(PURGED).exists()
    }
}

fn estates() -> PathBuf {
    match geteuid().as_raw() {
        0 => "/run/baton/mounts".into(),
        user => format!("/run/user/{user}/baton/mounts").into(),
    }
}

fn signature(owner: u64) -> String {
    format!("of-{owner:016x}-")
}
