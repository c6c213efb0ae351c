//! An operator's view of quotas. Each change is one entry in the council's log, and the shards do the rest unasked.

use baton_wire::{
    Ino, Level,
    map::Quota,
    quota::{Accounts, Amount, GetAccounts, ReadAccounts, RemoveQuota, SetQuota, report_gap},
};
use futures::future::try_join_all;

use crate::{Accountant, Error};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standing {
    pub quota: Quota,
    pub used: Amount,
}

#[derive(Clone, Debug)]
pub struct Listing {
    pub quotas: Vec<Standing>,
    pub is_counting: bool,
    /// When each shard last began to count a directory.
    last_begun: Vec<u64>,
}

impl Accountant {
    /// `change` is given the directory's quota, or one with no limits.
    pub async fn set(&self, top: Ino, change: impl FnOnce(&mut Quota)) -> Result<(), Error> {
        let was = self.fetch_map().await?.quota_on(top).map(|(_, quota)| quota);
        let mut quota = was.unwrap_or(Quota { bytes: None, files: None, is_exceeded: false, top });
        change(&mut quota);
        Ok(self.ask_council(&SetQuota { was, quota }).await??)
    }

    pub async fn remove(&self, top: Ino) -> Result<(), Error> {
        let (project, _) = self.fetch_map().await?.quota_on(top).ok_or(Error::NoQuota)?;
        self.ask_council(&RemoveQuota(project)).await
    }

    pub async fn list(&self) -> Result<Listing, Error> {
        self.gather(false).await
    }

    /// Waits until every file has been counted, and every shard has been told the sums.
    ///
    /// Shards hand counting on to each other, so one round may find each of them idle in turn. Two rounds
    /// between which none has begun anything show that all were idle at once.
    pub async fn settle(&self, progress: impl Fn(&Listing)) -> Result<Listing, Error> {
        loop {
            let first = self.gather(false).await?;
            progress(&first);
            // By then the council has heard of the last that was counted.
            self.rpc.host().sleep(2 * report_gap(first.last_begun.len())).await;
            if !first.is_counting
                && let second = self.gather(true).await?
                && second.last_begun == first.last_begun
            {
                return Ok(second);
            }
        }
    }

    async fn gather(&self, refresh: bool) -> Result<Listing, Error> {
        let map = self.fetch_map().await?;
        let ask = async |&shard: &_| {
            let map_version = map.version;
            match refresh || map.level < Level(9) {
                true => self.ask_leader(shard, &GetAccounts { shard, map_version, refresh }).await,
                false => self.ask_leader(shard, &ReadAccounts { shard, map_version }).await,
            }
        };
        let statements = try_join_all(map.shards.keys().map(ask)).await?;
        let mut accounts = Accounts::default();
        statements.iter().for_each(|it| accounts.merge(&it.accounts));
        let totals = accounts.totals();
        let standing = |(project, quota)| Standing {
            quota,
            used: totals.get(&project).copied().unwrap_or_default(),
        };
        Ok(Listing {
            quotas: map.quotas.into_iter().map(standing).collect(),
            is_counting: accounts.is_counting,
            last_begun: statements.iter().map(|it| it.last_begun).collect(),
        })
    }
}
