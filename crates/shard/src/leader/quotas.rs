//! Judges changes by the quotas. The verdict is logged as evidence, so a retry gets the same.

use baton_wire::{
    Ino, ProjectId,
    fs::{CHUNK_MAX, Entry, Extent, Name, RenameMode},
    map::Quota,
    quota::{self, Amount, Headroom},
    restore::{Graft, Source},
    room::{self, Allowance},
    shard::{Change, Detail, Refusal},
};

use super::{Leader, coordinator::PEER_PATIENCE};
use crate::{
    peer::Sight,
    state::{
        change::{Order, Sighting},
        inode::Inode,
    },
};

/// The last of a quota's room, which only writes that are not buffered can take. Those are judged one by
/// one, whereas each file's allowance is given without regard to the others'.
const BUFFERING_ROOM: u64 = CHUNK_MAX as u64;

/// What a change would add to the quotas that cover `to`, and do not cover `from`.
struct Growth {
    from: ProjectId,
    to: ProjectId,
    amount: Amount,
}

impl Growth {
    fn new(to: ProjectId, amount: Amount) -> Self {
        Self { from: ProjectId::NONE, to, amount }
    }

    /// A tree that has no bytes left takes no new files either.
    fn exceeds(&self, quota: &Quota, used: Amount) -> bool {
        let (Amount { bytes, files }, after) = (self.amount, used + self.amount);
        let lacks_bytes = |limit| after.bytes > limit || used.bytes == limit;
        (bytes > 0 || files > 0) && quota.bytes.is_some_and(lacks_bytes)
            || files > 0 && quota.files.is_some_and(|limit| after.files > limit)
    }
}

impl Leader {
    pub(super) async fn judge_by_quotas(&self, order: &mut Order) -> Result<(), Refusal> {
        let growths = match &order.change {
            Change::Create { dir, inode, .. } => {
                let amount = Amount { bytes: inode.target.len() as u64, files: 1 };
                vec![Growth::new(self.project_in(*dir), amount)]
            }
            // These are stores into a mapping, whose program may be past hearing of an error.
            Change::Write { claim: Some(_), .. } => return Ok(()),
            Change::Flush { .. } if self.gives_allowances() => return Ok(()),
            Change::Write { ino, extents, .. } | Change::Flush { ino, extents, .. } => {
                self.growth_of_file(*ino, |inode| self.bytes_added(inode, extents))
            }
            Change::Append { ino, data, .. } => self.growth_of_file(*ino, |_| data.size()),
            Change::Rename { dir, name, to_dir, to_name, mode, .. } if dir != to_dir => {
                let Some(moved) = self.records().entry(*dir, name) else { return Ok(()) };
                let target = self.look(*to_dir, Some(to_name)).await?;
                order.evidence.sighting = Some(target).filter(|_| to_dir.shard() != self.shard);
                self.growths_of_rename(self.project_in(*dir), moved, target, *mode).await?
            }
            Change::Link { dir, ino, .. } => {
                order.evidence.crosses_quotas = self.is_across_an_edge(*dir, *ino).await?;
                return Ok(());
            }
            Change::Acquire { ino } | Change::Demand { ino } => {
                if self.project_in(*ino) != ProjectId::NONE {
                    self.await_first_accounts().await;
                }
                return Ok(());
            }
            _ => return Ok(()),
        };
        order.evidence.over_quota = self.without_room_for(&growths).await;
        if let Change::Create { dir, write, .. } = &mut order.change {
            *write &= !self.is_near_quota(*dir);
        }
        Ok(())
    }

    pub(super) async fn is_graft_over_quota(&self, graft: &Graft) -> Result<bool, Refusal> {
        let project = self.project_in(graft.dir);
        if project == ProjectId::NONE || !matches!(graft.source, Source::Links(0)) {
            return Ok(false);
        }
        let growth = Growth::new(project, self.amount_of(Some(graft.entry)).await?);
        Ok(!self.without_room_for(&[growth]).await.is_empty())
    }

    pub(super) fn gives_allowances(&self) -> bool {
        self.host().level().get() >= room::LEVEL
    }

    pub(super) fn allowance(&self, inode: &Inode) -> Allowance {
        if !self.gives_allowances() {
            return Allowance::Unlimited;
        }
        if !self.fitness.room.may_grow(self.shard) {
            return Allowance::Nothing;
        }
        if inode.project == ProjectId::NONE || !self.has_quotas() {
            return Allowance::Unlimited;
        }
        if !self.quotas.has_heard() {
            return Allowance::Bytes(0);
        }
        let uncounted = if inode.attr.nlink == 0 { inode.attr.allocated } else { 0 };
        self.headroom(inode.attr.ino).bytes.map_or(Allowance::Unlimited, |it| {
            Allowance::Bytes(it.free.saturating_sub(BUFFERING_ROOM).saturating_sub(uncounted))
        })
    }

    pub(super) fn is_near_quota(&self, ino: Ino) -> bool {
        self.has_quotas() && self.headroom(ino).bytes.is_some_and(|it| it.free < BUFFERING_ROOM)
    }

