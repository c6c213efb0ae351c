//! The directories that the kernel may have in the wrong place.
//!
//! `getcwd` reads the kernel's own tree, and sends no request. Nor does anything tell us who is in a
//! directory, or is about to enter it. So each one that the kernel has keeps its id when another node
//! moves it, and is *followed* until the kernel has that id under the new name. Meanwhile programs that
//! look for it are given spare ids, since their lookups hold a lock that the move may need.

use std::{os::fd::AsFd, path::PathBuf, pin::pin, rc::Rc, time::Duration};

use baton_fuse_proto::request::{Node, Request};
use baton_fuse_sys::{inodes, pool::Watched, stack};
use baton_host::{Map, Signal, Time, race};
use baton_wire::{
    Ino,
    fs::{Attr, Kind, Name},
    timing::PUSH_LIMIT,
};

use super::notices::Notice;
use crate::{Caches, node_id::nodes};

/// How often a following that takes long is looked at, to see what it is waiting for.
const WATCH_EVERY: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Places {
    followed: Map<Ino, Following>,
    /// Those for which no task has been started yet.
    unattended: Vec<Ino>,
    /// The hash of the name in each lookup that has not been answered, by its request.
    lookups: Map<u64, u64>,
    pub(crate) notices: Map<u64, Notice>,
    /// No reply of a daemon that has crashed can still move a directory.
    pub(crate) is_past_crash: bool,
    changed: Signal,
    answered: Signal,
}

#[derive(Clone, Copy, Default)]
pub struct Following {
    /// There has been news since the last round began.
    is_due: bool,
    /// That news is of another move, so the round has an old place.
    has_moved_on: bool,
    /// The round has put it in that place, and waits only for earlier replies to land.
    is_placed: bool,
    /// A walk has been waiting for it since the last attempt.
    is_awaited: bool,
    /// A reply of ours may make the kernel drop its name, or has.
    is_endangered: bool,
    /// How many rounds have left it in its place.
    pub placings: u64,
    /// Since when it has been waiting for the kernel's locks. Waits for the cluster or a processor put this off.
    held_since: Option<Time>,
}

impl Following {
    pub fn held_for(&self, now: Time) -> Duration {
        self.held_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// What a round that has placed it has waited for was no lock that the new move needs. But the rest of that
    /// wait counts: the round's last lookup cannot be called off, and the next round has to wait for it.
    fn move_on(&mut self, now: Time) {
        if self.is_placed && !self.has_moved_on {
            self.held_since = self.held_since.map(|_| now);
        }
        self.has_moved_on = true;
    }
}

/// While it lives, a lookup has not been answered.
pub struct Unanswered<'a>(&'a Caches, u64);

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        let mut places = self.0.places.borrow_mut();
        places.lookups.remove(&self.1);
        places.answered.notify();
    }
}

impl Caches {
    /// Whether the directory's moves are followed. Otherwise it gets a fresh id in its new place.
    pub fn keeps_id(&self, ino: Ino) -> bool {
        self.with_inode(ino, |inode| inode.own_lookups > 0) == Some(true)
            && self.nodes.borrow().may_move(ino)
            && stack::is_visible()
    }

    /// Has the directory put in its true place, wherever the kernel has it once the replies so far have landed.
    pub fn start_following(&self, ino: Ino) {
        if !self.keeps_id(ino) {
            return;
        }
        let Places { followed, unattended, changed, .. } = &mut *self.places.borrow_mut();
        if !followed.contains_key(&ino) {
            unattended.push(ino);
            changed.notify();
        }
        followed.entry(ino).or_default().is_due = true;
    }

    /// The same for one that has been seen to be elsewhere. A round that has placed it already ends as soon as it can.
    pub fn follow_anew(&self, ino: Ino) {
        self.start_following(ino);
        let Places { followed, changed, .. } = &mut *self.places.borrow_mut();
        if let Some(it) = followed.get_mut(&ino) {
            it.move_on(self.host.now());
            changed.notify();
        }
    }

    /// The same for a walk that cannot go on until then.
    pub fn follow_for_walk(&self, ino: Ino) {
        self.start_following(ino);
        self.places.borrow_mut().followed.entry(ino).and_modify(|it| it.is_awaited = true);
    }

    /// The same for a reply that may cost the directory its name. Nobody is to enter it meanwhile.
    pub fn endanger(&self, ino: Ino) {
        self.start_following(ino);
        self.places.borrow_mut().followed.entry(ino).and_modify(|it| it.is_endangered = true);
    }

    pub fn is_endangered(&self, ino: Ino) -> bool {
        self.following(ino).is_some_and(|it| it.is_endangered)
    }

    /// Whether anybody is waiting for the move, so that other calls may be held up for it.
    pub(crate) fn is_urgent(&self, ino: Ino) -> bool {
        self.places.borrow_mut().followed.get_mut(&ino).is_some_and(|it| {
            std::mem::take(&mut it.is_awaited) || it.held_for(self.host.now()) < PUSH_LIMIT
        })
    }

