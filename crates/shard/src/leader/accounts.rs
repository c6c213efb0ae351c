//! Shares the shard's counts of what projects take, and keeps the other shards'.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    time::Duration,
};

use baton_host::{Signal, Time};
use baton_wire::{
    Ino, Level, ProjectId,
    fs::Kind,
    map::Quota,
    quota::{
        self, Accounts, Amount, AuditAccounts, Audited, GetAccounts, Poll, ShareAccounts, Shared,
        Shifts, Statement, Ticket, UnderWay, add_to,
    },
    shard::Refusal,
};

use super::{Leader, held_orphans::HeldOrphans, recounts::Dates, waits::Flights};
use crate::state::{inode::Inode, links::Link, records::Space};

/// How much longer a shard waits with its next report if its own counts stand still.
const IDLE_GAP: Duration = Duration::from_secs(1);
const COUNCIL_PATIENCE: Duration = Duration::from_secs(1);
const INTENT_POLL: Duration = Duration::from_millis(5);
const AUDIT_PAGE: usize = 1024;

#[derive(Clone, Copy)]
pub enum Figures {
    Known,
    /// Each shard that has not been heard of has grown as much as this one. So each keeps to its share.
    Feared,
}

#[derive(Default)]
pub struct Quotas {
    others: RefCell<Accounts>,
    /// For each project, those that lie inside it.
    inner: RefCell<BTreeMap<ProjectId, Vec<ProjectId>>>,
    /// When those figures were asked for, once some have been whole.
    asked_at: Cell<Option<Time>>,
    heard: Signal,
    /// This shard's counts in the report that brought the last whole figures.
    told: RefCell<Option<BTreeMap<ProjectId, Amount>>>,
    /// When the first report after that was sent.
    unanswered_since: Cell<Option<Time>>,
    is_report_due: Cell<bool>,
    /// Notified when that is set.
    pub recharged: Signal,
    /// The latest that the council has told of.
    pub poll: Cell<Poll>,
    pub answered: Cell<Poll>,
    pub under_way: RefCell<UnderWay>,
    /// Those that the council has ruled on, each with the latest of its terms that was known then.
    pub granted: RefCell<BTreeMap<Ticket, u64>>,
    /// Kept until the council has heard of them after they have ended.
    pub shifts: RefCell<Shifts>,
    pub dates: RefCell<Dates>,
    pub held_orphans: RefCell<HeldOrphans>,
    pub transfers: Flights<(Ino, Link), Option<ProjectId>>,
}

impl Quotas {
    pub fn report_soon(&self) {
        self.is_report_due.set(true);
        self.recharged.notify();
    }

    pub fn council_term(&self) -> u64 {
        self.poll.get().term
    }

    pub fn has_heard(&self) -> bool {
        self.asked_at.get().is_some()
    }

    fn learn(&self, Shared { mut others, is_whole, .. }: Shared, asked_at: Time) {
        // A new leader of the council must not make room that is not there.
        if !is_whole {
            let old = self.others.take();
            for (project, Amount { bytes, files }) in old.used {
                let used = others.used.entry(project).or_default();
                *used = Amount { bytes: used.bytes.max(bytes), files: used.files.max(files) };
            }
            others.outer = old.outer.into_iter().chain(others.outer).collect();
        }
        let mut inner = BTreeMap::<_, Vec<_>>::new();
        for &project in others.outer.keys() {
            for outer in others.lineage(project).into_iter().skip(1) {
                inner.entry(outer).or_default().push(project);
            }
        }
        self.inner.replace(inner);
        self.others.replace(others);
        self.asked_at.set((is_whole || self.has_heard()).then_some(asked_at));
        self.heard.notify();
    }
}

