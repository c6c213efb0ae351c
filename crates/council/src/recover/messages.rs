//! What `baton recover` says to the council and to agents.

use baton_rpc::Seed;
use baton_wire::{
    Life, NodeId, admin::Denied, call, cast, council::Led, map::ClusterMap, recovery::Remains,
};
use serde::{Deserialize, Serialize};

use crate::{
    messages::Stamp,
    state::{Charter, Estate, Horizon, Refounding},
};

/// Removes silent nodes with all that they hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GiveUp {
    pub nodes: Vec<NodeId>,
}
call!(740, Council, GiveUp => Led<Result<(), Denied>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefoundShards(pub Vec<Refounding>);
call!(741, Council, RefoundShards => Led<()>);

/// Asks an agent, with no need of a council, what it has that one could be founded on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inquest {
    /// The agent first promises, durably, to serve no council of an earlier life than this. It promises
    /// each life once, and otherwise answers `None`. So of two operators only one can have every promise.
    pub promise: Option<Life>,
    /// The asker has a map of this version.
    pub have: u64,
}
call!(742, Council, Inquest => Option<Box<Deposition>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deposition {
    pub life: Life,
    pub horizon: Horizon,
    /// `None` if the disk is known not to be the node's latest.
    pub stamp: Option<Stamp>,
    /// A council has checked the disk since the node started.
    pub is_checked: bool,
    pub peers: Vec<Seed>,
    /// The one that its roles go by, or else the one on its disk, if that is later than the asker's.
    pub map: Option<ClusterMap>,
    pub seat: Option<(Remains, Estate)>,
    /// That of an earlier attempt, from whose council it has not heard.
    pub charter: Option<Charter>,
}

/// Has an agent store a charter, and take its seat if it has one. False unless that is the life that it
/// has promised last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdoptCharter(pub Charter);
call!(743, Council, AdoptCharter => bool);

/// Tells a seat of an earlier council that it has been removed, by the council of this life.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outlived(pub Life);
cast!(744, Outlived);

/// Asks an agent for the latest life that it knows of. A removed node may ask too, and is [`Outlived`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetLife;
call!(746, Council, GetLife => Life);
