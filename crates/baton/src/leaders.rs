//! How a command that has many questions for the shards follows their changes of leader.

use std::{cell::RefCell, rc::Rc, time::Duration};

use anyhow::Result;
use baton_wire::{Call, ShardId, map::ClusterMap, shard::Refusal};

use crate::admin::Admin;

/// Long enough for two elections, and for the map to show them.
const PATIENCE: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_millis(200);

pub struct Leaders<'a> {
    admin: &'a Admin,
    first_map: &'a ClusterMap,
    later_map: RefCell<Option<Rc<ClusterMap>>>,
    patience: Duration,
}

impl<'a> Leaders<'a> {
    pub fn new(admin: &'a Admin, map: &'a ClusterMap) -> Self {
        Self { admin, first_map: map, later_map: RefCell::default(), patience: PATIENCE }
    }

    /// For a report that is about to be made again anyway.
    pub fn impatient(self) -> Self {
        Self { patience: Duration::ZERO, ..self }
    }

    pub async fn ask<C, T>(&self, shard: ShardId, request: &C) -> Result<T>
    where
        C: Call<Reply = Result<T, Refusal>>,
    {
        let host = self.admin.rpc.host();
        let deadline = host.now() + self.patience;
        loop {
            let later_map = self.later_map.borrow().clone();
            let map = later_map.as_deref().unwrap_or(self.first_map);
            let reply = self.admin.ask_shard(map, shard, request).await;
            if reply.is_ok() || host.now() >= deadline {
                return reply;
            }
            host.sleep(PAUSE).await;
            self.later_map.replace(Some(Rc::new(self.admin.map().await?)));
        }
    }
}