impl Leader {
    pub(super) async fn share_accounts(self: Rc<Self>) {
        let quotas = &self.quotas;
        loop {
            self.map.changed().until(|| self.has_quotas()).await;
            quotas.is_report_due.set(false);
            let _or_else_next_time = self.host().timeout(IDLE_GAP, self.answer_poll()).await;
            let (Ok(report), asked_at) = (self.own_report(), self.host().now()) else { return };
            let idle_since = (!self.has_recounts()).then(|| self.records().last_recount());
            quotas.dates.borrow_mut().set_aside(|dir| self.records().recount_of(dir).is_none());
            quotas.unanswered_since.update(|since| since.or(Some(asked_at)));
            quotas.told.borrow_mut().get_or_insert_with(|| report.accounts.used.clone());
            let shared = self.map.council().call(&report).await;
            quotas.dates.borrow_mut().forget_ended();
            if shared.is_whole {
                quotas.told.replace(Some(report.accounts.used));
                quotas.unanswered_since.set(None);
            }
            if idle_since == Some(self.records().last_recount()) {
                quotas.shifts.take();
            }
            shared.poll.into_iter().for_each(|poll| self.hear_poll(poll));
            quotas.learn(shared, asked_at);
            self.host().sleep(self.report_gap()).await;
            let is_due = quotas.recharged.until(|| quotas.is_report_due.get());
            let _either_way = self.host().timeout(IDLE_GAP, is_due).await;
        }
    }

    pub fn hear_poll(&self, poll: Poll) {
        self.quotas.poll.update(|latest| latest.max(poll));
        self.quotas.report_soon();
    }

    /// Waits until the counts have every change that has been answered. A transaction's answer does not
    /// wait for its participants.
    async fn answer_poll(&self) {
        let poll = self.quotas.poll.get();
        // A new leader of the council knows nothing of the room that the last one gave.
        let holds_old_room = self.quotas.granted.borrow().values().any(|term| *term < poll.term);
        if poll <= self.quotas.answered.get() || holds_old_room || self.confirm().await.is_err() {
            return;
        }
        for (txn, _) in self.records().intents() {
            while self.records().intent(txn).is_some() {
                self.host().sleep(INTENT_POLL).await;
            }
        }
        self.quotas.answered.set(poll);
    }

    pub(super) fn own_report(&self) -> Result<ShareAccounts, Refusal> {
        let accounts = self.own_accounts();
        let is_gone = |top| self.directory(top).is_none_or(|it| it.attr.nlink == 0);
        let tops = self.records().tops().projects.into_iter();
        let gone = tops.filter_map(|(top, project)| is_gone(top).then_some(project)).collect();
        // A damaged table shows no directory.
        self.check()?;
        let answers = self.quotas.answered.get();
        let mut under_way = self.quotas.under_way.borrow().clone();
        // That ends the reservations of earlier leaders.
        under_way.last.term = self.term;
        let orphans = self.quotas.held_orphans.borrow().summary();
        let shifts = {
            let mut known = self.quotas.shifts.borrow_mut();
            known.has_unknown |= known.between.is_empty() && self.has_recounts();
            let is_dated = self.host().level().get() >= Level(9);
            let dates = is_dated.then(|| self.quotas.dates.borrow().earliest());
            Shifts { dates: dates.unwrap_or_default(), ..known.clone() }
        };
        let (shard, index) = (self.shard, self.group.applied());
        Ok(ShareAccounts { shard, index, accounts, gone, answers, under_way, orphans, shifts })
    }

    pub(super) fn has_quotas(&self) -> bool {
        !self.map.get().quotas.is_empty()
    }

    /// The quotas that cover a project, each with what counts against it.
    pub(super) fn quotas_over(&self, project: ProjectId, figures: Figures) -> Vec<(Quota, Amount)> {
        let (map, lineage) = (self.map.get(), self.quotas.others.borrow().lineage(project));
        let with_total = |it| Some((*map.quotas.get(&it)?, self.total_of(it, figures)));
        lineage.into_iter().filter_map(with_total).collect()
    }

    /// What a project takes, with those inside it.
    pub(super) fn total_of(&self, project: ProjectId, figures: Figures) -> Amount {
        let (others, inner) = (self.quotas.others.borrow(), self.quotas.inner.borrow());
        let (told, unheard) = (self.quotas.told.borrow(), self.unheard_shards());
        let told = told.as_ref().filter(|_| matches!(figures, Figures::Feared));
        let add = |sum, project: &ProjectId| {
            let count_in =
                |used: &BTreeMap<_, Amount>| used.get(project).copied().unwrap_or_default();
            let held = self.quotas.held_orphans.borrow().used_by(*project);
            let own = held + self.records().used_by(*project);
            sum + count_in(&others.used) + own + (own - told.map_or(own, count_in)) * unheard
        };
        inner.get(&project).into_iter().flatten().chain([&project]).fold(Amount::default(), add)
    }