    /// Waits for a directory that is to be followed. The caller must see that through.
    pub async fn next_to_follow(&self) -> Ino {
        loop {
            let changed = self.place_changed();
            if let Some(ino) = self.places.borrow_mut().unattended.pop() {
                return ino;
            }
            changed.await;
        }
    }

    pub fn following(&self, ino: Ino) -> Option<Following> {
        self.places.borrow().followed.get(&ino).copied()
    }

    /// Ends when any directory is next to be followed, or has been.
    pub fn place_changed(&self) -> impl Future<Output = ()> + use<> {
        self.places.borrow().changed.wait()
    }

    pub fn begin_round(&self, ino: Ino) {
        self.places
            .borrow_mut()
            .followed
            .entry(ino)
            .and_modify(|it| (it.is_due, it.has_moved_on, it.is_placed) = (false, false, false));
    }

    /// Notes whether the next wait is for the kernel.
    pub fn set_held(&self, ino: Ino, is_held: bool) {
        if let Some(it) = self.places.borrow_mut().followed.get_mut(&ino) {
            it.held_since = is_held.then(|| it.held_since.unwrap_or(self.host.now()));
        }
    }

    /// The directory's move waits for the other's, and so has been held up for no longer than that.
    pub fn hold_behind(&self, ino: Ino, other: Ino) {
        self.start_following(other);
        let now = self.host.now();
        let [own, others] = [ino, other].map(|it| self.following(it).map(|it| it.held_for(now)));
        if let Some((own, others)) = own.zip(others) {
            self.excuse(ino, own.saturating_sub(others));
        }
    }

    /// This much of the wait was not for a lock.
    fn excuse(&self, ino: Ino, time: Duration) {
        if let Some(it) = self.places.borrow_mut().followed.get_mut(&ino) {
            it.held_since = it.held_since.map(|since| self.host.now().min(since + time));
        }
    }

    /// Waits for a step of these directories' moves. They count as held up only while `is_held` says so.
    async fn watch_step<T>(
        &self,
        inos: &[Ino],
        is_held: impl Fn() -> bool,
        step: impl Future<Output = T>,
    ) -> T {
        let mut step = pin!(step);
        loop {
            let began = self.host.now();
            if let Ok(outcome) = self.host.timeout(WATCH_EVERY, &mut step).await {
                return outcome;
            }
            if !is_held() {
                inos.iter().for_each(|ino| self.excuse(*ino, self.host.now() - began));
            }
        }
    }

    /// The same for questions to the cluster.
    pub async fn unheld<T>(&self, ino: Ino, questions: impl Future<Output = T>) -> T {
        self.watch_step(&[ino], || false, questions).await
    }

    /// The same for a step that a thread of ours takes.
    pub async fn watch_thread<T>(
        &self,
        inos: &[Ino],
        (thread, step): (Watched, impl Future<Output = T>),
    ) -> T {
        self.watch_step(inos, || thread.waits_for_lock(), step).await
    }

    /// A round has found nothing more to do. False if there has been news meanwhile.
    pub fn finish_following(&self, ino: Ino) -> bool {
        let Places { followed, changed, .. } = &mut *self.places.borrow_mut();
        let next = followed.remove(&ino).filter(|it| it.is_due);
        let placed =
            |it: Following| Following { placings: it.placings + 1, held_since: None, ..it };
        followed.extend(next.map(|it| (ino, placed(it))));
        changed.notify();
        next.is_none()
    }

    /// Looks a removed directory's path up, and ends once the kernel has dropped its name, or the lookup is over.
    ///
    /// That needs no lock, which an `rmdir` here may have while it waits for the remover's mount. To open the
    /// directory by its id ends the name's lifetime, and a lookup drops a false name before it locks the parent.
    pub async fn look_up_removed(&self, ino: Ino, path: PathBuf) {
        let dir = self.door.open_inode(self.own_node(ino));
        let is_dropped = |shown: PathBuf| shown.file_name() != path.file_name();
        let dropped = async {
            while !dir.as_ref().and_then(|it| inodes::path(it.as_fd())).is_some_and(is_dropped) {
                self.host.sleep(LOOK_EVERY).await;
            }
        };
        race(self.watch_thread(&[ino], self.door.look_up(path.clone())), dropped).await;
    }

    /// Drops the name that a removed directory has in a removed parent.
    pub async fn unname(&self, ino: Ino, place @ (parent, name): (Node, &Name)) {
        let name = name.clone();
        let dropped = self.name_threads.run_watched(move |device| device.drop_name(parent, &name));
        self.watch_thread(&[ino], dropped).await;
        self.victims.borrow_mut().told(place, None);
    }

    /// Has the directory get a fresh id in its new place after all, or calls that off.
    pub fn set_abandoned(&self, ino: Ino, is_abandoned: bool) {
        self.nodes.borrow_mut().set_abandoned(ino, is_abandoned);
    }

