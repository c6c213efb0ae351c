//! Lists what a replica holds, and its group has gone on without.
//!
//! That can happen when a group does not wait for every voter after a blackout. If the disks that
//! stayed were honest, no such change had been confirmed. If some had lost their last writes, this
//! replica is the only witness, and it is about to be overwritten or erased.

use std::{collections::BTreeMap, io};

use baton_consensus::{Groups, Table};
use baton_host::{Disk, Set};
use baton_rpc::MapWatch;
use baton_wire::{
    Ino, ShardId,
    admin::LOST_CHANGES,
    audit::{Locate, Located},
    fs::Kind,
    map::Leap,
    printable,
};

use crate::state::{
    ShardMachine,
    inode::Inode,
    records::{Records, Space},
};

const SCAN_BATCH: usize = 4096;
/// Places are hints, and may form a loop.
const DEPTH_MAX: usize = 256;

/// A replica's state, with entries from `leap.index` on that its group does not have.
struct Fork {
    leap: Leap,
    table: Table,
    committed: u64,
}

pub struct Witness {
    map: MapWatch,
    groups: Groups<ShardMachine>,
    /// Each shard that has been listed, with the term of its leap.
    listed: Set<(ShardId, u64)>,
}

impl Witness {
    pub fn new(map: MapWatch, groups: Groups<ShardMachine>) -> Self {
        Self { map, groups, listed: Set::default() }
    }

    /// It must be called before any replica is started or erased for a new map.
    pub async fn list_losses(&mut self) -> io::Result<()> {
        while let forks = self.new_forks()
            && !forks.is_empty()
        {
            let mut paths = Paths { map: &self.map, forks: &forks, asked: BTreeMap::new() };
            for (&shard, fork) in &forks {
                let Some(text) = describe(fork, &mut paths).await else { continue };
                let path = format!("{LOST_CHANGES}/shard-{}-term-{}", shard.0, fork.leap.term);
                tracing::error!(path, "the cluster went on without changes that this disk has");
                let (host, disk) = (self.map.rpc().host(), self.map.rpc().host().disk());
                host.blocking(move || save(&*disk, &path, &text)).await?;
            }
        }
        Ok(())
    }

    fn new_forks(&mut self) -> BTreeMap<ShardId, Fork> {
        let (map, mut forks) = (self.map.get(), BTreeMap::new());
        for (group, remains) in self.groups.remains() {
            let (shard, (term, index)) = (ShardId(group), remains.last);
            let mut leaps = map.shards.get(&shard).into_iter().flat_map(|info| &info.leaps);
            if let Some(&leap) = leaps.find(|leap| term < leap.term && index >= leap.index)
                && self.listed.insert((shard, leap.term))
                && let Some((table, committed)) =
                    self.groups.final_table(group, &ShardMachine(shard))
            {
                forks.insert(shard, Fork { leap, table, committed });
            }
        }
        forks
    }
}

/// Gives nothing if no file or directory is affected.
async fn describe(fork: &Fork, paths: &mut Paths<'_>) -> Option<String> {
    let (records, mut lines) = (Records::of(&fork.table), Vec::new());
    let (mut from, end) = (Space::Inode.key(), Space::Inode.key().end());
    while let inodes = records.scan::<Inode>(from, end, SCAN_BATCH)
        && let Some((last, _)) = inodes.last()
    {
        from = last.next();
        for (_, Inode { attr, changed_at, .. }) in inodes {
            if changed_at >= fork.leap.index && attr.nlink > 0 {
                let slash = if attr.kind == Kind::Dir { "/" } else { "" };
                lines.push(format!("{}{slash}\n", paths.of(attr.ino).await));
            }
        }
        paths.map.rpc().host().sleep(Default::default()).await;
    }
    lines.sort();
    let heading = match fork.committed >= fork.leap.index {
        true => "# The last changes to these are lost, and some had been confirmed.\n",
        false => {
            "# The last changes to these are lost. Unless other disks lost writes, none had been confirmed.\n"
        }
    };
    (!lines.is_empty()).then(|| heading.to_owned() + &lines.concat())
}

/// Finds names in the forks' own tables, and otherwise in the tree as it is now.
struct Paths<'a> {
    map: &'a MapWatch,
    forks: &'a BTreeMap<ShardId, Fork>,
    asked: BTreeMap<(Ino, Option<u64>), Option<Located>>,
}

impl Paths<'_> {
    /// It begins with an inode's number if the way to the root is unknown.
    async fn of(&mut self, mut ino: Ino) -> String {
        let (mut path, mut place) = (String::new(), self.locate(ino, None).await.place);
        for _ in 0..DEPTH_MAX {
            let Some((dir, cookie)) = place else { break };
            let found = self.locate(dir, Some(cookie)).await;
            let Some((name, _)) = found.child.filter(|(_, entry)| entry.ino == ino) else { break };
            (path, ino, place) = (format!("/{}{path}", printable(&name.0)), dir, found.place);
        }
        if ino == Ino::ROOT { format!(".{path}") } else { format!("<inode {}>{path}", ino.0) }
    }

    async fn locate(&mut self, ino: Ino, cookie: Option<u64>) -> Located {
        if let Some(records) = self.forks.get(&ino.shard()).map(|it| Records::of(&it.table)) {
            let child = cookie.and_then(|cookie| records.slot_at(ino, cookie));
            let place = records.inode(ino).and_then(|inode| inode.place);
            return Located { place, child, permissions: None };
        }
        if !self.asked.contains_key(&(ino, cookie)) {
            // A shard may be without a leader until this node's replicas run, so that is waited for once.
            let answer = match self.asked.values().all(Option::is_some) {
                true => self.map.ask_leader(ino.shard(), &Locate { ino, cookie }).await,
                false => None,
            };
            self.asked.insert((ino, cookie), answer);
        }
        self.asked[&(ino, cookie)].clone().unwrap_or_default()
    }
}

fn save(disk: &dyn Disk, path: &str, text: &str) -> io::Result<()> {
    disk.create_dir(LOST_CHANGES)?;
    let file = disk.open(path, true)?;
    file.write_at(text.as_bytes(), 0)?;
    file.set_size(text.len() as u64)?;
    file.sync()?;
    disk.sync_dir(LOST_CHANGES)
}
