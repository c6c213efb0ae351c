//! Runs the node's council replica for as long as it has a seat.

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_consensus::{Group, Groups};
use baton_host::{Either, race};
use baton_wire::{Life, ReplicaId};
use futures::future::join;

use super::{Agent, Forever, Trust, disk::blank_identity};
use crate::{
    Error,
    fences::ExpiryDates,
    founding::first_seats,
    leader::Leader,
    leases::Commits,
    state::{Charter, Council},
};

pub const DIR: &str = "council/log";
pub const GROUP: u32 = 0;
/// The first founder stands for election this often and this many times, so that a new cluster
/// need not wait for an election timeout.
const CAMPAIGN_EVERY: Duration = Duration::from_millis(100);
const CAMPAIGNS: usize = 5;
/// Word of silent sessions outlasts an election, but no more: they may have been heard since.
const OVERDUE_AGE_MAX: Duration = Duration::from_secs(3);

pub struct Seat {
    replica: ReplicaId,
    pub group: Group<Council>,
    pub council: Rc<Council>,
    pub leader: Option<Rc<Leader>>,
}

impl Seat {
    pub fn replica_with_log(&self) -> Option<ReplicaId> {
        (self.council.state().map().version > 0).then_some(self.replica)
    }
}

impl Agent {
    /// Opens the council's log if the disk has a seat. Most nodes never pay for one.
    pub(super) async fn open_stored_seat(&self) -> Result<(), Error> {
        let identity = self.identity.borrow().clone();
        let Some(replica) = identity.seat else { return Ok(()) };
        let groups = self.open_groups().await?;
        if identity.seat_has_log && !groups.stored().contains(&(GROUP, replica)) {
            tracing::warn!("the council's log is gone from this disk, so the rest is not trusted");
            self.identity.replace(blank_identity(self.host(), &self.config, identity.peers));
        }
        Ok(())
    }

    pub(super) async fn keep_seat(&self) -> Forever {
        let groups = match self.groups.get() {
            Some(groups) => groups,
            None => {
                self.changed.until(|| self.due_seat().is_some()).await;
                self.open_groups().await?
            }
        };
        match race(groups.failed(), self.take_seats(groups)).await {
            Either::Left(error) => Err(error.into()),
            Either::Right(outcome) => outcome,
        }
    }

    async fn open_groups(&self) -> Result<&Groups<Council>, Error> {
        // The more seats that have a stamp, the fewer failures can hide an older copy of its disk.
        // So spares stay off here, though they save the shards about a fifth of their CPU
        // (journal/decisions/speed/three-syncs-a-commit.md). What they would save the council was not measured.
        // They suit only a group that keeps no stamps (journal/decisions/correctness/a-disk-that-is-a-moment-old.md).
        let config = baton_consensus::Config {
            has_spares: false,
            row_cache_bytes: 4 << 20,
            allocated_ahead: 512 << 10,
            succession: self.config.succession.clone(),
            ..Default::default()
        };
        let groups = Groups::open(self.rpc.clone(), DIR, config).await?;
        Ok(self.groups.get_or_init(|| groups))
    }

    async fn take_seats(&self, groups: &Groups<Council>) -> Forever {
        let may_sit = || self.trust.get() == Trust::Trusted;
        loop {
            self.changed.until(may_sit).await;
            let due = self.due_seat();
            // The identity goes first. If it named a replica that had been erased, a restart would
            // bring that replica back without its votes.
            if self.identity.borrow().seat != due {
                self.amend(|identity| (identity.seat, identity.seat_has_log) = (due, false))
                    .await?;
            }
            let is_over = self.changed.until(|| self.due_seat() != due || !may_sit());
            match due {
                Some(replica) => {
                    race(is_over, self.sit(groups, replica)).await;
                }
                None => {
                    groups.erase(GROUP);
                    is_over.await;
                }
            }
            groups.stop(GROUP);
            self.seat.take();
            self.changed.notify();
        }
    }

    /// What the map says, or until there is one, what the disk says.
    fn due_seat(&self) -> Option<ReplicaId> {
        let history = self.history.borrow();
        let (map, node) = (history.map(), self.host().node());
        let Some(info) = map.nodes.get(&node).filter(|_| self.knows_seats()) else {
            return self.identity.borrow().seat;
        };
        let mut named = map.council.members.iter().chain(&map.council.wanted).copied();
        named.find(|replica| replica.node == node && replica.serial >= info.first_serial)
    }