    /// Whether the kernel has the directory's own id somewhere other than this place, which could be its home.
    pub fn is_displaced(&self, ino: Ino, place: (Node, &Name)) -> bool {
        self.nodes.borrow().home(ino).is_some_and(|(_, at)| at != Some(nodes::hash(place)))
            && self.with_inode(ino, |inode| inode.own_lookups > 0) == Some(true)
            && !self.is_spare(place.0)
    }

    /// Notes the directory's true place, in case a crash has left only the hash of that.
    pub fn recognise(&self, dir: &Attr, name: &Name) {
        let place = (self.own_node(dir.parent), name);
        self.nodes.borrow_mut().recognise(dir.ino, place);
    }

    /// The directory that the thread's rename has found under this name.
    pub fn directory_at(&self, thread: u32, place: (Node, &Name)) -> Option<Ino> {
        let given = || self.nodes.borrow().given(thread, place).map(|node| self.ino_of(node));
        let is_dir = |ino: &Ino| self.with_inode(*ino, |it| it.told().kind) == Some(Kind::Dir);
        self.cached_meaning(place).or_else(given).or_else(|| self.occupant(place)).filter(is_dir)
    }

    /// The directory whose own id was last given this name in the kernel.
    pub fn occupant(&self, place: (Node, &Name)) -> Option<Ino> {
        self.nodes.borrow().residents(place).last().copied()
    }

    /// The directories that have just lost this name in the kernel.
    pub fn leavers(&self, place: (Node, &Name)) -> Vec<Ino> {
        self.nodes.borrow().leavers(nodes::hash(place)).collect()
    }

    /// The directory whose own id the kernel may have under this name, even if its move has begun.
    pub fn tenant(&self, place: (Node, &Name)) -> Option<Ino> {
        let ino = self.victims.borrow().believed(place)?;
        self.nodes.borrow().may_be_at(ino, nodes::hash(place)).then_some(ino)
    }

    /// A lookup is answered with this meaning. The kernel drops any other directory that it has there.
    pub fn follow_ousted(&self, place: (Node, &Name), meaning: Option<Ino>) {
        let nodes = self.nodes.borrow();
        let ousted = nodes.residents(place).iter().filter(|ino| Some(**ino) != meaning);
        ousted.for_each(|ino| self.start_following(*ino));
    }

    pub fn begin_lookup(&self, request: &Request, name: &Name) -> Unanswered<'_> {
        self.places.borrow_mut().lookups.insert(request.unique, nodes::hash((request.node, name)));
        Unanswered(self, request.unique)
    }

    /// Ends once no lookup that has been sent by now can make the kernel drop the directory's name. False if
    /// it has been moved again first.
    pub async fn lookups_landed(&self, ino: Ino) -> bool {
        self.places.borrow_mut().followed.entry(ino).and_modify(|it| it.is_placed = true);
        let landed = async {
            // Otherwise no reply is to take the name, and a mover need not wait long for other names' callers.
            let is_safe = || !self.is_endangered(ino);
            self.watch_step(&[ino], is_safe, self.lookups_answered(ino)).await;
            self.watch_step(&[ino], || is_safe() || self.has_stuck_caller(), self.all_landed())
                .await;
            true
        };
        let moved_on = async {
            while !self.following(ino).is_some_and(|it| it.has_moved_on) {
                self.place_changed().await;
            }
            false
        };
        race(landed, moved_on).await.into_inner()
    }

    /// Ends once no walk that has passed `parent` is yet to be told of the directory's name there. A lookup
    /// does not say which directory it confirms, so none may outlast a move. Close the parent first.
    ///
    /// This is a wait for processors and shards, so it does not count as one for the kernel's locks.
    pub async fn drain_walks(self: &Rc<Self>, ino: Ino, parent: Node) {
        let (since, began) = (self.following(ino).and_then(|it| it.held_since), self.host.now());
        self.set_held(ino, false);
        self.steps_taken(parent).await;
        self.lookups_answered(ino).await;
        let since = since.map(|it| it + (self.host.now() - began));
        self.places.borrow_mut().followed.entry(ino).and_modify(|it| it.held_since = since);
    }

    async fn lookups_answered(&self, ino: Ino) {
        self.door.pass_queue().await;
        let requests: Vec<_> = {
            let (places, nodes) = (self.places.borrow(), self.nodes.borrow());
            let home = nodes.home(ino).and_then(|(_, place)| place);
            let concerns = |place| home == Some(place) || nodes.leavers(place).any(|it| it == ino);
            places.lookups.iter().filter(|it| concerns(*it.1)).map(|it| *it.0).collect()
        };
        while requests.iter().any(|it| self.places.borrow().lookups.contains_key(it)) {
            let answered = self.places.borrow().answered.wait();
            answered.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_that_is_stuck_in_its_last_lookup_counts_as_held_from_the_first_news() {
        let after = |seconds| Time(0) + Duration::from_secs(seconds);
        let mut it =
            Following { is_placed: true, held_since: Some(after(0)), ..Default::default() };
        it.move_on(after(5));
        assert_eq!(it.held_for(after(5)), Duration::ZERO);
        it.move_on(after(6));
        assert_eq!(it.held_for(after(8)), Duration::from_secs(3));
    }
}
