//! Finds the path that an event had, and whether a reader wants it and may see it.
//!
//! The directories above an event are on any shards. What those say is shared by all readers, but counts for an
//! event only if they were asked after it, so no answer has to be taken back.

use std::{cell::RefCell, rc::Rc};

use baton_host::{Map, Time};
use baton_wire::{
    Ino,
    feed::{ANSWER_WITHIN, Action, Event, Filter, Position},
    fs::{Kind, Name},
    rights::{LIST, SEARCH},
    shard::Refusal,
};

use super::{Leader, coordinator::PEER_PATIENCE, waits::Flights};
use crate::{
    peer::{FindName, FindPlacement},
    state::{
        events::{self, Place},
        feed::{Nanos, Placement, Setting},
    },
};

/// Each level costs a request, and any user can nest without end.
const DEPTH_MAX: usize = 256;
const KNOWN_MAX: usize = 16 * 1024;

pub enum Sight {
    Shown(Event),
    Unwanted,
    Unplaced,
}

#[derive(Default)]
pub struct Paths {
    placements: RefCell<Map<Ino, Heard>>,
    placements_asked: Flights<Ino, Heard>,
    /// Directories' names, by cookie. That is a hash of the name, so they stay true.
    names: RefCell<Map<(Ino, u64), Name>>,
    names_asked: Flights<(Ino, u64), Option<Name>>,
}

#[derive(Clone)]
struct Heard {
    placement: Option<Rc<Placement>>,
    asked_at: Time,
    /// How far this shard had got by then.
    asked_after: Position,
}

/// An event's position and time, and when its reader asked.
#[derive(Clone, Copy)]
struct Occasion(Position, Nanos, Time);

/// A directory on the way to an event, and what leads on from it.
struct Hop {
    dir: Ino,
    placement: Rc<Placement>,
    child: Ino,
    cookie: Option<u64>,
}

/// Which of a directory's settings counts.
type Era = fn(&Placement) -> &Setting;
const THEN: Era = |placement| &placement.then;
const NOW: Era = Placement::latest;

struct Found {
    path: Vec<Name>,
    is_nameless: bool,
}

impl Paths {
    pub fn tidy(&self, now: Time) {
        let mut placements = self.placements.borrow_mut();
        placements.retain(|_, heard| now - heard.asked_at < ANSWER_WITHIN);
        if placements.is_empty() {
            (*placements, *self.names.borrow_mut()) = Default::default();
        }
    }
}

fn remember<K: std::hash::Hash + Eq, V>(known: &RefCell<Map<K, V>>, key: K, value: V) {
    let mut known = known.borrow_mut();
    if known.len() >= KNOWN_MAX {
        known.clear();
    }
    known.insert(key, value);
}

impl Heard {
    fn serves(&self, Occasion(position, time, asked_at): Occasion) -> bool {
        self.asked_after >= position
            && self.asked_at >= asked_at
            && self.placement.as_ref().is_none_or(|it| (it.from..it.until).contains(&time))
    }
}

/// How many of the filter's names the hops begin with.
fn shared_with(filter: &Filter, hops: &[Hop]) -> usize {
    let pairs = hops.iter().zip(&filter.path);
    pairs.take_while(|(hop, name)| hop.cookie == Some(name.cookie())).count()
}

/// A name that the reader has typed needs no listing.
fn is_visible(filter: &Filter, hops: &[Hop]) -> bool {
    let (Some(user), typed) = (&filter.user, shared_with(filter, hops)) else { return true };
    hops.iter().enumerate().all(|(depth, Hop { placement, .. })| {
        let needed = if depth < typed { SEARCH } else { LIST };
        [THEN, NOW].iter().all(|era| era(placement).permissions.allow(user, needed))
    })
}

/// The same for the steps of the `present` way that the `former` lacks. So a directory that has moved to where
/// the reader may go keeps the names that they have typed in it.
fn is_still_visible(filter: &Filter, former: &[Hop], present: &[Hop]) -> bool {
    let (Some(user), typed) = (&filter.user, shared_with(filter, present)) else { return true };
    present.iter().enumerate().all(|(depth, hop)| {
        let needed = if depth < typed { SEARCH } else { LIST };
        former.iter().any(|it| (it.dir, it.cookie) == (hop.dir, hop.cookie))
            || hop.placement.latest().permissions.allow(user, needed)
    })
}

