//! Sending a crowd of readers to each other.
//!
//! When hundreds of nodes start the same shot, they all want the same blocks from the same three
//! stores. A store serves the first few itself, and points each later one at a random earlier one,
//! whose mount has the blocks or is getting them. That makes a tree of logarithmic depth. The store
//! keeps no promise by this: a reader that is let down comes back and insists.

use std::{cell::RefCell, collections::VecDeque, time::Duration};

use baton_host::{Map, Time};
use baton_wire::{ChunkId, NodeId, block::Blocks};

/// How many nodes get the same blocks from this store before any is sent elsewhere.
const SERVED_MAX: usize = 8;
/// Readers count as one crowd for this long after the first.
const CROWD_LASTS: Duration = Duration::from_secs(2);
const CROWDS_MAX: usize = 4096;
const READERS_MAX: usize = 256;

type Key = (ChunkId, u32, u32);

#[derive(Default)]
pub struct Crowds {
    readers: RefCell<Map<Key, Vec<NodeId>>>,
    /// When each began, oldest first.
    began: RefCell<VecDeque<(Time, Key)>>,
}

impl Crowds {
    /// Notes a reader that could serve others, and gives the peer that it should ask, if any.
    pub fn join(&self, blocks: Blocks, reader: NodeId, now: Time, random: u64) -> Option<NodeId> {
        let (mut readers, mut began) = (self.readers.borrow_mut(), self.began.borrow_mut());
        while let Some((_, key)) =
            began.pop_front_if(|(at, _)| now - *at > CROWD_LASTS || readers.len() >= CROWDS_MAX)
        {
            readers.remove(&key);
        }
        let key = (blocks.chunk.id, blocks.first, blocks.end);
        let crowd = readers.entry(key).or_insert_with(|| {
            began.push_back((now, key));
            Vec::new()
        });
        if crowd.contains(&reader) {
            return None;
        }
        let peer = (crowd.len() >= SERVED_MAX).then(|| crowd[random as usize % crowd.len()]);
        if crowd.len() < READERS_MAX {
            crowd.push(reader);
        }
        peer
    }
}
