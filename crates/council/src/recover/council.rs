//! Refounds the council, on the latest map that any survivor has.
//!
//! Every storage node that is not lost takes part. Each first promises a new *life*, and from then on deals
//! with no council of an earlier one. So the lost seats, should they be running after all, are left
//! with nobody but each other. Then each stores the same *charter*, which the new seats log first.

use std::collections::{BTreeMap, BTreeSet};

use baton_rpc::Seed;
use baton_wire::{
    Life, NodeId,
    admin::CarryOn,
    map::{ClusterMap, DiskState, NodeInfo, Standing},
};

use super::{
    CouncilDamage, Recovery, Refused, can_go_on, fill_seats,
    messages::{AdoptCharter, Deposition, Inquest},
    removed_nodes,
};
use crate::{
    messages::Stamp,
    state::{Charter, Estate, Horizon},
};

#[derive(Default)]
struct Findings {
    depositions: BTreeMap<NodeId, Box<Deposition>>,
    estate: Estate,
    /// The version of the map that came with the estate's stamps.
    stamped_at: u64,
}

impl Findings {
    fn add(&mut self, answers: BTreeMap<NodeId, Option<Box<Deposition>>>) {
        self.depositions.extend(answers.into_iter().filter_map(|(node, it)| Some((node, it?))));
        let all = || self.depositions.values();
        let seats = all().filter_map(|it| it.seat.as_ref());
        let logged = seats.max_by_key(|(remains, estate)| {
            (estate.map.life, estate.map.version > 0, remains.last)
        });
        let chartered = all().filter_map(|it| it.charter.as_ref()).max_by_key(|it| it.life);
        let estates =
            logged.map(|it| it.1.clone()).into_iter().chain(chartered.map(Charter::outcome));
        let order = |map: &ClusterMap| (map.life, map.version);
        let estate = estates.max_by_key(|it| order(&it.map)).unwrap_or_default();
        let maps = all().filter_map(|it| it.map.as_ref()).chain([&estate.map, &self.estate.map]);
        let map = maps.max_by_key(|it| order(it)).cloned().unwrap_or_default();
        self.stamped_at = estate.map.version;
        self.estate = Estate { map, ..estate };
    }

    /// Adds to the map the nodes that joined after it. One that has never had a map holds nothing.
    fn enlist_latecomers(&mut self, seeds: &[Seed]) {
        for (node, endpoint) in self.depositions.values().flat_map(|it| &it.peers).chain(seeds) {
            if self.depositions.get(node).is_some_and(|said| said.horizon.version > 0) {
                let info = self.estate.map.nodes.entry(*node).or_default();
                if !info.stores {
                    *info = NodeInfo { endpoint: endpoint.clone(), stores: true, ..info.clone() };
                }
            }
        }
    }

    /// Only a majority of the seats is sure to know of a drain, and nothing that is left can show that there was
    /// none. So every workstation waits for an operator's word.
    fn hold_workstations(&mut self) {
        let is_listed = |info: &&mut NodeInfo| !info.stores && info.standing != Standing::Removed;
        for info in self.estate.map.nodes.values_mut().filter(is_listed) {
            info.standing = Standing::Draining;
        }
    }

    fn life(&self) -> Life {
        self.depositions.values().map(|it| it.life).fold(self.estate.map.life, Life::max)
    }

    fn horizon(&self) -> Horizon {
        self.depositions
            .values()
            .map(|it| it.horizon)
            .fold(Horizon::of(&self.estate.map), Horizon::join)
    }

    /// A disk's horizon is some seconds old. So a node that has restarted may have had a later map than
    /// any that is left, and may hold replicas and chunks that only that map gave it.
    fn presumed_horizon(&self) -> Horizon {
        let has_forgotten =
            |said: &Deposition| !said.is_checked && said.stamp.is_some_and(|it| it.count > 0);
        let mut horizon = self.horizon();
        if self.depositions.values().any(|said| has_forgotten(said)) {
            horizon.version = horizon.version.max(self.estate.map.version + 1);
        }
        horizon
    }

    /// The stamp that the new council is to hold a node's disk to.
    fn stamp_of(&self, node: NodeId, said: &Deposition, is_behind: bool) -> Stamp {
        let (own, logged) =
            (said.stamp.filter(|it| it.count > 0), self.estate.disks.get(&node).copied());
        // The seats may have missed a change of disks. No disk continues the default.
        if said.is_checked || is_behind { own.or(logged) } else { logged.or(own) }
            .unwrap_or_default()
    }
}

