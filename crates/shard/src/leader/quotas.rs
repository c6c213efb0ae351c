//! Judges changes by the quotas. The verdict is logged as evidence, so a retry gets the same.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use baton_usage::Accountant;
use baton_wire::{
    Ino, Level, ProjectId,
    audit::Locate,
    fs::{CHUNK_MAX, Entry, Extent, Kind, Name, RenameMode},
    map::Quota,
    quota::{self, Amount, Growth, Headroom},
    restore::{Graft, Source},
    room::Allowance,
    shard::{Change, Detail, Refusal},
};

use super::{Leader, accounts::Figures, coordinator::PEER_PATIENCE, reservations::Ruling};
use crate::{
    peer::Sight,
    state::{
        change::{Ancestry, Order, Sighting},
        inode::Inode,
    },
};

/// The last of a quota's room, which only writes that are not buffered can take. Those are judged one by
/// one, whereas each file's allowance is given without regard to the others'.
const BUFFERING_ROOM: u64 = CHUNK_MAX as u64;
/// How long a link waits for a recount to reach a name of its file. Its directory is locked meanwhile, and other
/// trees' recounts may never end. A program can always copy the file instead.
const LINK_PATIENCE: Duration = Duration::from_secs(5);
/// How long a directory that is moved in is added up for. The mover's kernel holds its other moves back meanwhile.
const WEIGHING_MAX: Duration = Duration::from_secs(3);

impl Leader {
    pub(super) async fn judge_by_quotas(
        self: &Rc<Self>,
        order: &mut Order,
    ) -> Result<Ruling, Refusal> {
        match &order.change {
            Change::Link { dir, ino, .. } => {
                order.evidence.crosses_quotas = self.is_across_an_edge(*dir, *ino).await?;
            }
            Change::Acquire { ino } | Change::Demand { ino }
                if self.project_in(*ino) != ProjectId::NONE =>
            {
                self.await_first_accounts().await;
            }
            _ => {}
        }
        let is_move = matches!(order.change, Change::Rename { .. });
        let ruling = self.rule_on(async || self.growths_of(order).await, is_move).await?;
        order.evidence.over_quota.clone_from(&ruling.lacking);
        if let Change::Create { dir, write, .. } = &mut order.change {
            *write &= !self.is_near_quota(*dir);
        }
        Ok(ruling)
    }

    async fn growths_of(&self, order: &mut Order) -> Result<Vec<Growth>, Refusal> {
        Ok(match &order.change {
            Change::Create { dir, inode, .. } => {
                let amount = Amount { bytes: inode.target.len() as u64, files: 1 };
                vec![Growth::new(
                    self.project_in(*dir),
                    amount,
                    order.evidence.home.unwrap_or(self.shard),
                )]
            }
            // These are stores into a mapping, whose program may be past hearing of an error.
            Change::Write { claim: Some(_), .. } => Vec::new(),
            Change::Flush { .. } => Vec::new(),
            Change::Write { ino, extents, .. } => {
                self.growth_of_file(*ino, |inode| self.bytes_added(inode, extents))
            }
            Change::Append { ino, data, .. } => self.growth_of_file(*ino, |_| data.size()),
            // It reserves nothing, but is how a program asks whether its stores into a mapping will fit.
            Change::Grow { ino, size, from, .. } => {
                self.growth_of_file(*ino, |inode| size.saturating_sub(inode.attr.size.max(*from)))
            }
            Change::Rename { dir, to_dir, to_name, mode, .. } => {
                let Some(moved) = self.moved_by(&order.change) else {
                    return Ok(Vec::new());
                };
                let target = self.look(*to_dir, Some(to_name)).await?;
                order.evidence.sighting = Some(target).filter(|_| to_dir.shard() != self.shard);
                self.growths_of_rename(self.project_in(*dir), moved, target, *mode).await?
            }
            _ => Vec::new(),
        })
    }

    /// A refusal waits for recounts, which may put the change under other quotas than it was weighed for.
    async fn rule_on(
        self: &Rc<Self>,
        mut weigh: impl AsyncFnMut() -> Result<Vec<Growth>, Refusal>,
        arrives_whole: bool,
    ) -> Result<Ruling, Refusal> {
        let ends = |growths: &[Growth]| Vec::from_iter(growths.iter().map(|it| (it.from, it.to)));
        let growths = weigh().await?;
        let judged = ends(&growths);
        let ruling = self.find_room(growths, arrives_whole).await?;
        if !ruling.lacking.is_empty() && ends(&weigh().await?) != judged {
            // The sender's retry is judged afresh.
            return Err(Refusal::Unavailable);
        }
        Ok(ruling)
    }

    /// What the change would take to another directory.
    pub(super) fn moved_by(&self, change: &Change) -> Option<Entry> {
        match change {
            Change::Rename { dir, name, to_dir, .. } if dir != to_dir => {
                self.records().entry(*dir, name)
            }
            _ => None,
        }
    }