    /// How many may be taking room without this one's knowledge, because the council's answer is overdue.
    pub(super) fn unheard_shards(&self) -> u64 {
        let is_overdue = |since| self.host().now() > since + self.report_gap();
        match self.quotas.unanswered_since.get().is_some_and(is_overdue) {
            true => self.map.get().shards.len().saturating_sub(1) as u64,
            false => 0,
        }
    }

    /// Whether some inode, on any shard, may have yet to join its directory's project.
    pub(super) fn is_any_counting(&self) -> bool {
        self.quotas.others.borrow().is_counting || self.has_recounts()
    }

    /// A new leader knows nothing of the other shards until it has asked.
    pub(super) async fn await_first_accounts(&self) {
        self.await_accounts_since(Time::default()).await;
    }

    /// An idle shard's figures can be a second old.
    pub(super) async fn await_recent_accounts(&self) {
        let recently = self.host().now() - self.report_gap();
        if self.quotas.asked_at.get() < Some(recently) {
            self.quotas.report_soon();
            self.await_accounts_since(recently).await;
        }
    }

    /// Gives the other shards time to report what they have done by now, and fetches that.
    pub(super) async fn refresh_accounts(&self) {
        self.host().sleep(self.report_gap() * 3 / 2).await;
        self.quotas.report_soon();
        self.await_accounts_since(self.host().now()).await;
    }

    /// Without a council, the last figures have to do.
    async fn await_accounts_since(&self, time: Time) {
        let is_heard = || self.quotas.asked_at.get() >= Some(time);
        if !is_heard() {
            let patience = self.report_gap() + COUNCIL_PATIENCE;
            let _either_way =
                self.host().timeout(patience, self.quotas.heard.until(is_heard)).await;
        }
    }

    pub async fn get_accounts(self: Rc<Self>, ask: GetAccounts) -> Result<Statement, Refusal> {
        self.map.changed().until(|| self.map.get().version >= ask.map_version).await;
        self.quotas.recharged.until(|| self.unlogged_tops().is_none()).await;
        if ask.refresh {
            // The next change under a quota then waits for the answer.
            self.quotas.asked_at.set(None);
            self.quotas.report_soon();
        }
        self.confirm().await?;
        Ok(Statement { accounts: self.own_accounts(), last_begun: self.records().last_recount() })
    }

    pub async fn audit_accounts(self: Rc<Self>, ask: AuditAccounts) -> Result<Audited, Refusal> {
        self.confirm().await?;
        let (from, to) = (Space::Inode.of(ask.after).next(), Space::Inode.key().end());
        let inodes = self.records().scan::<Inode>(from, to, AUDIT_PAGE);
        let mut found = BTreeMap::new();
        for (project, amount) in inodes.iter().filter_map(|(_, inode)| inode.charge()) {
            add_to(&mut found, project, amount);
        }
        let next = inodes.get(AUDIT_PAGE - 1).map(|(_, inode)| inode.attr.ino);
        Ok(Audited { found, recorded: self.records().counts(), next })
    }

    fn directory(&self, ino: Ino) -> Option<Inode> {
        self.records().inode(ino).filter(|it| it.attr.kind == Kind::Dir)
    }

    fn own_accounts(&self) -> Accounts {
        let (records, tops) = (self.records(), self.records().tops());
        let outer = |(top, project)| Some((project, self.directory(top)?.project));
        let mut accounts = Accounts {
            used: records
                .counts()
                .split_off(&ProjectId(1))
                .into_iter()
                .map(|(project, it)| (project, it.0))
                .collect(),
            outer: tops.projects.into_iter().filter_map(outer).chain(tops.heirs).collect(),
            is_counting: self.has_recounts() || self.unlogged_tops().is_some(),
        };
        let held = self.quotas.held_orphans.borrow();
        held.projects().for_each(|it| add_to(&mut accounts.used, it, held.used_by(it)));
        accounts
    }

    fn report_gap(&self) -> Duration {
        quota::report_gap(self.map.get().shards.len())
    }
}
