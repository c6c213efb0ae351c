//! Files whose size only grows, so that it shows how much a recovery has undone.
//!
//! The other workloads cannot run through one, since their checkers let nothing that was saved go back.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use baton_snapshot::Frozen;
use baton_wire::{
    Errno, Ino, NodeId,
    fs::{Attr, Kind},
};

use crate::{Cluster, Mount, Violation, name};

pub struct Gauge {
    pub file: Ino,
    /// The greatest size that has been asked for, and that has been confirmed.
    tried: Cell<u64>,
    pub saved: Cell<u64>,
    /// The latest attributes that each mount has been shown.
    shown: RefCell<BTreeMap<NodeId, Attr>>,
}

impl Gauge {
    /// Each has a directory of its own, and so some shard, and a neighbour that has a chunk.
    pub async fn make(mount: &Mount, number: u8) -> Result<Self, Errno> {
        let dir = mount.make(Ino::ROOT, &name(&format!("gauge{number}")), Kind::Dir, 0).await?;
        let file = mount.make(dir, &name("size"), Kind::File, 0).await?;
        mount.put(dir, &name("frame"), 0, vec![number; 20_000].into()).await?;
        let (tried, saved, shown) = Default::default();
        Ok(Self { file, tried, saved, shown })
    }

    pub async fn raise(&self, mount: &Mount) -> Result<(), Errno> {
        self.tried.update(|size| size + 1);
        mount.truncate(self.file, self.tried.get()).await?;
        self.saved.set(self.tried.get());
        Ok(())
    }

    /// As in a real mount, attributes that differ must have a later version.
    pub async fn read(&self, mount: &Mount) -> Result<Result<u64, Errno>, Violation> {
        let attr = mount.stat(self.file).await;
        if let Ok(new) = attr
            && let Some(old) = self.shown.borrow_mut().insert(mount.actor().node, new)
            && new != old
            && (new.version <= old.version || new.content_version < old.content_version)
        {
            return Err(Violation::new("rising versions", format!("{old:?} became {new:?}")));
        }
        Ok(attr.map(|attr| attr.size))
    }

    /// Every mount must show the same size, from this one up.
    pub async fn check(&self, cluster: &Cluster, least: u64) -> Result<(), Violation> {
        let mut sizes = Vec::new();
        for node in cluster.nodes() {
            sizes.push(self.read(&cluster.mount(node)).await?);
        }
        sizes.dedup();
        match (&sizes[..], least..=self.tried.get()) {
            ([Ok(size)], allowed) if allowed.contains(size) => Ok(()),
            (_, allowed) => Err(Violation::new(
                "what survives",
                format!("{} has {sizes:?}, not {allowed:?}", self.file),
            )),
        }
    }

    pub async fn read_in(&self, cluster: &Cluster, snapshot: u64) -> Result<Attr, Errno> {
        cluster.snapshots().await.stat(Frozen { snapshot, ino: self.file }).await
    }
}