    pub(super) async fn judge_graft(self: &Rc<Self>, graft: &Graft) -> Result<Ruling, Refusal> {
        let project = || self.project_in(graft.dir);
        if project() == ProjectId::NONE || !matches!(graft.source, Source::Links(0)) {
            return Ok(Ruling::default());
        }
        let attr = self.look(graft.entry.ino, None).await?.attr;
        let amount = attr.as_ref().map(Amount::of).unwrap_or_default();
        let weigh = async || Ok(vec![Growth::new(project(), amount, graft.entry.ino.shard())]);
        self.rule_on(weigh, true).await
    }

    pub(super) fn allowance(&self, inode: &Inode) -> Allowance {
        if !self.fitness.room.may_grow(self.shard) {
            return Allowance::Nothing;
        }
        if inode.project == ProjectId::NONE || !self.has_quotas() {
            return Allowance::Unlimited;
        }
        if !self.quotas.has_heard() {
            return Allowance::Bytes(0);
        }
        let uncounted = self.uncounted(inode);
        self.headroom(inode.attr.ino, Figures::Feared).bytes.map_or(Allowance::Unlimited, |it| {
            let share = it.free / (self.unheard_shards() + 1);
            Allowance::Bytes(share.saturating_sub(BUFFERING_ROOM).saturating_sub(uncounted))
        })
    }

    pub(super) fn is_near_quota(&self, ino: Ino) -> bool {
        self.has_quotas()
            && self.headroom(ino, Figures::Known).bytes.is_some_and(|it| it.free < BUFFERING_ROOM)
    }

    pub(super) async fn show_headroom(&self, ino: Ino) -> Detail {
        if self.project_in(ino) != ProjectId::NONE && self.has_quotas() {
            self.await_recent_accounts().await;
        }
        Detail::Headroom(self.headroom(ino, Figures::Known))
    }

    fn headroom(&self, ino: Ino, figures: Figures) -> Headroom {
        let quotas = self.quotas_over(self.project_in(ino), figures);
        let left = |limit: u64, used| quota::Allowance { free: limit.saturating_sub(used), limit };
        Headroom {
            bytes: quotas.iter().filter_map(|(it, used)| Some(left(it.bytes?, used.bytes))).min(),
            files: quotas.iter().filter_map(|(it, used)| Some(left(it.files?, used.files))).min(),
        }
    }

    /// The figures here can only let a change in, since room may just have been made on another shard.
    /// Nor do they do for a file that arrives whole, which may be of any size.
    async fn find_room(
        self: &Rc<Self>,
        mut growths: Vec<Growth>,
        arrives_whole: bool,
    ) -> Result<Ruling, Refusal> {
        growths.retain(|it| it.to != ProjectId::NONE && it.amount != Amount::default());
        if growths.is_empty() || !self.has_quotas() {
            return Ok(Ruling::default());
        }
        let entered = |it: &Growth| self.quotas_entered(it.from, it.to).into_iter();
        let exceeds = |growth: &Growth| {
            let feared = Growth { amount: growth.amount * (self.unheard_shards() + 1), ..*growth };
            entered(growth).any(|it| feared.exceeds(&it.0, it.1))
        };
        self.await_first_accounts().await;
        let is_in_doubt = |it| exceeds(it) || arrives_whole && entered(it).next().is_some();
        if self.quotas.has_heard() && !growths.iter().any(is_in_doubt) {
            return Ok(Ruling::default());
        }
        self.reserve(growths, arrives_whole).await
    }