impl Leader {
    pub(super) async fn sight_event(
        self: &Rc<Self>,
        events::Event { mut action, author, entry, place, other }: events::Event,
        (position, time): (Position, Nanos),
        filter: &Filter,
        asked_at: Time,
    ) -> Result<Sight, Refusal> {
        let occasion = Occasion(position, time, asked_at);
        // An exchange's entry is what came to the name. What left it may be a directory.
        let moves_a_tree = action == Action::Exchange || other.is_some() && entry.kind == Kind::Dir;
        let is_wanted = |hops: &[Hop]| {
            let shared = shared_with(filter, hops);
            let moves_all = moves_a_tree && shared == hops.len();
            (shared == filter.path.len() || moves_all) && is_visible(filter, hops)
        };
        let Some(hops) = self.hops_to(&place, entry.ino, occasion, THEN).await? else {
            return Ok(Sight::Unplaced);
        };
        let is_here = is_wanted(&hops);
        if !is_here && action != Action::Rename {
            return Ok(Sight::Unwanted);
        }
        let other_hops = match &other {
            Some(other) => self.hops_to(other, entry.ino, occasion, THEN).await?,
            None => None,
        };
        if !is_here && !other_hops.as_deref().is_some_and(is_wanted) {
            return Ok(Sight::Unwanted);
        }
        let mut ends = [Some((&place, hops)), other.as_ref().zip(other_hops)]
            .map(|end| end.filter(|(_, hops)| is_visible(filter, hops)));
        let has_moved = |hop: &Hop| hop.placement.latest().place != hop.placement.then.place;
        for end in &mut ends {
            // A move into a closed directory hides what is below it, as a `chmod` does.
            if let Some((place, hops)) = end
                && filter.user.is_some()
                && hops.iter().any(has_moved)
            {
                let Some(present) = self.hops_to(place, entry.ino, occasion, NOW).await? else {
                    return Ok(Sight::Unplaced);
                };
                if !is_still_visible(filter, hops, &present) {
                    *end = None;
                }
            }
        }
        // In a directory that the reader may search but not list, only one of two names may be seen.
        match (action, &ends) {
            (Action::Rename, [Some(_), None]) => action = Action::MoveIn,
            (Action::Rename, [None, _]) => {
                action = Action::MoveOut;
                ends.reverse();
            }
            _ => {}
        }
        if ends[0].is_none() {
            return Ok(Sight::Unwanted);
        }
        let mut found = [None, None];
        for (end, found) in ends.iter().zip(&mut found) {
            if let Some((place, hops)) = end {
                *found = self.name_hops(place, hops, entry.kind).await?;
            }
        }
        let [Some(Found { path, is_nameless }), other] = found else { return Ok(Sight::Unplaced) };
        // So far names have been compared only by their hashes.
        let is_other_name =
            |(it, typed): (&Name, &Name)| it != typed && it.cookie() == typed.cookie();
        if path.iter().zip(&filter.path).any(is_other_name) {
            return Ok(Sight::Unwanted);
        }
        let (time, dir, other) = (time.into(), place.dir(), other.map(|it| it.path));
        Ok(Sight::Shown(Event { time, author, action, entry, dir, path, is_nameless, other }))
    }

    /// From the root down. `None` if some directory is no longer on record.
    async fn hops_to(
        self: &Rc<Self>,
        place: &Place,
        mut child: Ino,
        occasion: Occasion,
        era: Era,
    ) -> Result<Option<Vec<Hop>>, Refusal> {
        let (mut dir, mut hops) = (place.dir(), Vec::new());
        let mut cookie = match place {
            Place::Root => return Ok(Some(hops)),
            Place::Named(_, name) => Some(name.cookie()),
            Place::Far(_, cookie) => Some(*cookie),
            Place::Within(_) => None,
        };
        while hops.len() < DEPTH_MAX
            && let Some(placement) = self.placement_of(dir, occasion).await?
            && !era(&placement).is_lost(dir)
        {
            let above = era(&placement).place;
            hops.push(Hop { dir, placement, child, cookie });
            if dir == Ino::ROOT {
                hops.reverse();
                return Ok(Some(hops));
            }
            let Some((parent, its_cookie)) = above else { break };
            (child, dir, cookie) = (dir, parent, Some(its_cookie));
        }
        Ok(None)
    }

