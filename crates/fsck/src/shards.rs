//! What a repair asks of the shards' leaders about single inodes and names.

use baton_wire::{
    Call, Ino, ShardId,
    audit::{Explain, Locate},
    fs::{Attr, Name},
    map::ClusterMap,
    recovery::{Fix, Mend},
    shard::Refusal,
};

use crate::{Checker, Error};

pub struct Shards<'a> {
    pub checker: &'a Checker<'a>,
    pub map: ClusterMap,
}

impl<'a> Shards<'a> {
    pub async fn new(checker: &'a Checker<'a>) -> Result<Self, Error> {
        Ok(Self { checker, map: checker.map().await? })
    }

    pub async fn log(&mut self, fix: Fix) -> Result<Option<Ino>, Error> {
        self.ask(fix.shard(), &Mend(fix)).await
    }

    pub async fn stat(&mut self, ino: Ino) -> Result<Option<Attr>, Error> {
        Ok(self.ask(ino.shard(), &Explain { ino }).await?.map(|it| it.attr))
    }

    pub async fn look_up(&mut self, ino: Ino, name: &Name) -> Result<Option<Ino>, Error> {
        let located = self.ask(ino.shard(), &Locate { ino, cookie: Some(name.cookie()) }).await?;
        Ok(located.child.filter(|(found, _)| found == name).map(|(_, entry)| entry.ino))
    }

    pub async fn ask<C: Call<Reply = Result<T, Refusal>>, T>(
        &mut self,
        shard: ShardId,
        request: &C,
    ) -> Result<T, Error> {
        let leader = &mut self.map.shards.entry(shard).or_default().leader;
        self.checker.ask_leader(shard, request, leader).await
    }
}
