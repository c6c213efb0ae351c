//! Adds up a tree. A file is nearly always on its directory's shard, so shards send sums, and no names but those of directories.

use std::collections::BTreeMap;

use baton_host::{Set, Time};
use baton_rpc::{MapWatch, Rpc};
use baton_wire::{
    Ino,
    audit::{SumDirectory, SumFiles, Summed},
    fs::Name,
    quota::{Amount, add_to},
};
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};

use crate::{Accountant, Error};

/// The requests under way for each shard. More would hold up programs, and gain nothing.
const AT_ONCE_PER_SHARD: usize = 4;
const AT_ONCE_MAX: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Directory {
    /// Where its parent is in the list, and its name there.
    pub place: Option<(usize, Name)>,
    /// Of all that is below it.
    pub total: Amount,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sums {
    /// Each comes after its parent.
    pub directories: Vec<Directory>,
    pub owners: BTreeMap<u32, Amount>,
    /// How many directories were not looked into.
    pub closed: usize,
    /// What the files with several names take, of the whole.
    #[serde(skip)]
    linked: Amount,
}

/// Which directories get a total of their own.
#[derive(Clone, Copy)]
pub struct Detail {
    pub depth: usize,
    /// With more, the sum fails.
    pub count_max: usize,
}

/// A page of a directory that is yet to be added up.
#[derive(Clone, Copy)]
struct Visit {
    dir: Ino,
    after: u64,
    depth: usize,
    /// The places in the list under which its contents count, and it does itself.
    at: usize,
    parent: Option<usize>,
}

impl Accountant {
    /// It counts an inode once, however many names it has, and looks only into the directories that `may_list` allows.
    pub async fn add_up(
        &self,
        top: Ino,
        detail: Detail,
        may_list: impl AsyncFn(Ino) -> bool,
    ) -> Result<Sums, Error> {
        self.fetch_map().await?;
        self.walk(top, detail, may_list).await
    }

    /// For a shard: the least that a directory's contents would add to a quota, by as much as can be added up
    /// before `deadline`. A file with several names may be counted there already.
    pub async fn weigh(rpc: Rpc, map: MapWatch, top: Ino, deadline: Time) -> Result<Amount, Error> {
        let (host, detail) = (rpc.host().clone(), Detail { depth: 0, count_max: 1 });
        let sums = Self { rpc, map }.walk(top, detail, async |_| host.now() < deadline).await?;
        Ok(sums.directories[0].total - sums.linked)
    }

    async fn walk(
        &self,
        top: Ino,
        detail: Detail,
        may_list: impl AsyncFn(Ino) -> bool,
    ) -> Result<Sums, Error> {
        let at_once = AT_ONCE_MAX.min(AT_ONCE_PER_SHARD * self.map.get().shards.len());
        let mut all_linked = Amount::default();
        let (mut directories, mut owners, mut closed) =
            (vec![Directory::default()], BTreeMap::new(), 0);
        let mut waiting = vec![Visit { dir: top, after: 0, depth: 0, at: 0, parent: None }];
        let mut seen = Set::from_iter([top]);
        let make = async |visit: Visit| match visit.after > 0 || may_list(visit.dir).await {
            true => self.page(visit.dir, visit.after).await.map(|page| (visit, Some(page))),
            false => Ok((visit, None)),
        };
        let mut visits = FuturesUnordered::new();
        loop {
            while visits.len() < at_once
                && let Some(visit) = waiting.pop()
            {
                visits.push(make(visit));
            }
            let Some((visit, page)) = visits.next().await.transpose()? else { break };
            let Some(page) = page else {
                closed += 1;
                continue;
            };
            let linked = page.linked.into_iter().filter(|(ino, ..)| seen.insert(*ino));
            let linked = Vec::from_iter(linked.map(|(_, owner, amount)| (owner, amount)));
            all_linked = linked.iter().fold(all_linked, |sum, (_, amount)| sum + *amount);
            for (owner, amount) in page.owners.into_iter().chain(linked) {
                add_to(&mut owners, owner, amount);
                directories[visit.at].total = directories[visit.at].total + amount;
            }
            if let (Some(owner), Some(parent)) = (page.owner, visit.parent) {
                let itself = Amount { bytes: 0, files: 1 };
                add_to(&mut owners, owner, itself);
                directories[parent].total = directories[parent].total + itself;
            }
            for (name, dir) in page.directories.into_iter().filter(|(_, ino)| seen.insert(*ino)) {
                let mut inner = Visit {
                    dir,
                    after: 0,
                    depth: visit.depth + 1,
                    parent: Some(visit.at),
                    ..visit
                };
                if inner.depth <= detail.depth {
                    inner.at = directories.len();
                    directories
                        .push(Directory { place: Some((visit.at, name)), ..Default::default() });
                }
                waiting.push(inner);
            }
            if directories.len() > detail.count_max {
                return Err(Error::TooManyDirectories(detail.count_max));
            }
            waiting.extend(page.next.map(|after| Visit { after, ..visit }));
        }
        for at in (0..directories.len()).rev() {
            if let Directory { place: Some((parent, _)), total } = directories[at] {
                directories[parent].total = directories[parent].total + total;
            }
        }
        Ok(Sums { directories, owners, closed, linked: all_linked })
    }

    /// With the files that are on other shards.
    async fn page(&self, dir: Ino, after: u64) -> Result<Summed, Error> {
        let mut page = self.ask_leader(dir.shard(), &SumDirectory { dir, after }).await?;
        page.elsewhere.sort_unstable();
        let ask = async |inos: &[Ino]| {
            let shard = inos[0].shard();
            self.ask_leader(shard, &SumFiles { shard, inos: inos.into() }).await
        };
        let asks = page.elsewhere.chunk_by(|one, next| one.shard() == next.shard()).map(ask);
        for part in try_join_all(asks).await? {
            part.owners.into_iter().for_each(|(owner, it)| add_to(&mut page.owners, owner, it));
            page.linked.extend(part.linked);
        }
        Ok(page)
    }
}
