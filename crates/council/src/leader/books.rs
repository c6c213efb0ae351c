//! What the council's leader knows of the room under quotas: the shards' reports, and its own reservations.
//! None of it is logged.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_host::Time;
use baton_wire::{
    Life, ProjectId, ShardId,
    map::ClusterMap,
    quota::{
        Accounts, Amount, Growth, Orphans, Poll, ShareAccounts, Shared, Shifts, Ticket, add_to,
    },
};

/// How long a refusal waits for recounts that have no date, or a later one than its own. Those may never end.
const RECOUNT_PATIENCE: Duration = Duration::from_secs(2);

pub struct Books {
    reports: BTreeMap<ShardId, Report>,
    sum: Accounts,
    last_poll: Poll,
    /// The latest poll that each shard has yet to answer.
    unanswered: BTreeMap<ShardId, Poll>,
    /// Those among them that have not been told.
    pub to_nudge: Vec<(ShardId, Poll)>,
    reservations: BTreeMap<(ShardId, Ticket), Reservation>,
    /// The last is the next that all shards must answer before any room is given. Their answers to a first
    /// poll show that earlier leaders' reservations have ended, and those to a second what they took.
    roll_calls: Vec<Option<Poll>>,
}

#[derive(Default)]
struct Report {
    index: u64,
    accounts: Accounts,
    orphans: Orphans,
    shifts: Shifts,
    answered: Poll,
}

struct Reservation {
    growths: Vec<Growth>,
    is_move: bool,
    /// `None` once that has passed.
    awaits_recounts_until: Option<Time>,
    /// The first poll after the request. It waits for every move of an earlier date to be counted.
    date: Poll,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    /// It can be refused only by the answers to this poll.
    Asked(Poll),
    Held,
    /// The change is over. Its room is held until the answers to this poll show what it took, and what it moved in has been counted.
    Ended(Poll),
}

impl Books {
    pub fn new(life: Life, term: u64) -> Self {
        let (reports, sum, unanswered, to_nudge, reservations) = Default::default();
        // A refounded council's terms start again, but shards remember the old one's polls.
        let last_poll = Poll { term: u64::from(life.0) << 48 | term, number: 0 };
        Self {
            reports,
            sum,
            last_poll,
            unanswered,
            to_nudge,
            reservations,
            roll_calls: vec![None; 2],
        }
    }

    pub fn enter(&mut self, map: &ClusterMap, report: ShareAccounts) {
        let ShareAccounts { shard, index, accounts, answers, under_way, orphans, shifts, .. } =
            report;
        if !map.shards.contains_key(&shard) {
            return;
        }
        let kept = self.reports.entry(shard).or_default();
        kept.answered = kept.answered.max(answers);
        if self.unanswered.get(&shard).is_some_and(|poll| *poll <= kept.answered) {
            self.unanswered.remove(&shard);
        }
        if kept.index <= index {
            (kept.index, kept.orphans, kept.shifts) = (index, orphans, shifts.clone());
            kept.accounts.outer.keys().for_each(|project| _ = self.sum.outer.remove(project));
            self.sum.merge(&accounts);
            self.sum.deduct(&std::mem::replace(&mut kept.accounts, accounts));
            self.sum.is_counting = self.reports.values().any(|it| it.accounts.is_counting);
        }

        let (poll, mut charged) = (self.next_poll(), Vec::new());
        self.reservations.retain(
            |(judge, ticket),
             Reservation { growths, is_move, awaits_recounts_until: until, date, stage }| {
                let is_over = *judge == shard && under_way.has_ended(*ticket);
                match *stage {
                    Stage::Asked(_) => {
                        // The recount may have been handed to a shard that has answered already.
                        let helps = |shift| makes_room(&self.sum, shift, growths, *is_move);
                        if until.is_some() && may_make_room(&self.sum, &shifts, growths, *is_move)
                            || shifts.dates.iter().any(|(shift, it)| *it < *date && helps(*shift))
                        {
                            *stage = Stage::Asked(poll);
                        }
                        !is_over
                    }
                    Stage::Held if is_over => {
                        *stage = Stage::Ended(poll);
                        charged.extend(growths.iter().map(|it| it.shard));
                        true
                    }
                    Stage::Held => true,
                    Stage::Ended(poll) => growths.iter().any(|it| {
                        let enters = |&(from, to): &_| {
                            let entered = self.sum.entered(it.from, it.to);
                            self.sum.entered(from, to).iter().any(|it| entered.contains(it))
                        };
                        let mut recounts = self.reports.values().flat_map(|it| &it.shifts.dates);
                        self.reports.get(&it.shard).is_some_and(|report| report.answered < poll)
                            || *is_move && recounts.any(|(shift, at)| *at < poll && enters(shift))
                    }),
                }
            },
        );
        self.ask(charged, poll);
    }

    pub fn share_with(&self, map: &ClusterMap, shard: ShardId) -> Shared {
        let mut others = self.sum.clone();
        self.reports.get(&shard).inspect(|own| others.deduct(&own.accounts));
        let is_whole = self.reports.len() == map.shards.len();
        Shared { others, is_whole, poll: self.unanswered.get(&shard).copied() }
    }

