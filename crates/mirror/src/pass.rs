//! One pass, as the cluster sees it: whether it may run, which snapshots it compares, and which it leaves.

use anyhow::{Context, Result, bail, ensure};
use baton_rpc::{CouncilLink, Rpc};
use baton_snapshot::{Frozen, Reader};
use baton_wire::{
    Call, Ino,
    admin::{GetMap, GetStatus, Safety},
    council::Led,
    fs::{Kind, Name},
    map::ClusterMap,
    printable,
    snapshot::DropSnapshot,
    timing::PATIENCE,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    link::{Broken, Link},
    names::Owner,
    protocol::{self, Faults, Opened, Outcome, Pass, Request, Source, State},
    record::{Id, Listing, Record},
    restore::UNFINISHED,
    send::{Progress, Sender, UNREADABLE},
};

pub struct Mirror<'a> {
    pub rpc: &'a Rpc,
    pub council: &'a CouncilLink,
    pub reader: &'a Reader,
    pub source: Source,
    /// From the tree's root.
    pub way: &'a [Name],
    pub progress: &'a Progress,
}

#[derive(Debug, Default)]
pub struct Passed {
    /// When the copy's snapshot was taken.
    pub time: String,
    pub faults: Faults,
    /// How many names have been put aside, and where.
    pub kept: Vec<(u64, String)>,
    /// How many files and directories have their owners or attributes only in the index.
    pub undressed: u64,
}

impl Passed {
    fn add(&mut self, outcome: Outcome) {
        self.faults.add(outcome.faults);
        self.kept.extend(outcome.kept);
        self.undressed += outcome.undressed;
    }
}