    async fn sit(&self, groups: &Groups<Council>, replica: ReplicaId) {
        let (council, charter) = (Rc::new(Council::default()), self.charter_of(replica));
        let founders =
            charter.as_ref().map_or_else(|| first_seats(&self.founders), |it| it.founders());
        let group = groups.start(GROUP, replica, &founders, council.clone());
        let (excused, log) = (self.excused.clone(), council.clone());
        let mut gone = founders.clone();
        gone.retain(|seat| charter.as_ref().is_some_and(|it| it.is_gone(seat.node)));
        group.excuse(move |voter| {
            excused.borrow().covers(voter) || log.state().is_void(voter) || gone.contains(&voter)
        });
        let excused = self.excused.clone();
        group.keep_waiting(move |voter| excused.borrow().on_disk.contains(&voter));
        self.seat.replace(Some(Seat {
            replica,
            group: group.clone(),
            council: council.clone(),
            leader: None,
        }));
        let is_new = founders.first() == Some(&replica) && !self.identity.borrow().seat_has_log;
        let campaign = async {
            for _ in 0..if is_new { CAMPAIGNS } else { 0 } {
                if group.leader().is_none() {
                    group.campaign();
                }
                self.host().sleep(CAMPAIGN_EVERY).await;
            }
        };
        let pass_on_news = async {
            loop {
                group.changed().wait().await;
                self.introduce_seats(&council);
                self.changed.notify();
            }
        };
        self.introduce_seats(&council);
        let (commits, expiries) = (RefCell::new(Commits::default()), ExpiryDates::default());
        let date_commits = async {
            loop {
                let version = council.state().map().version;
                commits.borrow_mut().note(version, self.host().now());
                expiries.note(council.state().map(), self.host().now());
                council.until(|state| state.map().version != version).await;
            }
        };
        let lead = self.lead_when_elected(&group, &council, charter, &commits, &expiries);
        join(join(campaign, pass_on_news), join(date_commits, lead)).await;
    }

    /// The log may name seats that the identity does not, and they are needed for an election.
    fn introduce_seats(&self, council: &Council) {
        let state = council.state();
        let map = state.map();
        if self.version() == 0 {
            let known = &self.identity.borrow().peers;
            for seat in map.council.members.iter().chain(&map.council.wanted) {
                if let Some(info) = map.nodes.get(&seat.node)
                    && known.iter().all(|peer| peer.0 != seat.node)
                {
                    self.host().introduce(seat.node, &info.endpoint);
                }
            }
        }
    }

    async fn lead_when_elected(
        &self,
        group: &Group<Council>,
        council: &Rc<Council>,
        charter: Option<Rc<Charter>>,
        commits: &RefCell<Commits>,
        expiries: &ExpiryDates,
    ) {
        loop {
            group.changed().until(|| group.leading().is_some()).await;
            let Some(term) = group.leading() else { continue };
            tracing::info!(term, "leading the council");
            let leader = Rc::new(Leader::new(
                self.rpc.clone(),
                group.clone(),
                council.clone(),
                self.life(),
                term,
                &commits.borrow(),
                expiries.clone(),
            ));
            if self.heard.get().is_some_and(|(_, sent)| self.host().now() - sent < OVERDUE_AGE_MAX)
            {
                leader.inherit(&self.overdue.borrow(), &self.absences.borrow());
            }
            let lead = async {
                // The first founders would make an empty cluster of a later life.
                let founders =
                    if self.life() == Life::default() { &self.founders[..] } else { &[] };
                leader.found(founders, charter.as_deref()).await;
                self.set_leader(Some(leader.clone()));
                leader.carry_out_duties().await;
            };
            race(group.changed().until(|| group.leading() != Some(term)), lead).await;
            self.set_leader(None);
        }
    }

    fn set_leader(&self, leader: Option<Rc<Leader>>) {
        if let Some(seat) = self.seat.borrow_mut().as_mut() {
            seat.leader = leader;
        }
        self.changed.notify();
    }
}
