//! Sets quotas, and adds up what directories take. It needs no session, and recalls no token.

mod quotas;
mod sums;

use baton_rpc::{CouncilLink, MapWatch, Rpc};
use baton_wire::{
    Call, Ino, ShardId,
    admin::GetMap,
    audit::Locate,
    council::Led,
    fs::{Kind, Name},
    map::{ClusterMap, MapUpdate},
    quota::{self, Rejected},
    shard::Refusal,
    timing::PATIENCE,
};
pub use quotas::{Listing, Standing};
pub use sums::{Detail, Directory, Sums};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Rejected(#[from] Rejected),
    #[error("the council does not answer; see `baton status`")]
    NoCouncil,
    #[error("shard {0} does not answer; see `baton status`")]
    NoLeader(ShardId),
    #[error("it has no quota of its own; see `baton quota list`")]
    NoQuota,
    #[error("the tree has no such directory")]
    NoDirectory,
    #[error(
        "that would show over {0} directories; give a smaller --depth, or a directory further down"
    )]
    TooManyDirectories(usize),
}

pub struct Accountant {
    rpc: Rpc,
    map: MapWatch,
}

impl Accountant {
    pub fn new(rpc: Rpc, council: CouncilLink) -> Self {
        Self { map: MapWatch::new(rpc.clone(), council), rpc }
    }

    /// The path starts from the root.
    pub async fn find_directory(&self, path: &[Name]) -> Result<Ino, Error> {
        self.fetch_map().await?;
        let mut ino = Ino::ROOT;
        for name in path {
            let located =
                self.ask_leader(ino.shard(), &Locate { ino, cookie: Some(name.cookie()) }).await?;
            let child =
                located.child.filter(|(found, entry)| found == name && entry.kind == Kind::Dir);
            ino = child.ok_or(Error::NoDirectory)?.1.ino;
        }
        Ok(ino)
    }

    /// An earlier release would not answer the requests that follow.
    async fn fetch_map(&self) -> Result<ClusterMap, Error> {
        let map = *self.ask_council(&GetMap).await?;
        self.map.update(MapUpdate::whole(&map));
        if map.level < quota::LEVEL { Err(Rejected::OldLevel.into()) } else { Ok(map) }
    }

    async fn ask_council<C: Call<Reply = Led<T>>, T>(&self, request: &C) -> Result<T, Error> {
        let reply = self.rpc.host().timeout(PATIENCE, self.map.council().call(request)).await;
        reply.map_err(|_| Error::NoCouncil)
    }

    async fn ask_leader<C, T>(&self, shard: ShardId, request: &C) -> Result<T, Error>
    where
        C: Call<Reply = Result<T, Refusal>>,
    {
        self.map.ask_leader(shard, request).await.ok_or(Error::NoLeader(shard))
    }
}
