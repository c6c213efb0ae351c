//! `baton recover`: going on after the loss of most of a group's disks.
//!
//! It refounds the council if need be, removes the lost nodes, and refounds the shards that can elect
//! nobody without them. It keeps no record of its own: each step is decided from what the nodes have, so
//! a run that is cut short is finished by the next.

mod council;
pub(crate) mod messages;
mod shards;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_rpc::{CouncilLink, Rpc, Seed};
use baton_wire::{
    Call, NodeId, ReplicaId, ShardId, TrioId,
    admin::{Denied, GetAwaited, GetMap, SetStanding, WriteOff},
    council::Led,
    map::{ClusterMap, NodeInfo, Standing, VOTERS},
    recovery::{GetRemovals, Remains},
    store::COPIES,
};
use futures::future::{join_all, try_join_all};

use self::messages::{GetLife, GiveUp, RefoundShards};
use crate::state::{Horizon, holders};

const NODE_PATIENCE: Duration = Duration::from_secs(3);
/// Long enough for an election.
const COUNCIL_PATIENCE: Duration = Duration::from_secs(10);
/// How long a step waits for nodes to act on the one before.
const STEP_PATIENCE: Duration = Duration::from_secs(30);
/// A machine that has just been added first looks for the council among the lost nodes.
const JOIN_PATIENCE: Duration = Duration::from_secs(5);
/// Every storage node stores its map for each batch of workstations that is let in.
const READMITTED_AT_ONCE: usize = 64;
const PAUSE: Duration = Duration::from_millis(200);

/// An operator's end of a recovery.
pub struct Recovery<'a> {
    pub rpc: &'a Rpc,
    pub council: &'a CouncilLink,
    pub seeds: &'a [Seed],
    pub lost: &'a [NodeId],
}

/// What giving up on the lost nodes costs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Damage {
    pub council: CouncilDamage,
    /// The shards that have lost their majority, each with the number of its replicas that are left.
    pub shards: BTreeMap<ShardId, usize>,
    /// The trios that have no holder left, and how many there are in all.
    pub trios: (usize, usize),
    /// The storage nodes that it goes on with.
    pub survivors: Vec<NodeId>,
    /// Those of them that do not answer. They may have chunks of the lost trios, from earlier times.
    pub silent: Vec<NodeId>,
    /// The workstations that are shut out until an operator [lets them in](Recovery::readmit).
    pub held: Vec<NodeId>,
    /// Those of them that some workstation's map shows as removed. It may lie, so this is only advice.
    pub drained: Vec<NodeId>,
}

impl Damage {
    /// Whether the cluster heals by itself.
    pub fn is_none(&self) -> bool {
        self.council == CouncilDamage::None && self.shards.is_empty() && self.trios.0 == 0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CouncilDamage {
    #[default]
    None,
    /// A majority is left, but has restarted and waits for the lost seats.
    Waiting,
    /// It must be refounded, on a map that is taken to lack this many changes.
    Lost { behind: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    #[error("node {0} is not a storage node of this cluster")]
    Unknown(NodeId),
    #[error("node {0} is not a workstation of this cluster, so none has been let in")]
    NoWorkstation(NodeId),
    #[error("nodes {} still answer; if their disks are gone for good, stop them first", names(.0))]
    Answering(Vec<NodeId>),
    #[error(
        "nodes {} may hold what is needed, but do not answer with their own disks; start them so, or \
         stop them and name them as lost too", names(.0)
    )]
    Absent(Vec<NodeId>),
    #[error(
        "{0} storage nodes joined after the map that was saved, and have not been heard from; start them, or name them as lost too"
    )]
    Unlisted(u32),
    #[error(
        "no node in reach has the cluster's map; start the storage nodes that are left, and run this on one of them"
    )]
    NoMap,
    #[error("only one storage node is left, and it takes two to found a council")]
    Alone,
    #[error(
        "it takes three storage nodes to save anything; add machines with `baton invite`, and run this again"
    )]
    TooFewNodes,
    #[error(
        "it takes three storage nodes that are in service and have room; {}, or add machines with \
         `baton invite`, and run this again", .0.join(", ")
    )]
    TooFewInService(Vec<String>),
    #[error("shard {0} has been refounded so often that its inode numbers have run out")]
    Exhausted(ShardId),
    #[error("the council does not answer; run this again")]
    NoCouncil,
    #[error("the shards' replicas keep changing; run this again")]
    Unsettled,
    #[error("the council refuses: {0}")]
    Denied(#[from] Denied),
}

fn names(nodes: &[NodeId]) -> String {
    nodes.iter().map(NodeId::to_string).collect::<Vec<_>>().join(" ")
}