impl Mirror<'_> {
    /// Brings the copy up to a snapshot that is taken during this call.
    pub async fn update(&self, link: &Link, is_new: bool, mut audits: bool) -> Result<Passed> {
        let place = xxh3_64(&link.place) as u32;
        let (mut passed, mut has_audited) = (Passed::default(), false);
        if link.source.is_none() {
            self.check_new(place, is_new).await?;
        }
        loop {
            self.check_mended().await?;
            self.progress.stage.set("opening");
            let mut opened: Opened = link.call(&Request::Open(Some(self.source.clone()))).await?;
            if audits || opened.state.needs_audit {
                self.progress.stage.set("checking the copy");
                passed.add(link.call(&Request::Audit).await?);
                (audits, has_audited) = (false, true);
                opened = link.call(&Request::Open(Some(self.source.clone()))).await?;
            }
            let owner = Owner { id: opened.id, place };
            let pass = self.begin(link, owner, &opened).await?;
            let outcome = self.pass(link, &opened, &pass).await?;
            self.drop_others(owner, &pass, outcome.faults.count == 0).await?;
            let is_last = has_audited || !outcome.needs_audit;
            // The next round tries those files again.
            let faults = if is_last { outcome.faults } else { Faults::default() };
            passed.add(Outcome { faults, ..outcome });
            if is_last {
                return Ok(Passed { time: pass.time, ..passed });
            }
        }
    }

    /// Before anything is made at the destination.
    async fn check_new(&self, place: u32, is_meant: bool) -> Result<()> {
        let map = self.map().await?;
        let is_here = |name: &str| Owner::of(name).is_some_and(|it| it.place == place);
        ensure!(
            is_meant || !map.snapshots.values().any(|it| is_here(&it.name)),
            "there was a mirror there, and now there is none. Is its disk mounted? To start a \
             new one in that place, add --new"
        );
        Ok(())
    }

    async fn check_mended(&self) -> Result<()> {
        ensure!(
            !self.map().await?.is_recovering(),
            "a recovery is unfinished, so the copy may have what the tree has lost. Run `baton \
             fsck --repair`, and then this command with --restore-lost"
        );
        let records = baton_fsck::removals(self.rpc, self.council).await?.records;
        ensure!(
            records.is_empty(),
            "since a repair, the copy may have what the tree has lost. Run this command with \
             --restore-lost, and then delete {} from the tree",
            records.join(" and ")
        );
        Ok(())
    }

    /// A pass that was cut short is never finished with its own snapshot, which may show an accident that has
    /// been mended since. Only the files that it has sent are taken over.
    async fn begin(&self, link: &Link, owner: Owner, opened: &Opened) -> Result<Pass> {
        let state = &opened.state;
        self.progress.stage.set("taking a snapshot");
        // It is read first, so that a loss from here on is taken for one that this pass has not allowed for.
        let map = self.map().await?;
        let history = history(&map);
        let earlier = state.pending.as_ref().filter(|it| stands(it, &map));
        self.drop_unfinished(owner, state, earlier.map(|it| it.snapshot)).await?;
        let (snapshot, name) = self.take_checked(owner, opened).await?;
        let map = self.map().await?;
        let taken = map.snapshots.get(&snapshot).context("its snapshot was deleted")?.taken;
        let time = jiff::Timestamp::from_second(taken.secs)?.strftime("%FT%H%M%SZ").to_string();
        let keeps = state.base.as_ref().is_some_and(|base| base.history != history);
        let pass = Pass { snapshot, name, time, history, keeps };
        if let Some(earlier) = earlier {
            let changed =
                self.reader.changed([earlier.snapshot, snapshot]).await.context(UNREADABLE)?;
            // A snapshot that has been deleted meanwhile shows no changes.
            if stands(earlier, &self.map().await?) {
                let changed = changed.into_iter().map(|it| it.0).collect();
                match link.call::<()>(&Request::CarryOver { pass: pass.clone(), changed }).await {
                    Err(error) if error.is::<Broken>() => return Err(error),
                    Err(error) => eprintln!("baton: what was sent before is sent again: {error:#}"),
                    Ok(()) => {}
                }
            }
        }
        link.call::<()>(&Request::Begin(pass.clone())).await?;
        self.drop_unfinished(owner, state, Some(snapshot)).await?;
        Ok(pass)
    }

    /// Drops the snapshots of passes that were never committed. The mirror's oldest stays, and shows the lag.
    async fn drop_unfinished(&self, owner: Owner, state: &State, but: Option<u64>) -> Result<()> {
        let since = state.base.as_ref().map_or(0, |it| it.snapshot + 1);
        let snapshots = self.map().await?.snapshots.into_iter();
        for (number, _) in snapshots.filter(|it| Owner::of(&it.1.name) == Some(owner)).skip(1) {
            if number >= since && Some(number) != but {
                self.ask(&DropSnapshot(number)).await?;
            }
        }
        Ok(())
    }

    /// Takes a snapshot, unless the tree is in no state to be mirrored.
    async fn take_checked(&self, owner: Owner, opened: &Opened) -> Result<(u64, String)> {
        let name = owner.name(self.rpc.host().random() as u32);
        let snapshot = self.reader.take(&name).await.context("cannot take a snapshot")?;
        let checked = async {
            self.check_mended().await?;
            let top = self.top_of(snapshot).await?;
            self.check_restored(top).await?;
            self.check_outside(top, &opened.landmark).await
        };
        if let Err(error) = checked.await {
            self.ask(&DropSnapshot(snapshot)).await?;
            return Err(error);
        }
        Ok((snapshot, name))
    }

    async fn check_restored(&self, top: Frozen) -> Result<()> {
        let name = Name(UNFINISHED.into());
        let marker = self.reader.look_up(top, &name).await.context("cannot read the snapshot")?;
        // Or any user could stop the backup.
        ensure!(
            marker.is_none_or(|it| it.uid != 0),
            "a restore into it is unfinished, so the copy may have what the tree lacks. Run this \
             command with --restore-all, or give the rest up by deleting {} from that directory",
            printable(UNFINISHED)
        );
        Ok(())
    }

    async fn top_of(&self, snapshot: u64) -> Result<Frozen> {
        let root = Frozen::root_of(snapshot);
        match self.reader.find(root, self.way).await.context("cannot read the snapshot")? {
            Some(attr) if attr.kind == Kind::Dir => Ok(root.with(attr.ino)),
            _ => bail!("the tree has no directory {}", self.source.path),
        }
    }

    /// No path can tell, since any machine may mount the tree anywhere.
    async fn check_outside(&self, top: Frozen, (ino, name): &(u64, Name)) -> Result<()> {
        let mut dir = top.with(Ino(*ino));
        let is_in_tree = self.reader.map().get().shards.contains_key(&dir.ino.shard())
            && self.reader.look_up(dir, name).await.is_ok_and(|it| it.is_some());
        while is_in_tree && dir != top && dir.ino != Ino::ROOT {
            dir = dir.with(self.reader.stat(dir).await?.parent);
        }
        ensure!(
            !is_in_tree || dir != top,
            "the destination is inside the directory that it would mirror"
        );
        Ok(())
    }

    async fn pass(&self, link: &Link, opened: &Opened, pass: &Pass) -> Result<Outcome> {
        let State { base, retry, is_partial, .. } = &opened.state;
        self.progress.stage.set("copying");
        let (top, map) = (self.top_of(pass.snapshot).await?, self.map().await?);
        let (_, before): (Option<Record>, Listing) = link.call(&Request::Describe(Id::TOP)).await?;
        let since = base.as_ref().filter(|it| !is_partial && stands(it, &map));
        let sender = Sender::new(self.reader, link, top, opened.size_max, self.progress);
        let failed = sender.stage(since.map(|it| it.snapshot), retry).await?;

        // Files that seemed to be gone were not, if the snapshot has been deleted or the cluster has lost changes.
        let safety = self.ask(&GetStatus).await?.safety;
        let (is_readable, map) = (self.reader.stat(top).await.is_ok(), self.map().await?);
        let is_whole = is_readable && stands(pass, &map);
        ensure!(is_whole, "its snapshot has been deleted, or the cluster was recovered meanwhile");
        let keeps = pass.keeps
            // What it lost may have been deleted for that reason, or replaced by what could not be copied.
            || matches!(safety, Safety::Lost | Safety::Unavailable)
            // A loss is reported only for as long as a snapshot has the file.
            || base.as_ref().is_some_and(|it| !stands(it, &map))
            || failed.iter().any(|(id, _)| !retry.contains(id))
            || before.first().is_some_and(|(_, id)| id.ino != top.ino.0);
        self.progress.stage.set("updating the copy");
        link.call(&Request::Commit { failed, keeps }).await
    }

    /// While files are missing from the copy, the snapshot of the last whole pass stays, and shows the lag.
    async fn drop_others(&self, owner: Owner, pass: &Pass, is_whole: bool) -> Result<()> {
        let mut spares_one = !is_whole;
        for (number, snapshot) in self.map().await?.snapshots {
            let Some(other) = Owner::of(&snapshot.name) else { continue };
            let is_spared = number == pass.snapshot
                || other.id == owner.id && std::mem::take(&mut spares_one)
                || other.id != owner.id && other.place != owner.place;
            if !is_spared {
                self.ask(&DropSnapshot(number)).await?;
            }
        }
        Ok(())
    }

    async fn map(&self) -> Result<ClusterMap> {
        Ok(*self.ask(&GetMap).await?)
    }

    async fn ask<C: Call<Reply = Led<T>>, T>(&self, request: &C) -> Result<T> {
        let reply = self.rpc.host().timeout(PATIENCE, self.council.call(request)).await;
        reply.ok().context("the council does not answer; see `baton status`")
    }
}

/// Whether its snapshot is there, and shows what it did.
fn stands(pass: &Pass, map: &ClusterMap) -> bool {
    let snapshot = map.snapshots.get(&pass.snapshot);
    snapshot.is_some_and(|it| it.name == pass.name && !it.is_suspect)
        && pass.history == history(map)
}

/// A shard that was refounded, or went on without a voter, may have lost changes without a trace.
fn history(map: &ClusterMap) -> u64 {
    let events = map.shards.iter().map(|(shard, info)| {
        let origin = info.seats.origin.as_ref().map(|it| it.index);
        (shard.0, origin, info.leaps.last().map(|it| (it.term, it.index)))
    });
    xxh3_64(&protocol::encode(&Vec::from_iter(
        events.filter(|it| it.1.is_some() || it.2.is_some()),
    )))
}