    async fn placement_of(
        self: &Rc<Self>,
        ino: Ino,
        occasion: Occasion,
    ) -> Result<Option<Rc<Placement>>, Refusal> {
        let mut heard = self.paths.placements.borrow().get(&ino).cloned();
        loop {
            if let Some(heard) = heard.filter(|it| it.serves(occasion)) {
                return Ok(heard.placement);
            }
            let asking =
                Box::pin(self.clone().ask_placement(FindPlacement { ino, at: occasion.1 }));
            heard = Some(self.paths.placements_asked.join_or_start(self, ino, asking).await?);
        }
    }

    async fn ask_placement(self: Rc<Self>, ask: FindPlacement) -> Result<Heard, Refusal> {
        let (asked_at, asked_after) = (self.host().now(), Position::end_of(self.group.applied()));
        let placement = match ask.ino.shard() {
            shard if shard == self.shard => self.settled_placement(ask).await,
            shard => self.call_shard(shard, &ask, PEER_PATIENCE).await?,
        };
        let heard = Heard { placement: placement.map(Rc::new), asked_at, asked_after };
        remember(&self.paths.placements, ask.ino, heard.clone());
        Ok(heard)
    }

    async fn name_hops(
        self: &Rc<Self>,
        place: &Place,
        hops: &[Hop],
        kind: Kind,
    ) -> Result<Option<Found>, Refusal> {
        let mut path = Vec::with_capacity(hops.len());
        for (depth, &Hop { dir, child: ino, cookie, .. }) in hops.iter().enumerate() {
            let is_last = depth + 1 == hops.len();
            let name = match (place, cookie) {
                (_, None) => None,
                (Place::Named(_, name), _) if is_last => Some(name.clone()),
                (_, Some(cookie)) if is_last && kind != Kind::Dir => {
                    Box::pin(self.clone().ask_name(FindName { ino, dir, cookie })).await?
                }
                (_, Some(cookie)) => self.name_of_directory(ino, dir, cookie).await?,
            };
            match name {
                Some(name) => path.push(name),
                None => return Ok(is_last.then_some(Found { path, is_nameless: true })),
            }
        }
        Ok(Some(Found { path, is_nameless: false }))
    }

    async fn name_of_directory(
        self: &Rc<Self>,
        ino: Ino,
        dir: Ino,
        cookie: u64,
    ) -> Result<Option<Name>, Refusal> {
        let key = (ino, cookie);
        if let Some(name) = self.paths.names.borrow().get(&key) {
            return Ok(Some(name.clone()));
        }
        let asking = Box::pin(self.clone().ask_name(FindName { ino, dir, cookie }));
        let name = self.paths.names_asked.join_or_start(self, key, asking).await?;
        Ok(name.inspect(|name| remember(&self.paths.names, key, name.clone())))
    }

    async fn ask_name(self: Rc<Self>, ask: FindName) -> Result<Option<Name>, Refusal> {
        self.call_shard(ask.dir.shard(), &ask, PEER_PATIENCE).await
    }

    pub async fn find_placement(
        self: Rc<Self>,
        ask: FindPlacement,
    ) -> Result<Option<Placement>, Refusal> {
        // The permissions decide what a user is shown, so they must not be a deposed leader's.
        self.confirm().await?;
        Ok(self.settled_placement(ask).await)
    }

    /// A move that is only prepared here may have been committed before the event.
    async fn settled_placement(
        &self,
        FindPlacement { ino, at }: FindPlacement,
    ) -> Option<Placement> {
        while self.records().inode(ino).is_some_and(|inode| inode.claimed) {
            self.inode_waits.wait(ino).await;
        }
        self.records().placement(ino, at)
    }

    pub async fn find_name(
        self: Rc<Self>,
        FindName { ino, dir, cookie }: FindName,
    ) -> Result<Option<Name>, Refusal> {
        let name = || self.records().name_of(ino, (dir, cookie));
        if name().is_none() {
            self.confirm().await?;
        }
        while name().is_none()
            && self.records().inode(dir).is_some_and(|dir| dir.is_name_in_doubt(cookie))
        {
            self.inode_waits.wait(dir).await;
        }
        Ok(name())
    }
}
