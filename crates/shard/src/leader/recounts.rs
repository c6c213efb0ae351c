//! Brings the projects of inodes in line with the map's quotas, and with directories that have moved.

use std::{collections::BTreeMap, rc::Rc};

use baton_wire::{
    Ino, Level, ProjectId,
    fs::{Entry, Name},
    quota::{Amount, Poll, QUOTAS_MAX},
    shard::Refusal,
};
use futures::future::{join_all, try_join_all};

use super::{Leader, accounts::Figures, coordinator::PEER_PATIENCE};
use crate::{
    peer::{Inherit, Sight},
    state::{
        Command,
        links::Link,
        projects::{self, RECOUNT_MAX, Recount, Tops, Transfer},
    },
};

/// Enough to share commits, and few enough not to hold up programs.
const DIRECTORIES_AT_ONCE: usize = 8;

/// From one project to another.
type Shift = (ProjectId, ProjectId);

/// When the moves were made that this leader's recounts follow from. A refusal waits long only for those before it.
#[derive(Default)]
pub struct Dates {
    begun: BTreeMap<Ino, BTreeMap<Shift, Poll>>,
    /// Of those that ended before the report that is on its way.
    ended: BTreeMap<Shift, Poll>,
}

impl Dates {
    pub fn begin(&mut self, shifts: &[(Ino, Shift)], date: Poll) {
        for (dir, shift) in shifts {
            keep_earliest(self.begun.entry(*dir).or_default(), [(shift, &date)]);
        }
    }

    /// An earlier leader's recount is taken to be older than any request.
    fn of(&self, dir: Ino) -> Poll {
        self.begun.get(&dir).and_then(|it| it.values().copied().min()).unwrap_or_default()
    }

    pub fn earliest(&self) -> BTreeMap<Shift, Poll> {
        let mut earliest = self.ended.clone();
        keep_earliest(&mut earliest, self.begun.values().flatten());
        earliest
    }

    /// Call it as a report is sent.
    pub fn set_aside(&mut self, has_ended: impl Fn(Ino) -> bool) {
        for (_, dates) in self.begun.extract_if(.., |dir, _| has_ended(*dir)) {
            keep_earliest(&mut self.ended, &dates);
        }
    }

    /// Call it when that has been answered.
    pub fn forget_ended(&mut self) {
        self.ended.clear();
    }
}

fn keep_earliest<'a>(
    kept: &mut BTreeMap<Shift, Poll>,
    dates: impl IntoIterator<Item = (&'a Shift, &'a Poll)>,
) {
    for (shift, date) in dates {
        kept.entry(*shift).and_modify(|it| *it = *date.min(it)).or_insert(*date);
    }
}

impl Leader {
    pub(super) async fn follow_quotas(self: Rc<Self>) -> Result<(), Refusal> {
        loop {
            self.map.changed().until(|| self.unlogged_tops().is_some()).await;
            let Some(tops) = self.unlogged_tops() else { continue };
            let altered = projects::altered_tops(self.records(), &tops);
            let _no_new_claims =
                Vec::from_iter(altered.iter().map(|it| self.starving.join(it.attr.ino)));
            for inode in &altered {
                self.outwait_claims(inode.attr.ino).await;
            }
            self.propose(Command::SetTops(tops)).await?;
        }
    }

    pub(super) fn unlogged_tops(&self) -> Option<Tops> {
        let (map, logged) = (self.map.get(), self.records().tops());
        let own = map.quotas.iter().filter(|(_, it)| it.top.shard() == self.shard);
        let projects = own.map(|(project, it)| (it.top, *project)).collect();
        (map.version > logged.map_version && projects != logged.projects).then(|| Tops {
            map_version: map.version,
            projects,
            heirs: self.heirs_after(logged),
        })
    }

    /// Keeps those under which something is counted, and the latest, whose orphans may yet be written to.
    fn heirs_after(&self, Tops { projects, mut heirs, .. }: Tops) -> Vec<(ProjectId, ProjectId)> {
        let map = self.map.get();
        // What a recount of a quota leaves in its former project is not below its top, and may be anywhere.
        let ended = projects.into_iter().filter(|(top, _)| map.quota_on(*top).is_none());
        let ended = ended.filter_map(|(top, it)| Some((it, self.records().inode(top)?.project)));
        heirs.extend(ended.filter(|(_, heir)| *heir != ProjectId::NONE));
        let share = QUOTAS_MAX.div_ceil(map.shards.len().max(1));
        let latest = heirs.split_off(heirs.len().saturating_sub(share));
        heirs.retain(|(it, _)| {
            !self.quotas.has_heard() || self.total_of(*it, Figures::Known) != Amount::default()
        });
        [heirs, latest].concat()
    }

