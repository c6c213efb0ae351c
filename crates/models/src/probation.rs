//! Five voters go through a blackout, and some come back on an earlier state of their disks.
//!
//! This is Raft with one entry for each leader, and the probation of `consensus/src/node/probation.rs`.
//! There is no clock, so a replica may give up on the silent at any moment, and each on different
//! ones: nothing that holds here rests on how long they are waited for. A voter that has kept its
//! power goes on as the leader or candidate that it was.
//!
//! The sound voters are sorted after each step, so their numbers change in a printed run.
//! Left out: changes of membership, a second blackout, and answers that age during a round.

#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;

use stateright::{Model, Property};

use crate::when;

pub const NOTHING_LOST: &str = "every later leader has what was committed";
pub const ONE_LEADER: &str = "no term is led twice";

const VOTERS: usize = 5;
const QUORUM: u8 = 3;
/// The voter that a blackout strikes last.
const SPARED: usize = VOTERS - 1;
/// More terms than there are elections.
const LEAP: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A replica backs no log that is shorter than the longest among its answers.
    Floor,
    /// It moves to the latest term among them, with no vote in it.
    Abstain,
    /// If it has gone on without a voter, it moves beyond any term which that one can know.
    Leap,
    /// All who answer it have moved there first.
    Fence,
    /// A proven majority is enough only if the leader of its latest term has answered too.
    AskLeader,
    /// A vote counts only if it is still on its disk once a majority has voted.
    Recount,
}

pub struct Probation {
    /// How many voters may lose power.
    pub struck: RangeInclusive<usize>,
    /// How many disks may go back. They are those of the first voters.
    pub old_disks: usize,
    /// How many voters a replica may go on without.
    pub silent: u32,
    /// Before the blackout, and after it.
    pub elections: [u8; 2],
    pub without: Option<Rule>,
}

/// A bit for each voter.
type Voters = u8;
/// A bit for the term of each entry, so the greater of two logs is the more up to date.
type Log = u16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    /// It has no vote left in this term.
    term: u8,
    log: Log,
    /// The election in which it cast that vote. Only an old disk can lack one, so no other notes it.
    vote: Option<Election>,
}

/// Whether it began after the blackout, and its number since.
type Election = (bool, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Candidacy {
    election: Election,
    votes: Tally,
    /// The old disks whose votes have yet to be recounted.
    doubted: Voters,
}

/// Only an old disk can answer twice, so the others need no names, and can then change places.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Tally {
    count: u8,
    old_disks: Voters,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    Mute,
    #[default]
    Follower,
    Candidate(Candidacy),
    /// With those that have acknowledged its entry.
    Leader(Tally),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    disk: Disk,
    role: Role,
    floor: Log,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; VOTERS],
    /// What the old disks will go back to.
    copies: [Option<Disk>; 2],
    is_after_blackout: bool,
    elections: u8,
    /// The log of each term's leader.
    led: [Log; Log::BITS as usize],
    has_rivals: bool,
    committed: Log,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Stand(usize),
    Vote {
        voter: usize,
        candidate: usize,
    },
    Recount {
        voter: usize,
        candidate: usize,
    },
    Append {
        leader: usize,
        follower: usize,
    },
    CopyDisk(usize),
    /// The first so many voters restart.
    Blackout {
        struck: usize,
    },
    EndRound {
        asker: usize,
        answered: Voters,
    },
}

impl Replica {
    fn may_back(&self, log: Log) -> bool {
        self.role != Role::Mute && log >= self.floor
    }

    fn is_proven(&self) -> bool {
        self.may_back(self.disk.log)
    }
}

impl State {
    fn recount(&mut self, voter: usize, candidate: usize) -> Option<()> {
        let Replica { disk, role: Role::Candidate(mut bid), .. } = self.replicas[candidate] else {
            return None;
        };
        let own = self.replicas[voter];
        when(bid.votes.count >= QUORUM && own.role != Role::Mute)?;
        when(own.disk.term == disk.term && own.disk.vote == Some(bid.election))?;
        bid.doubted &= !(1 << voter);
        self.judge(candidate, bid);
        Some(())
    }