    pub(super) async fn show_headroom(&self, ino: Ino) -> Detail {
        if self.project_in(ino) != ProjectId::NONE && self.has_quotas() {
            self.await_first_accounts().await;
        }
        Detail::Headroom(self.headroom(ino))
    }

    fn headroom(&self, ino: Ino) -> Headroom {
        let quotas = self.quotas_over(self.project_in(ino));
        let left = |limit: u64, used| quota::Allowance { free: limit.saturating_sub(used), limit };
        Headroom {
            bytes: quotas.iter().filter_map(|(it, used)| Some(left(it.bytes?, used.bytes))).min(),
            files: quotas.iter().filter_map(|(it, used)| Some(left(it.files?, used.files))).min(),
        }
    }

    /// Room may just have been made on another shard, so it looks again before it refuses.
    async fn without_room_for(&self, growths: &[Growth]) -> Vec<ProjectId> {
        if growths.iter().all(|growth| growth.to == ProjectId::NONE) {
            return Vec::new();
        }
        let is_refused = |growth: &&Growth| {
            let (left, entered) = (self.quotas_over(growth.from), self.quotas_over(growth.to));
            entered.iter().any(|it| !left.contains(it) && growth.exceeds(&it.0, it.1))
        };
        self.await_first_accounts().await;
        if !growths.iter().any(|growth| is_refused(&growth)) {
            return Vec::new();
        }
        self.refresh_accounts().await;
        growths.iter().filter(is_refused).map(|growth| growth.to).collect()
    }

    fn growth_of_file(&self, ino: Ino, added: impl FnOnce(&Inode) -> u64) -> Vec<Growth> {
        let inode = self.records().inode(ino).filter(|it| it.project != ProjectId::NONE);
        Vec::from_iter(inode.map(|inode| {
            // An orphan is in no count, but must not grow without end.
            let bytes = match added(&inode) {
                added @ 1.. if inode.attr.nlink == 0 => added.saturating_add(inode.attr.allocated),
                added => added,
            };
            Growth::new(inode.project, Amount { bytes, files: 0 })
        }))
    }

    /// How much of these extents lies over holes, or beyond the end.
    fn bytes_added(&self, inode: &Inode, extents: &[Extent]) -> u64 {
        let mut ranges = Vec::from_iter(extents.iter().map(|it| (it.offset, it.end())));
        ranges.sort_unstable();
        let (attr, mut added, mut reached) = (&inode.attr, 0, 0);
        for (from, to) in ranges {
            let (from, to) = (from.max(reached), to.max(reached));
            let covered = if from >= attr.size || attr.allocated == attr.size {
                to.min(attr.size).saturating_sub(from)
            } else {
                let old = self
                    .records()
                    .extents(attr.ino, from, to, usize::MAX)
                    .into_iter()
                    .chain(self.records().extent_before(attr.ino, from));
                old.filter_map(|it| it.clip(from, to)).map(|it| it.data.size()).sum()
            };
            (added, reached) = (added + (to - from - covered), to);
        }
        added
    }

    /// A directory counts as one file here, since nobody knows what is below it.
    async fn growths_of_rename(
        &self,
        from: ProjectId,
        moved: Entry,
        Sighting { entry: other, project: to, .. }: Sighting,
        mode: RenameMode,
    ) -> Result<Vec<Growth>, Refusal> {
        if from == to {
            return Ok(Vec::new());
        }
        let (moved, other) = (self.amount_of(Some(moved)).await?, self.amount_of(other).await?);
        let mut growths = vec![Growth { from, to, amount: moved - other }];
        if mode == RenameMode::Exchange {
            growths.push(Growth { from: to, to: from, amount: other - moved });
        }
        Ok(growths)
    }

    /// A file is in one project, whatever names it has. During a recount, two in one tree may differ.
    async fn is_across_an_edge(&self, dir: Ino, ino: Ino) -> Result<bool, Refusal> {
        let differ = async || {
            let projects = [self.look(ino, None).await?.project, self.project_in(dir)];
            let [file, dir] = projects.map(|it| self.map.get().quotas.get(&it).copied());
            Ok::<_, Refusal>(file != dir)
        };
        if !differ().await? {
            return Ok(false);
        }
        self.refresh_accounts().await;
        Ok(!self.is_any_counting() && differ().await?)
    }

    fn project_in(&self, ino: Ino) -> ProjectId {
        self.records().inode(ino).map_or(ProjectId::NONE, |inode| inode.inner_project())
    }

    async fn amount_of(&self, entry: Option<Entry>) -> Result<Amount, Refusal> {
        let Some(Entry { ino, .. }) = entry else { return Ok(Amount::default()) };
        Ok(self.look(ino, None).await?.attr.as_ref().map(Amount::of).unwrap_or_default())
    }

    async fn look(&self, ino: Ino, name: Option<&Name>) -> Result<Sighting, Refusal> {
        if ino.shard() == self.shard {
            return Ok(Sighting::of(self.records(), self.records().inode(ino), name));
        }
        let sight = Sight { ino, name: name.cloned() };
        Ok(self.call_shard(ino.shard(), &sight, PEER_PATIENCE).await?.sighting)
    }
}
