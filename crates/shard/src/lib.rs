//! The shard role: a part of the namespace, and the tokens and locks for it.
//!
//! ```text
//!  role      hosts the replicas that the map names, and routes requests to their leaders
//!  replica   one Raft replica: makes a leader for each term that it wins
//!  leader    lives for one term: read tokens, recalls, transactions, background chores
//!  state     the replicated state machine: inodes, names, extents, write tokens, locks, fences
//! ```
//!
//! A change takes this path. The leader rehearses it against the applied state, which shows what it
//! needs and which tokens it touches. It stops granting those, recalls them, and proposes the
//! change along with the list. Apply runs the same code, and lets the change take effect only if it
//! touches nothing outside that list. Changes never wait for each other on the way, so any number
//! of them, even in one directory, share a commit.

mod fitness;
mod leader;
mod lost_changes;
mod peer;
mod ranks;
mod relays;
mod replica;
mod role;
mod room;
mod state;

pub use role::run;

#[derive(Clone, Debug)]
pub struct Config {
    /// The read tokens that one shard's leader has room for, with one holder each. A further holder takes
    /// a fifth as much.
    pub tokens: usize,
    /// The most extents that one entry removes for a write, a truncation or a hole, which bounds how long
    /// it holds up the shard.
    pub cut_max: usize,
    pub consensus: baton_consensus::Config,
}

impl Default for Config {
    fn default() -> Self {
        Self { tokens: 1 << 20, cut_max: 2048, consensus: Default::default() }
    }
}

/// Why the role has stopped.
#[derive(Debug, thiserror::Error)]
#[error("the shards' storage has failed: {0}")]
pub struct Error(#[from] baton_consensus::Error);

impl Error {
    /// Whether the files are damaged, on a disk that may well be sound.
    pub fn is_damage(&self) -> bool {
        self.0.is_damage()
    }
}
