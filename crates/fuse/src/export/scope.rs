//! Which inodes a gateway shows, and by which file handles.
//!
//! A handle is the kernel's id and a generation, and a client can send any. Nothing tells a mount where a file has
//! its names. So the generation is a keyed hash of the inode and the exported directory, which only a lookup
//! from that directory gives out. A directory's place is known, and is checked as well.
//!
//! The exported directory is whichever has the exported path now. A restore moves one aside, and puts another there.
//! Generations depend on the one that was mounted even then: the kernel fails every descriptor of an inode whose
//! generation changes, and the keeper could not name an inode that has an earlier one.

use std::{cell::Cell, time::Duration};

use baton_client::Client;
use baton_fuse_proto::{abi, convert, request::Node};
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Kind, Name},
};
use ring::hmac;

use crate::ops::Result;

/// The kernel's id for the exported directory.
pub const TOP: Node = Node(1);
/// Moves during a walk can lead it in a circle.
const DEPTH_MAX: usize = 1 << 16;

pub struct Scope {
    client: Client,
    path: Vec<Name>,
    top: Cell<Ino>,
    /// The exported directory when the mount was made.
    first_top: Ino,
    key: hmac::Key,
}

/// An error comes with the name at which it arose.
pub async fn walk<'a>(
    client: &Client,
    path: &'a [Name],
) -> std::result::Result<Ino, (Errno, &'a Name)> {
    let mut dir = Ino::ROOT;
    for name in path {
        dir = match client.lookup(dir, name).await.map_err(|error| (error, name))? {
            Some(attr) if attr.kind == Kind::Dir => attr.ino,
            Some(_) => return Err((Errno::NOTDIR, name)),
            None => return Err((Errno::NOENT, name)),
        };
    }
    Ok(dir)
}

impl Scope {
    pub fn new(client: Client, path: Vec<Name>, top: Ino, secret: &[u8]) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, secret);
        Self { client, path, top: top.into(), first_top: top, key }
    }

    /// Gives the exported directory, or `ESTALE` while there is none.
    pub async fn find_top(&self) -> Result<Ino> {
        if self.path.is_empty() {
            return Ok(Ino::ROOT);
        }
        let top =
            Box::pin(walk(&self.client, &self.path)).await.map_err(|(error, _)| match error {
                Errno::NOENT | Errno::NOTDIR => Errno::STALE,
                other => other,
            })?;
        self.top.set(top);
        Ok(top)
    }

    pub fn ino_of(&self, node: Node) -> Ino {
        if node == TOP { self.top.get() } else { Ino(node.0) }
    }

    pub fn entry(&self, attr: &Attr) -> abi::EntryOut {
        let entry =
            |id| convert::entry_out(id, convert::attr(attr), Duration::ZERO, Duration::ZERO);
        if attr.ino == self.top.get() {
            return entry(TOP.0);
        }
        let generation = generation(&self.key, self.first_top, attr.ino);
        abi::EntryOut { generation, ..entry(attr.ino.0) }
    }

    /// The inode that a handle names. The kernel compares the generations.
    pub async fn resolve(&self, node: Node) -> Result<Attr> {
        let top = self.find_top().await?;
        let ino = self.ino_of(node);
        let has_shard =
            || self.client.snapshot_reader().map().get().shards.contains_key(&ino.shard());
        if !has_shard() {
            // This daemon may have yet to get its first map.
            self.client.session().await?;
        }
        if !has_shard() || ino == top && node != TOP {
            return Err(Errno::STALE);
        }
        let attr = self.client.stat(ino).await?;
        self.check(&attr).await?;
        if attr.nlink == 0 { Err(Errno::STALE) } else { Ok(attr) }
    }

    /// [`Self::check`] for an inode that a descriptor may have kept since before a move.
    pub async fn check_ino(&self, ino: Ino) -> Result {
        if self.path.is_empty() {
            return Ok(());
        }
        self.check(&self.client.stat(ino).await?).await
    }

    /// `ESTALE` for a directory that is not in the exported one now.
    pub async fn check(&self, attr: &Attr) -> Result {
        if self.path.is_empty() || attr.kind != Kind::Dir {
            return Ok(());
        }
        let top = self.find_top().await?;
        let mut dir = if attr.ino == top { top } else { attr.parent };
        for _ in 0..DEPTH_MAX {
            match dir {
                _ if dir == top => return Ok(()),
                Ino::ROOT => break,
                _ => dir = self.client.stat(dir).await?.parent,
            }
        }
        Err(Errno::STALE)
    }
}

/// The kernel keeps 32 bits.
fn generation(key: &hmac::Key, top: Ino, ino: Ino) -> u64 {
    let tag = hmac::sign(key, [top, ino].map(|it| it.0.to_le_bytes()).as_flattened());
    tag.as_ref()[..4].iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handle_is_the_same_in_every_release() {
        let key = hmac::Key::new(hmac::HMAC_SHA256, b"secret");
        assert_eq!(generation(&key, Ino(2), Ino(3)), 0xb3b7afc5);
    }
}
