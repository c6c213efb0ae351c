//! Following a directory to a name under which the kernel has another, for `cache::exchanges`.

use baton_fuse_coherence::Outcome;
use baton_fuse_proto::request::{Node, Op, Request};
use baton_fuse_sys::caller;
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Name},
};

use crate::ops::{Filesystem, Result};

impl Filesystem {
    /// `None` if a lookup of the directory's new name is the way to move it.
    pub(in crate::ops) async fn spare_occupant(
        &self,
        (dir, name): &(Attr, Name),
    ) -> Result<Option<Outcome>> {
        let caches = &self.caches;
        let (node, to) = (caches.own_node(dir.ino), (caches.own_node(dir.parent), name.clone()));
        let from = caches.place_of(node);
        let is_other = |it: &Ino| *it != dir.ino && caches.keeps_id(*it);
        let Some(occupant) = caches.occupant((to.0, name)).filter(is_other) else {
            return Ok(None);
        };
        let steps = match caches.unheld(dir.ino, self.steps_to(occupant)).await {
            Err(Errno::STALE) => return Ok(None),
            steps => steps?.unwrap_or_default(),
        };
        let other = caches.own_node(occupant);
        let goal = steps.last().map(|(it, name)| (caches.own_node(it.parent), name.clone()));
        let is_still_at =
            |dir, place| caches.is_at_rest(dir) && caches.place_of(dir).as_ref() == place;
        if goal.as_ref().is_none_or(|goal| *goal == to)
            || !is_still_at(node, from.as_ref())
            || !is_still_at(other, Some(&to))
        {
            return Ok(Some(Outcome::Refused));
        }
        if let Some(from) = from.filter(|from| goal.as_ref() == Some(from)) {
            return Ok(Some(caches.make_exchange([(node, from), (other, to)]).await));
        }
        // It leaves first, unless it may be waiting for this one.
        let is_free = goal.is_some_and(|(parent, name)| caches.occupant((parent, &name)).is_none())
            && steps.iter().rev().skip(1).all(|step| !self.must_move(step));
        if is_free {
            caches.hold_behind(dir.ino, occupant);
        } else {
            caches.start_following(occupant);
        }
        Ok(is_free.then_some(Outcome::Refused))
    }

    /// Whether the request is part of a rename by a thread of ours, or of a daemon that has crashed. A program's
    /// exchange that is taken for that is refused, but the program has been killed, and never learns of it.
    pub(in crate::ops) fn is_for_kernel_alone(&self, request: &Request, op: &Op) -> bool {
        match op {
            Op::Lookup(_) | Op::Rename(..)
                if self.caches.door.renamed_by(request.pid).is_some() =>
            {
                true
            }
            Op::Rename(args, ..) if args.flags == libc::RENAME_EXCHANGE => {
                self.caches.door.is_thread(request.pid) || caller::is_dying(request.pid)
            }
            _ => false,
        }
    }

    pub(in crate::ops) async fn serve_exchange(&self, request: &Request, op: Op) -> Result {
        match op {
            op if self.caches.repeats_rename(request.pid) => {
                self.serve_file_rename(request, op).await
            }
            Op::Lookup(name) => {
                let (dir, attr) = self.caches.show_side(request, &name)?;
                self.answer_with_id(request, dir, &attr)
            }
            Op::Rename(args, from, to) => {
                let places = [(request.node, &from), (Node(args.to_dir), &to)];
                self.caches.exchange(request, places).await?;
                self.done(request)
            }
            _ => Err(Errno::INVAL),
        }
    }
}
