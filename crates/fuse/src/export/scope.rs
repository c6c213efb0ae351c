//! Which inodes a gateway shows, and by which file handles.
//!
//! A handle is the kernel's id and a generation, and a client can send any. Nothing tells a mount where a file has
//! its names. So the generation is a keyed hash of the inode and the exported directory, which only a lookup
//! from that directory gives out. A directory's place is known, and is checked as well.

use std::time::Duration;

use baton_client::Client;
use baton_fuse_proto::{abi, convert, request::Node};
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Kind},
};
use ring::hmac;

use crate::ops::Result;

/// The kernel's id for the exported directory.
const TOP: Node = Node(1);
/// Moves during a walk can lead it in a circle.
const DEPTH_MAX: usize = 1 << 16;

pub struct Scope {
    client: Client,
    top: Ino,
    key: hmac::Key,
}

impl Scope {
    pub fn new(client: Client, top: Ino, secret: &[u8]) -> Self {
        Self { client, top, key: hmac::Key::new(hmac::HMAC_SHA256, secret) }
    }

    pub fn ino_of(&self, node: Node) -> Ino {
        if node == TOP { self.top } else { Ino(node.0) }
    }

    pub fn entry(&self, attr: &Attr) -> abi::EntryOut {
        let entry =
            |id| convert::entry_out(id, convert::attr(attr), Duration::ZERO, Duration::ZERO);
        if attr.ino == self.top {
            return entry(TOP.0);
        }
        abi::EntryOut { generation: generation(&self.key, self.top, attr.ino), ..entry(attr.ino.0) }
    }

    /// The inode that a handle names. The kernel compares the generations.
    pub async fn resolve(&self, node: Node) -> Result<Attr> {
        let ino = self.ino_of(node);
        let has_shard =
            || self.client.snapshot_reader().map().get().shards.contains_key(&ino.shard());
        if !has_shard() {
            // This daemon may have yet to get its first map.
            self.client.session().await?;
        }
        if !has_shard() || ino == self.top && node != TOP {
            return Err(Errno::STALE);
        }
        let attr = self.client.stat(ino).await?;
        self.check(&attr).await?;
        if attr.nlink == 0 { Err(Errno::STALE) } else { Ok(attr) }
    }

    /// [`Self::check`] for an inode that a descriptor may have kept since before a move.
    pub async fn check_ino(&self, ino: Ino) -> Result {
        if self.top == Ino::ROOT || ino == self.top {
            return Ok(());
        }
        self.check(&self.client.stat(ino).await?).await
    }

    /// `ESTALE` for a directory that is not in the exported one now.
    pub async fn check(&self, attr: &Attr) -> Result {
        if self.top == Ino::ROOT || attr.kind != Kind::Dir || attr.ino == self.top {
            return Ok(());
        }
        let mut dir = attr.parent;
        for _ in 0..DEPTH_MAX {
            match dir {
                _ if dir == self.top => return Ok(()),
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