    fn judge(&mut self, candidate: usize, bid: Candidacy) {
        self.replicas[candidate].role = Role::Candidate(bid);
        if bid.votes.count - bid.doubted.count_ones() as u8 >= QUORUM {
            self.crown(candidate);
        }
    }

    fn crown(&mut self, at: usize) {
        let leader = &mut self.replicas[at];
        leader.disk.log |= 1 << leader.disk.term;
        leader.role = Role::Leader(Tally::OWN);
        let rival = std::mem::replace(&mut self.led[leader.disk.term as usize], leader.disk.log);
        self.has_rivals |= rival != 0;
    }
}

impl Tally {
    const OWN: Self = Self { count: 1, old_disks: 0 };
    const ENOUGH: Self = Self { count: QUORUM, old_disks: 0 };
}

impl Probation {
    fn count(&self, tally: Tally, voter: usize) -> Tally {
        let name = Voters::from(voter < self.old_disks) << voter;
        Tally {
            count: tally.count + u8::from(tally.old_disks & name == 0),
            old_disks: tally.old_disks | name,
        }
    }

    fn vote(&self, state: &mut State, voter: usize, candidate: usize) -> Option<()> {
        let Replica { disk, role: Role::Candidate(mut bid), .. } = state.replicas[candidate] else {
            return None;
        };
        let own = &mut state.replicas[voter];
        when(own.may_back(disk.log) && disk.term > own.disk.term && disk.log >= own.disk.log)?;
        (own.disk.term, own.role) = (disk.term, Role::Follower);
        if voter < self.old_disks && self.obeys(Rule::Recount) {
            own.disk.vote = Some(bid.election);
            bid.doubted |= 1 << voter;
        }
        state.judge(candidate, Candidacy { votes: self.count(bid.votes, voter), ..bid });
        Some(())
    }

    fn append(&self, state: &mut State, leader: usize, follower: usize) -> Option<()> {
        let Replica { disk, role: Role::Leader(holders), .. } = state.replicas[leader] else {
            return None;
        };
        let (own, mut holders) = (&mut state.replicas[follower], self.count(holders, follower));
        when(own.role != Role::Mute && disk.term >= own.disk.term && own.disk != disk)?;
        (own.disk, own.role) = (disk, Role::Follower);
        if own.is_proven() {
            own.floor = 0;
        }
        if holders.count >= QUORUM {
            holders = Tally::ENOUGH;
            state.committed |= 1 << disk.term;
        }
        state.replicas[leader].role = Role::Leader(holders);
        Some(())
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn end_round(&self, state: &mut State, asker: usize, answered: Voters) -> Option<()> {
        let replicas = state.replicas;
        let answers = || (0..VOTERS).filter(|at| answered & 1 << at != 0).map(|at| replicas[at]);
        let has_proven_majority = answers().filter(Replica::is_proven).count() as u8 >= QUORUM;
        let latest = answers().map(|it| it.disk.term).max()?;
        let leads = |it: Replica| matches!(it.role, Role::Leader(_)) && it.disk.term == latest;
        let has_proven_majority =
            has_proven_majority && (answers().any(leads) || !self.obeys(Rule::AskLeader));
        let silent = VOTERS as u32 - answered.count_ones();
        when(has_proven_majority || silent <= self.silent)?;
        let (own, longest) = (&mut state.replicas[asker], answers().map(|it| it.disk.log).max()?);
        own.role = Role::Follower;
        if self.obeys(Rule::Floor) && longest > own.disk.log {
            own.floor = longest;
        }
        if self.obeys(Rule::Abstain) {
            own.disk.term = latest;
        }
        if self.obeys(Rule::Leap) && silent > 0 && !has_proven_majority {
            let term = (own.disk.term + 1).max(last_term(longest) + LEAP);
            let leapers = if self.obeys(Rule::Fence) { answered } else { 1 << asker };
            for at in (0..VOTERS).filter(|at| leapers & 1 << at != 0) {
                let Replica { disk, role, .. } = &mut state.replicas[at];
                disk.term = term;
                if *role != Role::Mute {
                    *role = Role::Follower;
                }
            }
        }
        Some(())
    }
}

fn last_term(log: Log) -> u8 {
    log.checked_ilog2().unwrap_or(0) as u8
}

impl Model for Probation {
    type State = State;
    type Action = Action;

