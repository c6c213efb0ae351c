//! What the log keeps of requests. The messages say what the fields mean, and can change without
//! changing what is stored.

use baton_wire::{
    Level, ShardId, Since, TrioId,
    council::{Announce, Join, ReportComplete},
};
use serde::{Deserialize, Serialize};

use crate::messages::{Register, Stamp};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registration {
    pub recorded: Option<u64>,
    pub stamp: Stamp,
    pub endpoint: String,
    pub rack: String,
    pub capacity: u64,
    #[serde(with = "Since::<6>")]
    pub level: Level,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub after: u32,
    pub nonce: u64,
    pub endpoint: String,
    #[serde(with = "Since::<6>")]
    pub level: Level,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Announcement {
    pub shard: ShardId,
    pub term: u64,
    #[serde(with = "baton_wire::Since::<8>")]
    pub index: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Completion {
    pub trio: TrioId,
    pub epoch: u64,
}

impl From<Register> for Registration {
    fn from(Register { recorded, stamp, endpoint, rack, capacity, level }: Register) -> Self {
        Self { recorded, stamp, endpoint, rack, capacity, level }
    }
}

impl From<Join> for Arrival {
    fn from(Join { after, nonce, endpoint, level }: Join) -> Self {
        Self { after, nonce, endpoint, level }
    }
}

impl From<Announce> for Announcement {
    fn from(Announce { shard, term, index }: Announce) -> Self {
        Self { shard, term, index }
    }
}

impl From<ReportComplete> for Completion {
    fn from(ReportComplete { trio, epoch }: ReportComplete) -> Self {
        Self { trio, epoch }
    }
}