    /// Holds the room, or gives the projects that lack it. `None` until enough is known.
    pub fn reserve(
        &mut self,
        map: &ClusterMap,
        key: (ShardId, Ticket),
        growths: &[Growth],
        is_move: bool,
        now: Time,
    ) -> Option<Vec<ProjectId>> {
        // Shards then send no reports.
        if map.quotas.is_empty() {
            return Some(Vec::new());
        }
        let date = self.next_poll();
        let asked = Reservation {
            growths: growths.to_vec(),
            awaits_recounts_until: Some(now + RECOUNT_PATIENCE),
            is_move,
            date,
            stage: Stage::Asked(date),
        };
        let reservation = self.reservations.entry(key).or_insert(asked);
        reservation.awaits_recounts_until.take_if(|until| *until < now);
        let Stage::Asked(poll) = reservation.stage else {
            return Some(Vec::new());
        };
        if !self.call_roll(map) {
            return None;
        }
        let used = self.sum.totals();
        let held = self.with_reservations(used.clone());
        let tight =
            BTreeSet::from_iter(growths.iter().flat_map(|it| self.exceeded(map, it, &held)));
        if tight.is_empty() {
            self.reservations.entry(key).and_modify(|it| it.stage = Stage::Held);
            return Some(Vec::new());
        }
        let mut late = self.may_have_made_room(&tight, poll);
        // A directory that has just been moved in may be on a shard that has reported nothing of the quota.
        let may_recount =
            |it: &Report| is_move || may_make_room(&self.sum, &it.shifts, growths, false);
        let recounting =
            self.reports.iter().filter(|(_, it)| it.answered < poll && may_recount(it));
        late.extend(recounting.map(|(shard, _)| *shard));
        if !late.is_empty() {
            self.ask(late, poll);
            return None;
        }
        // If only reservations are in the way, their changes may yet fail.
        let lacking = growths.iter().filter(|it| !self.exceeded(map, it, &used).is_empty());
        Some(Vec::from_iter(lacking.map(|it| it.to))).filter(|it| !it.is_empty())
    }

    /// True once that is done.
    fn call_roll(&mut self, map: &ClusterMap) -> bool {
        while let Some(begun) = self.roll_calls.pop() {
            let poll = begun.unwrap_or_else(|| self.next_poll());
            let is_late = |it: &ShardId| self.reports.get(it).is_none_or(|it| it.answered < poll);
            let late = Vec::from_iter(map.shards.keys().copied().filter(is_late));
            if !late.is_empty() {
                self.roll_calls.push(Some(poll));
                self.ask(late, poll);
                return false;
            }
        }
        true
    }

    fn with_reservations(
        &self,
        mut totals: BTreeMap<ProjectId, Amount>,
    ) -> BTreeMap<ProjectId, Amount> {
        let (mut moves, all) = (BTreeMap::new(), self.reservations.values());
        for growth in
            all.filter(|it| !matches!(it.stage, Stage::Asked(_))).flat_map(|it| &it.growths)
        {
            add_to(&mut moves, (growth.from, growth.to), growth.amount);
        }
        for ((from, to), amount) in moves {
            self.sum.entered(from, to).into_iter().for_each(|it| add_to(&mut totals, it, amount));
        }
        totals
    }

    fn exceeded(
        &self,
        map: &ClusterMap,
        growth: &Growth,
        totals: &BTreeMap<ProjectId, Amount>,
    ) -> Vec<ProjectId> {
        let mut projects = self.sum.entered(growth.from, growth.to);
        projects.retain(|project| {
            let used = totals.get(project).copied().unwrap_or_default();
            map.quotas.get(project).is_some_and(|quota| growth.exceeds(quota, used))
        });
        projects
    }

    /// The shards that have something under these quotas, and have not answered the poll.
    fn may_have_made_room(&self, quotas: &BTreeSet<ProjectId>, poll: Poll) -> Vec<ShardId> {
        let is_inside =
            |it: &&ProjectId| self.sum.lineage(**it).iter().any(|it| quotas.contains(it));
        let inside = BTreeSet::from_iter(self.sum.outer.keys().filter(is_inside).chain(quotas));
        let has_any = |Accounts { used, outer, .. }: &Accounts| {
            inside.iter().any(|it| used.contains_key(it) || outer.contains_key(it))
        };
        let may_be_closed = |Orphans { projects, checked_for }: &Orphans| {
            *checked_for < poll && projects.iter().any(|it| inside.contains(it))
        };
        let late = self.reports.iter().filter(|(_, it)| {
            it.answered < poll && has_any(&it.accounts) || may_be_closed(&it.orphans)
        });
        late.map(|(shard, _)| *shard).collect()
    }

    /// A shard that owes an earlier answer hears of this poll in the reply to that.
    fn ask(&mut self, shards: Vec<ShardId>, poll: Poll) {
        for shard in shards {
            let owed = self.unanswered.entry(shard).or_insert_with(|| {
                self.to_nudge.push((shard, poll));
                poll
            });
            *owed = poll.max(*owed);
        }
    }

    fn next_poll(&mut self) -> Poll {
        self.last_poll.number += 1;
        self.last_poll
    }
}

fn may_make_room(sum: &Accounts, shifts: &Shifts, growths: &[Growth], is_move: bool) -> bool {
    shifts.has_unknown || shifts.between.iter().any(|it| makes_room(sum, *it, growths, is_move))
}

/// Whether this recount takes anything out of the growths' quotas, or may bring in what is being moved.
fn makes_room(
    sum: &Accounts,
    (from, to): (ProjectId, ProjectId),
    growths: &[Growth],
    is_move: bool,
) -> bool {
    let enters = |from, to| {
        let entered = sum.entered(from, to);
        growths.iter().flat_map(|it| sum.entered(it.from, it.to)).any(|it| entered.contains(&it))
    };
    enters(to, from) || is_move && enters(from, to)
}
