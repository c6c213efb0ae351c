//! Takes, reads, compares and restores snapshots. They never change, so a reader has no session, window or token.

mod content;
mod diff;
mod restore;
mod take;
mod walk;

use std::{cell::RefCell, convert::Infallible, rc::Rc, time::Duration};

use baton_chunks::Chunks;
use baton_host::{Host, Map};
use baton_rpc::{CouncilLink, MapWatch, Rpc, relay::Routes};
use baton_wire::{
    Call, Errno, Ino, ShardId,
    admin::GetMap,
    fs::{Attr, Name},
    map::{ClusterMap, MapUpdate},
    shard::Refusal,
    snapshot::{Child, Part, Past, ReadPast},
};
pub use diff::Listing;
pub use restore::{HIDDEN_PREFIX, NotRestored, Restored};
pub use take::NotTaken;
pub use walk::HAS_LOOP;

const FETCH_MAP_EVERY: Duration = Duration::from_secs(5);

/// An inode as one snapshot has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Frozen {
    pub snapshot: u64,
    pub ino: Ino,
}

impl Frozen {
    pub fn root_of(snapshot: u64) -> Self {
        Self { snapshot, ino: Ino::ROOT }
    }

    /// Another inode of the same snapshot.
    pub fn with(self, ino: Ino) -> Self {
        Self { ino, ..self }
    }
}

/// Calls give `ESTALE` once their snapshot has been deleted, and `EIO` if the cluster does not answer.
#[derive(Clone)]
pub struct Reader {
    rpc: Rpc,
    map: MapWatch,
    chunks: Chunks,
    recent: Rc<RefCell<content::Recent>>,
    routes: Rc<RefCell<Map<ShardId, Rc<Routes>>>>,
}

impl Reader {
    /// For a mount, which keeps its map up to date.
    pub fn new(rpc: Rpc, map: MapWatch, chunks: Chunks) -> Self {
        Self { rpc, map, chunks, recent: Rc::default(), routes: Rc::default() }
    }

    /// For a command, which has fetched this map. It keeps up to `memory_bytes` of what it reads.
    pub fn for_command(
        rpc: Rpc,
        council: CouncilLink,
        first: &ClusterMap,
        memory_bytes: u64,
    ) -> Self {
        let map = MapWatch::new(rpc.clone(), council);
        map.update(MapUpdate::whole(first));
        let config =
            baton_chunks::Config { memory_bytes, disk_bytes: 0, prefetch_bytes_per_second: 0 };
        let reader = Self::new(rpc.clone(), map.clone(), Chunks::new(rpc, map, config));
        let follower = reader.clone();
        reader.host().spawn(async move {
            follower.host().sleep(FETCH_MAP_EVERY).await;
            match follower.follow_map(FETCH_MAP_EVERY).await {}
        });
        reader
    }

    /// Fetches the map now, and again after each pause. A command has no renewals that would bring it.
    pub async fn follow_map(&self, pause: Duration) -> Infallible {
        loop {
            self.fetch_map().await;
            self.host().sleep(pause).await;
        }
    }

    /// A clone that remembers no extents.
    pub fn afresh(&self) -> Self {
        Self { recent: Rc::default(), ..self.clone() }
    }

    pub fn host(&self) -> &Host {
        self.rpc.host()
    }

    pub fn map(&self) -> &MapWatch {
        &self.map
    }

    pub async fn ask(&self, Frozen { snapshot, ino }: Frozen, part: Part) -> Result<Past, Errno> {
        let (shard, request) = (ino.shard(), ReadPast { snapshot, ino, part });
        let new_routes = || Routes::new(self.rpc.clone(), self.map.clone(), shard).into();
        let routes = self.routes.borrow_mut().entry(shard).or_insert_with(new_routes).clone();
        let send = async |node, timeout| routes.call_within(node, &request, timeout).await;
        self.map.ask_leader_by(shard, send).await.ok_or_else(|| unanswered(shard))?
    }

    pub async fn stat(&self, inode: Frozen) -> Result<Attr, Errno> {
        Ok(self.ask(inode, Part::Nothing).await?.attr)
    }

    pub async fn look_up(&self, dir: Frozen, name: &Name) -> Result<Option<Attr>, Errno> {
        match self.ask(dir, Part::Child(name.clone())).await?.children.first() {
            Some(child) => self.attr_of(dir, child).await.map(Some),
            None => Ok(None),
        }
    }

    /// All of them, in the order of their cookies.
    pub async fn children(&self, dir: Frozen) -> Result<Vec<Child>, Errno> {
        let (mut children, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let page = self.ask(dir, Part::Children(from)).await?;
            children.extend(page.children);
            next = page.next;
        }
        Ok(children)
    }

    pub async fn attr_of(&self, dir: Frozen, child: &Child) -> Result<Attr, Errno> {
        match child.attr {
            Some(attr) => Ok(attr),
            None => self.stat(dir.with(child.entry.ino)).await,
        }
    }

    async fn fetch_map(&self) {
        let sent = self.host().now();
        self.map.update(MapUpdate::whole(&*self.map.council().call(&GetMap).await));
        self.map.heard_at(sent);
    }

    async fn ask_leader<C, T>(&self, shard: ShardId, request: &C) -> Result<T, Errno>
    where
        C: Call<Reply = Result<T, Refusal>>,
    {
        self.map.ask_leader(shard, request).await.ok_or_else(|| unanswered(shard))
    }
}

fn unanswered(shard: ShardId) -> Errno {
    tracing::warn!(%shard, "EIO: a shard does not answer for a snapshot");
    Errno::IO
}