impl Recovery<'_> {
    pub(super) async fn assess_council(&self) -> Result<(CouncilDamage, ClusterMap), Refused> {
        let mut findings = self.inquire().await?;
        let seats = findings.depositions.values().filter_map(|it| it.seat.as_ref());
        let seats = seats.filter(|(_, estate)| estate.map.life == findings.life());
        let damage = if can_go_on(&Vec::from_iter(seats.map(|it| it.0.clone()))) {
            CouncilDamage::Waiting
        } else {
            self.require_everybody(&findings)?;
            findings.hold_workstations();
            CouncilDamage::Lost {
                behind: findings.presumed_horizon().version - findings.estate.map.version,
            }
        };
        Ok((damage, findings.estate.map))
    }

    pub(super) async fn excuse_lost_seats(&self) -> Result<(), Refused> {
        let nodes = self.inquire().await?.depositions.into_keys();
        self.ask_each(nodes, &CarryOn { without: self.lost.into() }).await;
        Ok(())
    }

    pub(super) async fn refound_council(&self) -> Result<(), Refused> {
        let mut findings = self.inquire().await?;
        self.require_everybody(&findings)?;
        let life = Life(findings.life().0 + 1);
        let inquest = Inquest { promise: Some(life), have: findings.estate.map.version };
        let nodes = std::mem::take(&mut findings.depositions).into_keys();
        findings.add(self.ask_each(nodes, &inquest).await);
        findings.enlist_latecomers(self.seeds);
        self.require_everybody(&findings)?;
        findings.hold_workstations();

        let adopt = AdoptCharter(self.draw_up(&findings, life)?);
        let adopted = self.ask_each(findings.depositions.into_keys(), &adopt).await;
        self.council.learn(&adopt.0.outcome().map);
        self.require_all(&findings.estate.map, |node| adopted.get(node) == Some(&true))
    }

    fn draw_up(&self, findings: &Findings, life: Life) -> Result<Charter, Refused> {
        let (mut estate, horizon, mut fit) =
            (findings.estate.clone(), findings.horizon(), Vec::new());
        let map = &findings.estate.map;
        for node in self.survivors(map) {
            let said = &findings.depositions[&node];
            let recorded = findings.stamp_of(node, said, horizon.version > findings.stamped_at);
            estate.disks.insert(node, recorded);
            if said.stamp.is_some_and(|it| it.continues(recorded)) {
                fit.push(node);
            }
        }
        if fit.len() < 2 {
            self.require_all(map, |node| fit.contains(node))?;
            return Err(Refused::Alone);
        }
        fit.sort_by_key(|node| {
            let info = &map.nodes[node];
            (info.disk != DiskState::Present, info.standing != Standing::Active, info.full)
        });
        let nodes = fill_seats(map, Vec::new(), &fit, &[self.lost, &removed_nodes(map)].concat());
        Ok(Charter::new(estate, findings.presumed_horizon(), life, self.lost.into(), &nodes))
    }

    /// Asks the seeds, and every storage node that any of those asked knows of.
    async fn inquire(&self) -> Result<Findings, Refused> {
        let (mut findings, mut asked) = (Findings::default(), BTreeSet::new());
        let mut due = BTreeSet::from_iter(self.seeds.iter().map(|seed| seed.0));
        while !due.is_empty() {
            asked.extend(due.iter().copied());
            let inquest = Inquest { promise: None, have: findings.estate.map.version };
            findings.add(self.ask_each(std::mem::take(&mut due), &inquest).await);
            for (node, endpoint) in findings.depositions.values().flat_map(|it| &it.peers) {
                if !asked.contains(node) && due.insert(*node) {
                    self.rpc.host().introduce(*node, endpoint);
                }
            }
            self.council.learn(&findings.estate.map);
            due.extend(self.survivors(&findings.estate.map).filter(|node| !asked.contains(node)));
        }
        findings.enlist_latecomers(self.seeds);
        let map = &findings.estate.map;
        if map.version == 0 {
            return Err(Refused::NoMap);
        }
        self.check_lost(map, findings.horizon()).await?;
        let removed = removed_nodes(map);
        findings.depositions.retain(|node, _| !removed.contains(node) && !self.lost.contains(node));
        Ok(findings)
    }

    /// This comes before there is a council, which new machines could join, and so make up the count.
    fn require_everybody(&self, findings: &Findings) -> Result<(), Refused> {
        self.require_all(&findings.estate.map, |node| findings.depositions.contains_key(node))?;
        match findings.horizon().unlisted(&findings.estate.map, self.lost) {
            0 => Ok(()),
            unlisted => Err(Refused::Unlisted(unlisted)),
        }
    }

    fn require_all(&self, map: &ClusterMap, has: impl Fn(&NodeId) -> bool) -> Result<(), Refused> {
        let absent = Vec::from_iter(self.survivors(map).filter(|node| !has(node)));
        if absent.is_empty() { Ok(()) } else { Err(Refused::Absent(absent)) }
    }
}
