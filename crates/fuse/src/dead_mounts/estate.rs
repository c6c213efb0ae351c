//! What must be known about a mount even if its daemon and its supervisor die together.
//!
//! It matters only while the mount's programs live, so it is kept under `/run`, or by another user than
//! root under `/dev/shm`: a directory for each connection, with an empty file for each fact, and the
//! record of births. With no directory, the worst is assumed.

use std::{
    fs::{self, DirBuilder},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::PathBuf,
};

use baton_host::Set;
use rustix::process::geteuid;

use super::{Claim, Owner};

const PURGED: &str = "purged";
/// The record was lost while the mount lived, so it may lack some claims.
const INCOMPLETE: &str = "incomplete";
const BIRTHS: &str = "births";
const SIGNATURE: &str = "of-";

pub struct Estate(PathBuf);

impl Estate {
    pub fn of(connection: u32) -> Self {
        Self(estates().join(connection.to_string()))
    }

    /// The connections and incarnations of the node's mounts that are on record.
    pub fn signed_by(owner: Owner) -> Vec<(u32, u64)> {
        let names = |dir| {
            let entries = fs::read_dir(dir).into_iter().flatten().flatten();
            entries.filter_map(|entry| entry.file_name().into_string().ok())
        };
        let signed = |connection: u32| {
            let id = |name: String| {
                signatures(owner).iter().find_map(|it| name.strip_prefix(it))?.parse().ok()
            };
            Some((connection, names(Self::of(connection).0).find_map(id)?))
        };
        let connections = names(estates()).filter(|_| are_ours());
        connections.filter_map(|name| signed(name.parse().ok()?)).collect()
    }

    /// Lets the node find the record even after the mount has been unmounted. If somebody has
    /// removed the record, this begins one that assumes the worst.
    pub fn sign(&self, owner: Owner, id: u64) -> io::Result<()> {
        if are_ours() && self.signature_files(owner, id).iter().all(|it| it.exists()) {
            return Ok(());
        }
        if !are_ours() || !self.0.exists() {
            self.create()?;
            fs::write(self.0.join(INCOMPLETE), "")?;
        }
        self.signature_files(owner, id).iter().try_for_each(|it| fs::write(it, ""))
    }

    fn create(&self) -> io::Result<()> {
        create_estates()?.create(&self.0)
    }

    /// This does no harm if the record is by now another mount's.
    pub fn unsign(&self, owner: Owner, id: u64) {
        let _at_worst_it_is_found_again = self.signature_files(owner, id).map(fs::remove_file);
    }

    fn signature_files(&self, owner: Owner, id: u64) -> [PathBuf; 2] {
        signatures(owner).map(|it| self.0.join(format!("{it}{id}")))
    }

    /// Replaces the record of an earlier mount that had this number.
    pub fn begin(&self) {
        let _there_may_be_none = are_ours().then(|| fs::remove_dir_all(&self.0));
        if let Err(error) = self.create() {
            tracing::debug!(%error, "no record of locks is kept; after a crash any file may have had one");
        }
    }

    /// Those on record, and whether that is all of them.
    pub fn claims(&self) -> (Set<Claim>, bool) {
        let entries = fs::read_dir(&self.0).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let Some(entries) = entries.ok().filter(|_| are_ours()) else { return Default::default() };
        let names = entries.iter().map(|entry| entry.file_name().to_string_lossy().into_owned());
        let is_claim =
            |name: &String| ![PURGED, SIGNATURE, BIRTHS].iter().any(|it| name.starts_with(it));
        let claims: Vec<_> = names.filter(is_claim).map(|name| Claim::named(&name)).collect();
        (claims.iter().flatten().copied().collect(), !claims.contains(&None))
    }

    /// Call it before the program is told that it has the lock. A record that lacks it must go.
    pub fn note(&self, claim: Claim) -> io::Result<()> {
        if !are_ours() {
            return Ok(());
        }
        let noted = fs::write(self.0.join(claim.name()), "");
        noted.or_else(|_| if self.0.exists() { fs::remove_dir_all(&self.0) } else { Ok(()) })
    }

    pub fn forget(&self, claim: Claim) {
        let _at_worst_it_overstates = fs::remove_file(self.0.join(claim.name()));
    }

    /// The file for the machine's record of births.
    pub fn births(&self) -> Option<PathBuf> {
        are_ours().then(|| self.0.join(BIRTHS))
    }

    /// That of the node's latest mount.
    pub fn last_of(owner: Owner) -> Option<Self> {
        Self::signed_by(owner).into_iter().max_by_key(|it| it.1).map(|it| Self::of(it.0))
    }

    /// No mapping of the mount has a page left, and no read will be answered again.
    pub fn note_purged(&self) {
        let _at_worst_it_is_not_known = are_ours().then(|| fs::write(self.0.join(PURGED), ""));
    }

    pub fn is_purged(&self) -> bool {
        are_ours() && self.0.join(PURGED).exists()
    }
}

/// Makes sure that the directory of all estates is there, and is ours. Gives the builder for those in it.
pub fn create_estates() -> io::Result<DirBuilder> {
    let mut builder = DirBuilder::new();
    builder.recursive(true).mode(if geteuid().is_root() { 0o755 } else { 0o700 });
    builder.create(estates())?;
    if !are_ours() {
        return Err(io::Error::other(format!("{} is another user's", estates().display())));
    }
    Ok(builder)
}

pub fn estates() -> PathBuf {
    match geteuid().as_raw() {
        0 => "/run/baton/mounts".into(),
        user => format!("/dev/shm/baton-mounts-{user}").into(),
    }
}

/// Anyone can take a name in `/dev/shm`.
fn are_ours() -> bool {
    let user = geteuid();
    user.is_root() || fs::symlink_metadata(estates()).is_ok_and(|it| it.uid() == user.as_raw())
}

fn signatures(owner: Owner) -> [String; 2] {
    owner.0.map(|name| format!("{SIGNATURE}{name:016x}-"))
}