    pub(super) async fn finish_recounts(self: Rc<Self>) -> Result<(), Refusal> {
        loop {
            self.quotas.recharged.until(|| self.has_recounts()).await;
            let mut after = Ino(0);
            while let batch = self.records().recounts(after, DIRECTORIES_AT_ONCE)
                && let Some(&(last, _)) = batch.last()
            {
                let steps = batch.into_iter().map(|(dir, recount)| self.recount(dir, recount));
                if join_all(steps).await.iter().any(Result::is_err) {
                    self.check()?;
                    self.tick().await;
                }
                after = last;
            }
        }
    }

    pub(super) fn has_recounts(&self) -> bool {
        !self.records().recounts(Ino(0), 1).is_empty()
    }

    /// Goes one step further.
    async fn recount(&self, dir: Ino, recount: Recount) -> Result<(), Refusal> {
        self.check_room_for_recount()?;
        let (records, limit) = (self.records(), self.fitness.room.batch(self.shard, RECOUNT_MAX));
        let project = records.inode(dir).map(|it| it.inner_project());
        let entries = records.entries(dir, recount.after, limit);
        let through = entries.get(limit - 1).map_or(u64::MAX, |(name, _)| name.cookie());
        let date = self.quotas.dates.borrow().of(dir);
        let told = if self.host().level().get() >= Level(9) { date } else { Poll::default() };
        let hand_down = async |(name, entry): (Name, Entry)| {
            let (ino, ask) = (entry.ino, Inherit { dir, name, ino: entry.ino, date: told });
            let mut is_done =
                ino.shard() == self.shard && records.inode(ino).is_none_or(|it| !it.has_claims());
            while !is_done
                && records.recount_of(dir) == Some(recount)
                && records.entry(dir, &ask.name) == Some(entry)
            {
                let joined = self.call_shard(ino.shard(), &ask, PEER_PATIENCE).await?;
                is_done = joined.is_none() || joined == project;
            }
            Ok::<_, Refusal>(())
        };
        try_join_all(entries.into_iter().map(hand_down)).await?;
        self.propose_dated(Command::Recount { dir, recount, through }, Some(date)).await.map(drop)
    }

    /// One at a time for each name, so that an older sighting cannot be logged after a newer one.
    pub async fn inherit(self: Rc<Self>, ask: Inherit) -> Result<Option<ProjectId>, Refusal> {
        let link = self.records().link(ask.dir, ask.name.cookie());
        self.quotas
            .transfers
            .join_or_start(&self, (ask.ino, link), self.clone().log_transfer(ask, link))
            .await
    }

    async fn log_transfer(
        self: Rc<Self>,
        Inherit { dir, name, ino, date }: Inherit,
        link: Link,
    ) -> Result<Option<ProjectId>, Refusal> {
        let Some(inode) = self.records().inode(ino) else {
            return self.confirm().await.map(|()| None);
        };
        self.check_room_for_recount()?;
        let sight = Sight { ino: dir, name: Some(name) };
        let sighting = self.call_shard(dir.shard(), &sight, PEER_PATIENCE).await?.sighting;
        let (place, from, to) = (inode.place, inode.project, sighting.project);
        let _no_new_claims = self.starving.join(ino);
        self.outwait_claims(ino).await;
        if self.records().project_of_name(&inode, link) != to
            && sighting.entry.is_some_and(|entry| entry.ino == ino)
        {
            let lost = inode.links.lost;
            let transfer = Transfer { ino, place, from, to, link, lost };
            self.propose_dated(Command::Transfer(transfer), Some(date)).await?;
        } else {
            self.confirm().await?;
        }
        Ok(self.records().inode(ino).map(|it| self.records().project_of_name(&it, link)))
    }

    /// An inode's record may grow with its project, and split its page.
    fn check_room_for_recount(&self) -> Result<(), Refusal> {
        self.fitness.room.may_go_on(self.shard).then_some(()).ok_or(Refusal::Unavailable)
    }

    async fn outwait_claims(&self, ino: Ino) {
        while self.records().inode(ino).is_some_and(|it| it.has_claims()) {
            self.inode_waits.wait(ino).await;
        }
    }
}
