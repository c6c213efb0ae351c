//! Making the kernel exchange two directories, as another node has.
//!
//! A lookup that brought one would drop the other's name. Only a rename changes both at once, so a thread
//! of ours makes one. It is shown the names as the kernel has them, and no shard hears of it.

use std::{pin::pin, rc::Rc};

use baton_fuse_proto::request::{Node, Request};
use baton_wire::{
    Errno,
    fs::{Attr, Entry, Kind, Name},
    timing::PUSH_LIMIT,
};
use futures::future::join_all;
use rustix::fs::RenameFlags;

use crate::{Caches, Outcome, node_id::nodes::Place};

/// One of two directories that the kernel is being made to exchange.
pub struct Side {
    /// The first of the two, by which our thread is known.
    pair: Node,
    place: Place,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Sought,
    Shown,
    /// Our thread has the locks. From here on no walk passes through the parent.
    Locked,
    Exchanged,
}

impl Caches {
    /// Makes one attempt to exchange two directories that are at rest. It must be run to its end.
    pub async fn make_exchange(&self, sides: [(Node, Place); 2]) -> Outcome {
        let way =
            |(_, (parent, name)): &(Node, Place)| Some((self.path_of(*parent)?, name.clone()));
        let [Some(from), Some(to)] = sides.each_ref().map(way) else { return Outcome::Unreached };
        let places = sides.each_ref().map(|(_, (parent, name))| (*parent, name));
        let _renaming = self.renaming(places);
        let pair = sides[0].0;
        let side = |(dir, place)| (dir, Side { pair, place, stage: Stage::Sought });
        self.exchanges.borrow_mut().extend(sides.clone().map(side));
        let inos = sides.each_ref().map(|(dir, _)| self.ino_of(*dir));
        self.watch_thread(&inos, self.door.rename_alone(pair, [from, to], RenameFlags::EXCHANGE))
            .await;
        match sides.each_ref().map(|(dir, _)| Some(self.exchanges.borrow_mut().remove(dir)?.stage))
        {
            [Some(Stage::Exchanged), _] => Outcome::Moved,
            _ => Outcome::Unreached,
        }
    }

    /// The directory that this thread is to take from that place, if the kernel still has it there.
    fn side_at(&self, thread: u32, (parent, name): (Node, &Name)) -> Option<(Node, Stage)> {
        let (sides, place) = (self.exchanges.borrow(), (parent, name.clone()));
        let is_meant =
            |it: &Side| it.place == place && self.door.renamed_by(thread) == Some(it.pair);
        let (dir, side) = sides.iter().find(|(_, it)| is_meant(it))?;
        (self.place_of(*dir) == Some(place)).then_some((*dir, side.stage))
    }

    fn set_stage(&self, dir: Node, stage: Stage) {
        self.exchanges.borrow_mut().entry(dir).and_modify(|it| it.stage = stage);
    }

    /// What to answer that thread's lookup with. The error is one for which the kernel drops no name.
    pub fn show_side(&self, request: &Request, name: &Name) -> Result<(Node, Attr), Errno> {
        let place = (request.node, name);
        let (dir, _) = self.side_at(request.pid, place).ok_or(Errno::NOMEM)?;
        let attr = self.with_inode(self.ino_of(dir), |it| *it.told()).ok_or(Errno::NOMEM)?;
        self.looked_up(dir, &attr);
        self.nodes.borrow_mut().give(request.pid, place, dir, self.host.now());
        self.victims.borrow_mut().told(place, Some((attr.ino, attr.kind)));
        self.set_stage(dir, Stage::Shown);
        Ok((dir, attr))
    }

    /// Serves that thread's rename. Await nothing between this and the reply.
    pub async fn exchange(
        self: &Rc<Self>,
        request: &Request,
        places: [(Node, &Name); 2],
    ) -> Result<(), Errno> {
        let advance = |from, to| match places.map(|place| self.side_at(request.pid, place)) {
            [Some(a), Some(b)] if [a.1, b.1] == [from; 2] => Ok([a, b].map(|(dir, _)| {
                self.set_stage(dir, to);
                Entry { ino: self.ino_of(dir), kind: Kind::Dir }
            })),
            // If a name had a lifetime, we cannot tell what was found. The second try asks about both.
            _ => Err(Errno::STALE),
        };
        let dirs = advance(Stage::Shown, Stage::Locked)?;
        join_all([0, 1].map(|side| self.drain_walks(dirs[side].ino, places[side].0))).await;
        let mut landed = pin!(self.all_landed());
        // A caller that is stuck may be waiting for this rename's locks.
        while self.host.timeout(PUSH_LIMIT, &mut landed).await.is_err() && !self.has_stuck_caller()
        {
        }
        let [moved, swapped] = advance(Stage::Locked, Stage::Exchanged)?;
        self.renamed(request, places, moved, Some(swapped));
        Ok(())
    }

    pub(crate) fn has_exchange_in(&self, dir: Node) -> bool {
        self.exchanges.borrow().values().any(|it| it.place.0 == dir)
    }

    /// Whether this walk must wait for an exchange in its directory, even if it is one of our own.
    pub(crate) fn meets_exchange(&self, request: &Request) -> bool {
        let bars = |it: &Side| it.place.0 == request.node && it.stage >= Stage::Locked;
        self.exchanges.borrow().values().any(bars) && self.door.renamed_by(request.pid).is_none()
    }
}