impl Recovery<'_> {
    /// Finds out what [`Self::carry_out`] would cost, and changes nothing.
    pub async fn assess(&self) -> Result<Damage, Refused> {
        let (council, map) = match self.map().await {
            Ok(map) if !self.is_outlived(&map).await => {
                self.check_lost(&map, Horizon::of(&map)).await?;
                (CouncilDamage::None, map)
            }
            _ => self.assess_council().await?,
        };
        let shards = match council {
            CouncilDamage::None => {
                let stricken = self.persist(|| self.stricken_shards()).await?.1;
                stricken.into_iter().map(|(shard, left)| (shard, left.len())).collect()
            }
            // Without a council, a node that has restarted does not even open its shards.
            _ => self.stricken_by_map(&map),
        };
        let trios = (self.lost_trios(&map).len(), map.trios.len());
        let answers = self.ask_each(self.survivors(&map), &GetAwaited).await;
        let held = held_workstations(&map);
        let removals = self.ask_each(held.iter().copied(), &GetRemovals).await;
        let removed = BTreeSet::from_iter(removals.into_values().flatten());
        let drained = held.iter().copied().filter(|node| removed.contains(node)).collect();
        let silent = self.survivors(&map).filter(|node| !answers.contains_key(node)).collect();
        Ok(Damage {
            council,
            shards,
            trios,
            survivors: self.survivors(&map).collect(),
            silent,
            held,
            drained,
        })
    }

    /// Gives the shards that it has refounded. They serve once their tables have been copied.
    pub async fn carry_out(&self, damage: &Damage) -> Result<Vec<ShardId>, Refused> {
        match damage.council {
            CouncilDamage::None => {}
            CouncilDamage::Waiting => self.excuse_lost_seats().await?,
            CouncilDamage::Lost { .. } => self.persist(|| self.refound_council()).await?,
        }
        // The lost are shut out first, so that no survivor's log grows after it has been ranked.
        let give_up = GiveUp { nodes: self.lost.into() };
        self.persist(|| async { Ok(self.ask(&give_up).await??) }).await?;
        let (mut refounded, began) = (Vec::new(), self.rpc.host().now());
        loop {
            let (map, stricken) = self.persist(|| self.stricken_shards()).await?;
            let trios = self.lost_trios(&map);
            if stricken.is_empty() && trios.is_empty() {
                refounded.sort();
                refounded.dedup();
                return Ok(refounded);
            }
            let orders = shards::orders(&map, &stricken);
            let patience = if orders.is_ok() { 2 * STEP_PATIENCE } else { JOIN_PATIENCE };
            if self.rpc.host().now() > began + patience {
                return Err(orders
                    .err()
                    .or_else(|| lack_of_stores(&map))
                    .unwrap_or(Refused::Unsettled));
            }
            if let Ok(orders) = orders {
                self.ask(&RefoundShards(orders)).await?;
                self.ask(&WriteOff { trios }).await?;
                refounded.extend(stricken.into_keys());
            }
            self.rpc.host().sleep(PAUSE).await;
        }
    }

    /// Lets in the workstations that a recovery has shut out, but for these, and gives them.
    pub async fn readmit(&self, except: &[NodeId]) -> Result<Vec<NodeId>, Refused> {
        let map = self.map().await?;
        // A mistyped number would let in the one that was meant.
        if let Some(node) = except.iter().find(|it| map.nodes.get(it).is_none_or(|it| it.stores)) {
            return Err(Refused::NoWorkstation(*node));
        }
        let mut held = held_workstations(&map);
        held.retain(|node| map.is_held(*node) && !except.contains(node));
        let let_in = async |node: &NodeId| -> Result<(), Refused> {
            Ok(self.ask(&SetStanding { node: *node, standing: Standing::Active }).await??)
        };
        for batch in held.chunks(READMITTED_AT_ONCE) {
            try_join_all(batch.iter().map(let_in)).await?;
        }
        Ok(held)
    }

    /// Whether a run that was cut short has left some node with a promise to shun this map's council.
    async fn is_outlived(&self, map: &ClusterMap) -> bool {
        self.ask_each(self.survivors(map), &GetLife).await.values().any(|life| *life > map.life)
    }

    async fn check_lost(&self, map: &ClusterMap, horizon: Horizon) -> Result<(), Refused> {
        let is_unknown = |node: &&NodeId| !map.nodes.get(node).is_some_and(|info| info.stores);
        let unlisted = horizon.nodes - Horizon::of(map).nodes;
        if let Some(node) = self.lost.iter().filter(is_unknown).nth(unlisted as usize) {
            return Err(Refused::Unknown(*node));
        }
        let members = self
            .lost
            .iter()
            .filter(|it| map.nodes.get(it).is_some_and(|it| it.standing != Standing::Removed));
        let answering =
            Vec::from_iter(self.ask_each(members.copied(), &GetAwaited).await.into_keys());
        if answering.is_empty() { Ok(()) } else { Err(Refused::Answering(answering)) }
    }

    /// The storage nodes that are not lost.
    fn survivors<'a>(&'a self, map: &'a ClusterMap) -> impl Iterator<Item = NodeId> + 'a {
        let nodes = map.nodes.iter().filter(|(_, it)| it.is_storage_member());
        nodes.map(|(node, _)| *node).filter(|node| !self.lost.contains(node))
    }

    fn lost_trios(&self, map: &ClusterMap) -> Vec<TrioId> {
        let trios = map.trios.iter();
        let lost = trios.filter(|(_, info)| holders(info).all(|node| self.lost.contains(&node)));
        lost.map(|(trio, _)| *trio).collect()
    }

    /// Repeats a step for a while, if waiting can help.
    async fn persist<T, F>(&self, step: impl Fn() -> F) -> Result<T, Refused>
    where
        F: Future<Output = Result<T, Refused>>,
    {
        let deadline = self.rpc.host().now() + STEP_PATIENCE;
        loop {
            match step().await {
                Err(
                    Refused::Absent(_)
                    | Refused::Unlisted(_)
                    | Refused::NoCouncil
                    | Refused::Denied(Denied::InTouch),
                ) if self.rpc.host().now() < deadline => {}
                outcome => return outcome,
            }
            // Two operators must not keep undoing each other's promises.
            self.rpc.host().sleep(PAUSE * (1 + self.rpc.host().random_below(4) as u32)).await;
        }
    }

    async fn map(&self) -> Result<ClusterMap, Refused> {
        let map = *self.ask(&GetMap).await?;
        self.council.learn(&map);
        Ok(map)
    }

    async fn ask<C: Call<Reply = Led<T>>, T>(&self, request: &C) -> Result<T, Refused> {
        let reply = self.rpc.host().timeout(COUNCIL_PATIENCE, self.council.call(request)).await;
        reply.map_err(|_| Refused::NoCouncil)
    }

    /// Gives the replies of those that answer.
    async fn ask_each<C: Call>(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
        request: &C,
    ) -> BTreeMap<NodeId, C::Reply> {
        let ask =
            async |node| Some((node, self.rpc.call(node, request, NODE_PATIENCE).await.ok()?));
        join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().collect()
    }
}