    /// The first leader's disk is old, or it is spared, or neither. The other voters are alike.
    fn init_states(&self) -> Vec<State> {
        let led_by = |leader| {
            let mut state = State::default();
            state.replicas.iter_mut().for_each(|it| it.disk = Disk { term: 1, log: 1, vote: None });
            state.crown(leader);
            state
        };
        [0, SPARED - 1, SPARED].map(led_by).into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if !state.is_after_blackout {
            actions.extend((0..self.old_disks).map(Action::CopyDisk));
            actions.extend(self.struck.clone().map(|struck| Action::Blackout { struck }));
        }
        for (at, replica) in state.replicas.iter().enumerate() {
            let others = (0..VOTERS).filter(|other| *other != at);
            match replica.role {
                Role::Mute => {
                    let sets = (0..1 << VOTERS).filter(|set: &Voters| {
                        set & 1 << at != 0 && set.count_ones() >= QUORUM.into()
                    });
                    actions.extend(sets.map(|answered| Action::EndRound { asker: at, answered }));
                }
                Role::Follower => {}
                Role::Candidate(_) => {
                    actions.extend(others.map(|voter| Action::Vote { voter, candidate: at }));
                    actions.extend(
                        (0..self.old_disks).map(|voter| Action::Recount { voter, candidate: at }),
                    );
                }
                Role::Leader(_) => {
                    actions.extend(others.map(|follower| Action::Append { leader: at, follower }));
                }
            }
            if replica.is_proven()
                && state.elections < self.elections[usize::from(state.is_after_blackout)]
            {
                actions.push(Action::Stand(at));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Stand(at) => {
                state.elections += 1;
                state.replicas[at].disk.term += 1;
                state.replicas[at].disk.vote = None;
                let election = (state.is_after_blackout, state.elections);
                state.replicas[at].role =
                    Role::Candidate(Candidacy { election, votes: Tally::OWN, doubted: 0 });
            }
            Action::Vote { voter, candidate } => self.vote(&mut state, voter, candidate)?,
            Action::Recount { voter, candidate } => state.recount(voter, candidate)?,
            Action::Append { leader, follower } => self.append(&mut state, leader, follower)?,
            Action::CopyDisk(at) => _ = state.copies[at].get_or_insert(state.replicas[at].disk),
            Action::Blackout { struck } => {
                (state.is_after_blackout, state.elections) = (true, 0);
                for (replica, copy) in state.replicas.iter_mut().zip(&mut state.copies) {
                    replica.disk = copy.take().unwrap_or(replica.disk);
                }
                state.replicas[..struck].iter_mut().for_each(|it| it.role = Role::Mute);
            }
            Action::EndRound { asker, answered } => self.end_round(&mut state, asker, answered)?,
        }
        state.replicas[self.old_disks..SPARED].sort();
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, state: &State| {
                let earlier = |log: Log| state.committed & ((1 << last_term(log)) - 1);
                state.led.iter().all(|log| earlier(*log) & !log == 0)
            }),
            Property::always(ONE_LEADER, |_, state: &State| !state.has_rivals),
            Property::sometimes(
                "the rest commit without the silent",
                |model: &Self, state: &State| {
                    let mute = state.replicas.iter().filter(|it| it.role == Role::Mute).count();
                    let least_term = if model.silent > 0 && model.struck.contains(&VOTERS) {
                        LEAP + 1
                    } else {
                        2
                    };
                    mute as u32 >= model.silent && last_term(state.committed) >= least_term
                },
            ),
        ]
    }
}
