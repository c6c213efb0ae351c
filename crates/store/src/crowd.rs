//! Sending a crowd of readers to each other.
//!
//! When hundreds of nodes start the same shot, they all want the same blocks from the same three
//! stores. A store serves the first itself, and points each later one at an earlier one, whose mount
//! has the blocks or is getting them. No reader is named more than twice, which makes a binary tree.
//! The store keeps no promise by this: a reader that is let down comes back and is served.

use std::{cell::RefCell, collections::VecDeque, time::Duration};

use baton_host::{Map, Time};
use baton_wire::{ChunkId, NodeId, block::Blocks, store::COPIES};

/// A reader of a small piece is sent elsewhere only if so many have asked for it within this time. For such a piece,
/// the trip to a peer costs more than the bytes do, and the connection is probably new. Fewer take under 10 MB/s.
const SERVED_MAX: usize = 8;
const SERVED_WITHIN: Duration = Duration::from_millis(250);
const BORROWERS_MAX: u8 = 2;
/// How long a reader is taken to have what it read.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);
/// How many reads are remembered, of all chunks.
const READS_MAX: usize = 16_384;
/// Reads that begin within the same stretch of this many blocks are compared.
const STRETCH: u32 = 32;

type Key = (ChunkId, u32);

struct Read {
    reader: NodeId,
    at: Time,
    first: u32,
    end: u32,
    borrowers: u8,
}

#[derive(Default)]
pub struct Crowds {
    /// Each oldest first.
    reads: RefCell<Map<Key, VecDeque<Read>>>,
    /// When each read was, oldest first.
    times: RefCell<VecDeque<(Time, Key)>>,
}

impl Crowds {
    /// Notes a reader that could serve others, and gives the peer that it should ask, if any.
    pub fn join(&self, blocks: Blocks, reader: NodeId, now: Time, nodes: usize) -> Option<NodeId> {
        self.forget_old(now);
        let (key, Blocks { first, end, .. }) = ((blocks.chunk.id, blocks.first / STRETCH), blocks);
        let mut reads = self.reads.borrow_mut();
        let crowd = reads.entry(key).or_default();
        let covers = |read: &Read| read.first <= first && end <= read.end;
        if crowd.iter().any(|read| read.reader == reader && covers(read)) {
            return None;
        }
        // A file's writer holds a copy of all its chunks, and has already sent each of them twice.
        let served = if blocks.is_bulk() && nodes > SERVED_MAX * COPIES { 1 } else { SERVED_MAX };
        let is_recent = |read: &&Read| blocks.is_bulk() || now - read.at <= SERVED_WITHIN;
        let recent = crowd.iter().rev().take_while(is_recent);
        let is_crowded = recent.filter(|read| covers(read)).nth(served - 1).is_some();
        let lender = crowd.iter_mut().find(|read| covers(read) && read.borrowers < BORROWERS_MAX);
        let peer = lender.filter(|_| is_crowded).map(|lender| {
            lender.borrowers += 1;
            lender.reader
        });
        crowd.push_back(Read { reader, at: now, first, end, borrowers: 0 });
        self.times.borrow_mut().push_back((now, key));
        peer
    }

    fn forget_old(&self, now: Time) {
        let (mut reads, mut times) = (self.reads.borrow_mut(), self.times.borrow_mut());
        while let is_full = times.len() >= READS_MAX
            && let Some((_, key)) =
                times.pop_front_if(|(at, _)| is_full || now - *at > REMEMBERED_FOR)
            && let Some(crowd) = reads.get_mut(&key)
        {
            crowd.pop_front();
            if crowd.is_empty() {
                reads.remove(&key);
            }
        }
    }
}