/// Says what each node needs, if too few can take the places of a lost trio's members.
fn lack_of_stores(map: &ClusterMap) -> Option<Refused> {
    let remedy = |(node, info): (&NodeId, &NodeInfo)| match info.standing {
        Standing::Maintenance => Some(format!("run `baton maintenance {node} --end`")),
        Standing::Draining => Some(format!("run `baton drain {node} --cancel`")),
        _ if info.silent => Some(format!("start node {node} with its own disk")),
        _ => info.full.then(|| format!("free some space on node {node}")),
    };
    let members = map.nodes.iter().filter(|(_, info)| info.is_storage_member());
    let remedies = Vec::from_iter(members.clone().filter_map(remedy));
    (members.count() - remedies.len() < COPIES).then_some(Refused::TooFewInService(remedies))
}

/// Whether these replicas of a group can elect a leader among themselves, and commit.
fn can_go_on(remains: &[Remains]) -> bool {
    let best = remains.iter().filter(|it| !it.is_hollow).max_by_key(|it| it.last);
    best.is_some_and(|best| {
        let backs = |voter: &&ReplicaId| {
            remains.iter().any(|it| it.replica == **voter && it.last <= best.last)
        };
        best.electorates.iter().all(|voters| voters.iter().filter(backs).count() * 2 > voters.len())
    })
}

/// Makes `nodes` up to a group's voters: from `spare`, best first, a rack at a time. If those run out,
/// removed nodes keep the other places until machines are added. So a majority is still three disks (I1).
fn fill_seats(
    map: &ClusterMap,
    mut nodes: Vec<NodeId>,
    spare: &[NodeId],
    gone: &[NodeId],
) -> Vec<NodeId> {
    let rack = |node: &NodeId| map.nodes.get(node).map(|it| &it.rack).filter(|it| !it.is_empty());
    for candidates in [spare, gone] {
        while nodes.len() < VOTERS {
            let crowding = |new: &&NodeId| {
                nodes.iter().filter(|it| rack(it).is_some() && rack(it) == rack(new)).count()
            };
            let Some(next) =
                candidates.iter().filter(|it| !nodes.contains(it)).min_by_key(crowding)
            else {
                break;
            };
            nodes.push(*next);
        }
    }
    nodes
}

fn held_workstations(map: &ClusterMap) -> Vec<NodeId> {
    let held = map.nodes.iter().filter(|(_, it)| !it.stores && it.standing == Standing::Draining);
    held.map(|(node, _)| *node).collect()
}

fn removed_nodes(map: &ClusterMap) -> Vec<NodeId> {
    let removed = map.nodes.iter().filter(|(_, it)| it.stores && it.standing == Standing::Removed);
    removed.map(|(node, _)| *node).collect()
}