    fn growth_of_file(&self, ino: Ino, added: impl FnOnce(&Inode) -> u64) -> Vec<Growth> {
        let inode = self.records().inode(ino).filter(|it| it.project != ProjectId::NONE);
        Vec::from_iter(inode.map(|inode| {
            let bytes = match added(&inode) {
                0 => 0,
                added => added.saturating_add(self.uncounted(&inode)),
            };
            Growth::new(inode.project, Amount { bytes, files: 0 }, self.shard)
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

    async fn growths_of_rename(
        &self,
        from: ProjectId,
        moved: Entry,
        Sighting { entry: other, project: to, .. }: Sighting,
        mode: RenameMode,
    ) -> Result<Vec<Growth>, Refusal> {
        if from == to || other == Some(moved) {
            return Ok(Vec::new());
        }
        let growth = async |Entry { ino, kind }, from, to| {
            let Sighting { attr, project, .. } = self.look(ino, None).await?;
            let amount = attr.as_ref().map(Amount::of).unwrap_or_default();
            let is_linked = kind != Kind::Dir && attr.is_some_and(|it| it.nlink > 1);
            // Its other names may have it counted where it goes, or keep it counted where it was.
            let (from, freed) =
                if is_linked { (project, Amount::default()) } else { (from, amount) };
            Ok::<_, Refusal>((Growth { from, to, amount, shard: ino.shard() }, freed))
        };
        let (mut forth, leaving) = growth(moved, from, to).await?;
        // What an exchange frees cannot be known in full, and no move may be refused that fits.
        let swaps_trees =
            mode == RenameMode::Exchange && other.is_some_and(|it| it.kind == Kind::Dir);
        if moved.kind == Kind::Dir && !swaps_trees {
            forth.amount = forth.amount + self.weigh(moved.ino, from, to).await?;
        }
        let Some(other) = other else { return Ok(vec![forth]) };
        let (back, displaced) = growth(other, to, from).await?;
        let mut growths = vec![Growth { amount: forth.amount - displaced, ..forth }];
        if mode == RenameMode::Exchange {
            growths.push(Growth { amount: back.amount - leaving, ..back });
        }
        Ok(growths)
    }

    /// The least that the directory's contents would add, if it enters a quota. Before level 9 not every shard would say.
    async fn weigh(&self, dir: Ino, from: ProjectId, to: ProjectId) -> Result<Amount, Refusal> {
        if to == ProjectId::NONE || self.host().level().get() < Level(9) {
            return Ok(Amount::default());
        }
        self.await_first_accounts().await;
        if self.quotas_entered(from, to).is_empty() {
            return Ok(Amount::default());
        }
        let deadline = self.host().now() + WEIGHING_MAX;
        let weight = Accountant::weigh(self.rpc.clone(), self.map.clone(), dir, deadline);
        weight.await.map_err(|_| Refusal::Unavailable)
    }

    /// Those over `to` that are not over `from`, each with what may count against it.
    fn quotas_entered(&self, from: ProjectId, to: ProjectId) -> Vec<(Quota, Amount)> {
        let left = self.quotas_over(from, Figures::Feared);
        let mut entered = self.quotas_over(to, Figures::Feared);
        entered.retain(|it| left.iter().all(|left| left.0 != it.0));
        entered
    }

    /// Whether the file has no name under the directory's quota. During a recount, two in one tree may differ.
    async fn is_across_an_edge(&self, dir: Ino, ino: Ino) -> Result<bool, Refusal> {
        let differ = async || {
            let named = self.projects_of_names(ino).await?;
            let quota = |project| self.map.get().quotas.get(&project).copied();
            Ok::<_, Refusal>(
                !named.is_empty()
                    && named.into_iter().all(|it| quota(it) != quota(self.project_in(dir))),
            )
        };
        let (give_up, mut was_counting) = (self.host().now() + LINK_PATIENCE, true);
        while differ().await? {
            self.refresh_accounts().await;
            if !differ().await? {
                break;
            }
            // One shard can report the end of its part of a recount before the next reports the start of its own.
            let is_counting = self.is_any_counting();
            let is_calm = !std::mem::replace(&mut was_counting, is_counting) && !is_counting;
            if let Some(lie_apart) = self.lie_apart(dir, ino).await? {
                return Ok(lie_apart);
            }
            if is_calm || self.host().now() > give_up {
                return differ().await;
            }
        }
        Ok(false)
    }

    /// Goes by ancestors, since projects lag in a recount. `None` if that cannot tell: a file knows only its last name.
    async fn lie_apart(&self, dir: Ino, ino: Ino) -> Result<Option<bool>, Refusal> {
        let has_one_name = self.look(ino, None).await?.attr.is_some_and(|it| it.nlink == 1);
        // The tree may move between the two walks, but then they share a directory all the same.
        let ways = futures::future::join(self.way_to_top(dir), self.way_to_top(ino)).await;
        let lie_apart = ways.0.zip(ways.1).map(|(one, other)| one.is_disjoint(&other));
        Ok(lie_apart.filter(|lie_apart| !lie_apart || has_one_name))
    }

    /// An inode and its ancestors, up to the first that has a quota, or the root.
    async fn way_to_top(&self, mut ino: Ino) -> Option<BTreeSet<Ino>> {
        let locate = async |ino: Ino, cookie| {
            self.map.ask_leader(ino.shard(), &Locate { ino, cookie }).await
        };
        let (mut way, mut place) = (BTreeSet::from([ino]), locate(ino, None).await?.place);
        while ino != Ino::ROOT && self.map.get().quota_on(ino).is_none() {
            let (dir, cookie) = place?;
            let found = locate(dir, Some(cookie)).await?;
            if found.child?.1.ino != ino || !way.insert(dir) || way.len() > Ancestry::DEPTH_MAX {
                return None;
            }
            (ino, place) = (dir, found.place);
        }
        Some(way)
    }

    async fn projects_of_names(&self, ino: Ino) -> Result<Vec<ProjectId>, Refusal> {
        if ino.shard() == self.shard {
            return Ok(self
                .records()
                .inode(ino)
                .map(|it| it.projects_of_names())
                .unwrap_or_default());
        }
        let sighted =
            self.call_shard(ino.shard(), &Sight { ino, name: None }, PEER_PATIENCE).await?;
        Ok(sighted.named_in.into_iter().chain([sighted.sighting.project]).collect())
    }

    fn project_in(&self, ino: Ino) -> ProjectId {
        self.records().inode(ino).map_or(ProjectId::NONE, |inode| inode.inner_project())
    }

    async fn look(&self, ino: Ino, name: Option<&Name>) -> Result<Sighting, Refusal> {
        if ino.shard() == self.shard {
            return Ok(Sighting::of(self.records(), self.records().inode(ino), name));
        }
        let sight = Sight { ino, name: name.cloned() };
        Ok(self.call_shard(ino.shard(), &sight, PEER_PATIENCE).await?.sighting)
    }
}
