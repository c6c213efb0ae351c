//! What programs asked and got back. Workloads write it and checkers read it.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    fmt,
    ops::Range,
    time::Duration,
};

use baton_wire::{Errno, Ino, NodeId, fs::Attr};

use crate::{
    model::{file::FileOp, names::NameOp},
    photographer::Picture,
};

/// One life of one node's mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Actor {
    pub node: NodeId,
    pub life: u32,
}

impl fmt::Display for Actor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "mount {}.{}", self.node, self.life)
    }
}

/// A request that reached a daemon.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub actor: Actor,
    pub call: &'static str,
    pub start: Duration,
    /// `Duration::MAX` until it returns.
    pub end: Duration,
    pub error: Option<Errno>,
}

/// An operation, with what it returned inside `op`. Times are the world's true ones.
#[derive(Clone, Debug)]
pub struct Event<Op> {
    pub actor: Actor,
    pub start: Duration,
    pub end: Duration,
    pub op: Op,
    pub error: Option<Errno>,
}

/// An operation on a shared file.
#[derive(Clone, Debug)]
pub struct FileEvent {
    pub event: Event<FileOp>,
    /// For a change, when it was reported to be durable, if ever.
    pub saved: Option<Duration>,
}

/// A frame is written under a temporary name, closed, and renamed to its number.
#[derive(Clone, Debug)]
pub enum FrameOp {
    Publish {
        frame: u32,
        cells: usize,
    },
    /// `None`: there was no such name.
    Fetch {
        frame: u32,
        cells: Option<Vec<u32>>,
    },
    /// The start of an unlink.
    Retire {
        frame: u32,
    },
    /// A read through a handle that was opened earlier.
    ReadOpen {
        frame: u32,
        cells: Vec<u32>,
    },
}

/// One snapshot.
#[derive(Default)]
pub struct Photo {
    /// From the request to its success, if the operator saw that.
    pub taking: Option<Range<Duration>>,
    pub readings: Vec<Result<Picture, Errno>>,
    /// What `diff` said of it and an earlier snapshot.
    pub diff: Option<(u64, Vec<Vec<u8>>)>,
    /// The directories of the root that were restored from it, each with the name of its copy.
    pub restores: Vec<(String, String)>,
}

impl Photo {
    pub fn picture(&self) -> Option<&Picture> {
        self.readings.iter().flatten().next()
    }
}

#[derive(Default)]
pub struct History {
    pub calls: RefCell<Vec<Call>>,
    pub names: RefCell<Vec<Event<NameOp>>>,
    /// The directories that the namespace workload starts with, each with no parent that it knows.
    pub roots: RefCell<Vec<Ino>>,
    pub files: RefCell<BTreeMap<Ino, Vec<FileEvent>>>,
    pub frames: RefCell<Vec<Event<FrameOp>>>,
    /// Pairs of reads of the same bytes, each pair under one shared lock.
    pub locked_reads: RefCell<Vec<Event<[Vec<u8>; 2]>>>,
    pub photos: RefCell<BTreeMap<u64, Photo>>,
    /// The size of each shared file's cells.
    pub units: RefCell<BTreeMap<Ino, usize>>,
    /// The tag of every inode whose attributes have been seen.
    pub tags: RefCell<BTreeMap<Ino, u32>>,
    last_number: Cell<u32>,
}

impl History {
    /// A number for a write or an inode, never zero and never the same twice.
    pub fn number(&self) -> u32 {
        self.last_number.set(self.last_number.get() + 1);
        self.last_number.get()
    }

    pub fn begin(&self, actor: Actor, call: &'static str, start: Duration) -> usize {
        let mut calls = self.calls.borrow_mut();
        calls.push(Call { actor, call, start, end: Duration::MAX, error: None });
        calls.len() - 1
    }

    pub fn end(&self, number: usize, end: Duration, error: Option<Errno>) {
        let call = &mut self.calls.borrow_mut()[number];
        (call.end, call.error) = (end, error);
    }

    pub fn identify(&self, attr: &Attr) -> Ino {
        let earlier = self.tags.borrow_mut().insert(attr.ino, attr.uid);
        assert!(earlier.is_none_or(|tag| tag == attr.uid), "inode {} was used twice", attr.ino);
        attr.ino
    }
}

/// Whether an error leaves it open if the call took effect.
pub fn is_failure(error: Errno) -> bool {
    [Errno::IO, Errno::NOSPC, crate::DISCONNECTED].contains(&error)
}
