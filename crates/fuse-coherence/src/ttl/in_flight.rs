//! Following each reply that gives a lifetime until its caller has acted on it.
//!
//! The kernel starts a lifetime when the caller wakes, which can be any time later. A lookup that only
//! confirms a name holds no lock meanwhile, so it even undoes an expiry. A reply is therefore *in hand*
//! until its thread asks again, or is seen to have moved on. For that long its lifetimes count as
//! not having begun.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use baton_fuse_proto::request::{Node, Request, UNKNOWN_THREAD};
use baton_fuse_sys::{
    caller::{self, State},
    census, look,
    nudge::nudge,
    stack::{self, Progress},
};
use baton_host::{Map, Set, Time};
use baton_wire::{
    Ino,
    activity::Cause,
    fs::Name,
    timing::{PUSH_LIMIT, WINDOW},
};
use futures::future::join_all;

use crate::{Caches, WAKE_MARGIN, dentry::invalidation::Batch, node_id::nodes::Place};

/// How soon, and at last how often, a thread that is being waited for is looked at.
const LOOK_FIRST: Duration = Duration::from_millis(1);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A thread that others have been waiting for this long is [lent a processor](nudge).
pub(crate) const NUDGE_AFTER: Duration = Duration::from_millis(500);

/// What one reply gives lifetimes to.
#[derive(Default)]
pub struct Gifts {
    /// Each name, and whether the lifetime is that of its absence.
    pub names: Vec<(Place, bool)>,
    /// The inodes whose attributes have one.
    pub inos: Vec<Ino>,
    /// The longest of the lifetimes, with [`WAKE_MARGIN`] added.
    pub length: Duration,
    /// The directory that it lets a walk pass through or enter.
    step: Option<Node>,
}

struct Reply {
    ticket: Ticket,
    gifts: Gifts,
    /// The recorded lifetimes allow for a landing up to [`WAKE_MARGIN`] after this.
    allowed_from: Time,
    unseen_since: Option<Duration>,
    /// The last look found it asleep, with the reply still in hand.
    is_stuck: bool,
}

/// Names a reply: its thread and a serial number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Ticket(u32, u64);

/// A thread waits for one reply at a time.
#[derive(Default)]
pub struct InHand {
    replies: Map<u32, Reply>,
    issued: u64,
    /// The directories in which hidden callers have begun changes, each with the number of the last.
    changed_unseen: Map<Node, u64>,
    /// The directories for which a census is under way, each with the end of its last lifetime.
    censuses: BTreeSet<(Ino, Time)>,
}

impl InHand {
    pub fn give(&mut self, thread: u32, gifts: Gifts, now: Time) {
        self.issued += 1;
        let ticket = Ticket(thread, self.issued);
        self.replies.insert(
            thread,
            Reply { ticket, gifts, allowed_from: now, unseen_since: None, is_stuck: false },
        );
    }

    /// `None` if the thread cannot be followed, which takes a trial node.
    pub fn ticket_of(&self, thread: u32) -> Option<Ticket> {
        self.replies.get(&thread).map(|it| it.ticket)
    }

    /// A reply in hand starts the lifetime of whatever its name has been renamed to.
    pub fn hand_over(&mut self, from: (Node, &Name), to: (Node, &Name)) {
        for Reply { gifts, .. } in self.replies.values_mut() {
            if gifts.names.iter().any(|((dir, name), _)| (*dir, name) == from) {
                gifts.names.push(((to.0, to.1.clone()), false));
            }
        }
    }

    /// The replies that may yet start the lifetime of the inode's attributes.
    pub fn giving(&self, ino: Ino) -> Vec<Ticket> {
        self.replies
            .values()
            .filter(|it| it.gifts.inos.contains(&ino))
            .map(|it| it.ticket)
            .collect()
    }

    /// The replies that may yet start the lifetime of one of these names, and the longest lifetime.
    pub fn concerning<'a>(
        &self,
        dir: Node,
        names: impl Iterator<Item = &'a Name>,
    ) -> (Vec<Ticket>, Duration) {
        let names: Set<_> = names.collect();
        let is_one = |((at, name), _): &(Place, bool)| *at == dir && names.contains(name);
        let replies = self.replies.values().filter(|reply| reply.gifts.names.iter().any(is_one));
        let (tickets, lengths): (_, Vec<_>) =
            replies.map(|it| (it.ticket, it.gifts.length)).unzip();
        (tickets, lengths.into_iter().max().unwrap_or_default())
    }
}

impl Caches {
    /// Follows a reply that gives no lifetime, but may move or drop a name.
    pub fn await_landing(&self, thread: u32) {
        self.follow_reply(thread, Gifts::default());
    }

    /// Follows a reply with a directory's attributes, until the step that it may allow has been taken.
    pub fn await_step(&self, request: &Request) {
        self.follow_reply(request.pid, Gifts { step: Some(request.node), ..Gifts::default() });
    }

    fn follow_reply(&self, thread: u32, gifts: Gifts) {
        if self.features.drop_names && thread != UNKNOWN_THREAD {
            self.in_hand.borrow_mut().give(thread, gifts, self.host.now());
        }
    }

    /// Ends once every thread that has been let into the directory by now has taken that step.
    pub(crate) async fn steps_taken(self: &Rc<Self>, dir: Node) {
        let ino = self.ino_of(dir);
        self.expect_more_moves(ino);
        self.end_lifetime(ino).await;
        if self.has_unseen_users(ino)
            && let Some(until) = self.with_inode(ino, |it| it.demand.kept_until)
        {
            if self.in_hand.borrow_mut().censuses.insert((ino, until)) {
                self.host.spawn(self.clone().take_census_of_steps((ino, until)));
            }
            self.progress.until(|| !self.in_hand.borrow().censuses.contains(&(ino, until))).await;
        }
        self.landed_if(|step| step == Some(dir)).await;
    }

    /// Starts the census that the directory's move will need, so that it overlaps the commit.
    pub fn prepare_move(self: &Rc<Self>, ino: Ino) {
        if let Some((parent, _)) = self.place_of(self.own_node(ino)).filter(|_| self.keeps_id(ino))
        {
            let caches = self.clone();
            self.host.spawn(async move { caches.steps_taken(parent).await });
        }
    }

    async fn take_census_of_steps(self: Rc<Self>, census: (Ino, Time)) {
        let dirs = self.awaiting_census();
        self.unseen_steps_taken().await;
        for (dir, until) in dirs {
            if self.with_inode(dir, |it| it.demand.kept_until) == Some(until) {
                self.clear_unseen_users(dir);
            }
        }
        self.in_hand.borrow_mut().censuses.remove(&census);
        self.progress.notify();
    }

    /// Ends once every thread of the machine has been seen outside a step.
    async fn unseen_steps_taken(&self) {
        let mut suspects = self.suspects(false).await;
        let began = self.host.now();
        while !suspects.is_empty() {
            let copy = suspects.clone();
            let looks = self.survey_threads.run(move |_| census::still_in_step(copy));
            // A look may be behind an `execve` that is waiting for us. The next finds that thread asleep.
            if let Ok(Some(left)) = self.host.timeout(PUSH_LIMIT, looks).await {
                suspects = left;
                if self.host.now() - began >= NUDGE_AFTER {
                    nudge(suspects.iter().map(|it| it.thread).collect()).await;
                }
            }
        }
    }

    /// Whether a thread with a reply about names in hand needs more than a processor to act on it.
    pub(crate) fn has_stuck_caller(&self) -> bool {
        self.in_hand.borrow().replies.values().any(|it| it.gifts.step.is_none() && it.is_stuck)
    }

    /// A caller that we cannot follow is changing a name. It has the directory locked until it has finished.
    pub fn note_unseen_change(&self, dir: Node) {
        if self.features.drop_names {
            let InHand { issued, changed_unseen, .. } = &mut *self.in_hand.borrow_mut();
            *issued += 1;
            changed_unseen.insert(dir, *issued);
        }
    }

    /// Ends once the kernel's names show every such change that has begun by now.
    pub(crate) async fn unseen_changes_ended(&self) {
        let begun = self.in_hand.borrow().changed_unseen.clone();
        for (dir, number) in begun {
            self.pass_lock(dir).await;
            let changed = &mut self.in_hand.borrow_mut().changed_unseen;
            if changed.get(&dir) == Some(&number) {
                changed.remove(&dir);
            }
        }
    }

    /// The thread has acted on its last reply.
    pub(crate) fn has_landed(&self, thread: u32) {
        self.attributes.borrow_mut().makers.remove(&thread);
        if let Some(mut reply) = self.in_hand.borrow_mut().replies.remove(&thread) {
            self.prolong(&mut reply, WAKE_MARGIN);
            if !reply.gifts.length.is_zero() {
                self.enter_reply(thread, None);
            }
        }
    }

    /// A daemon that has crashed had answered this thread. Nobody knows which names it gave lifetimes to, so
    /// no walk passes through their directory until those are over. It may have been any of the lasting `absences` there.
    pub fn outwait_late_caller(self: &Rc<Self>, thread: u32, dir: Node, absences: &[(Node, Name)]) {
        self.enter_reply(thread, Some(dir));
        let mut in_hand = self.in_hand.borrow_mut();
        let names = absences.iter().filter(|it| it.0 == dir).map(|it| (it.clone(), true)).collect();
        in_hand.give(thread, Gifts { names, length: WINDOW, ..Gifts::default() }, self.host.now());
        let (caches, ticket) = (self.clone(), Ticket(thread, in_hand.issued));
        self.names.borrow_mut().close(dir);
        self.host.spawn(async move {
            caches.landed(vec![ticket]).await;
            caches.host.sleep(WINDOW).await;
            caches.names.borrow_mut().reopen(dir);
            caches.progress.notify();
        });
    }

    /// Call it before concluding from the time that any lifetime is over.
    pub(crate) fn allow_for_late_callers(&self) {
        for reply in self.in_hand.borrow_mut().replies.values_mut() {
            self.prolong(reply, WAKE_MARGIN);
        }
    }

    /// Looks at the threads that have made no request for a while.
    pub(crate) fn look_at_quiet_callers(self: &Rc<Self>) {
        let (in_hand, now) = (self.in_hand.borrow(), self.host.now());
        let quiet = in_hand.replies.values().filter(|reply| reply.allowed_from + WAKE_MARGIN < now);
        let tickets: Vec<_> = quiet.map(|reply| reply.ticket).collect();
        drop(in_hand);
        for ticket in tickets {
            let caches = self.clone();
            self.host.spawn(async move { _ = caches.is_in_hand(ticket).await });
        }
        self.allow_for_late_callers();
    }

    /// Ends once these replies have landed.
    pub(crate) async fn landed(&self, mut tickets: Vec<Ticket>) {
        let (mut pause, began) = (LOOK_FIRST, self.host.now());
        let mut waiting = Map::default();
        loop {
            let look = async |ticket| self.is_in_hand(ticket).await.then_some(ticket);
            tickets = join_all(tickets.into_iter().map(look)).await.into_iter().flatten().collect();
            if tickets.is_empty() {
                return;
            }
            if self.host.now() - began >= NUDGE_AFTER {
                nudge(tickets.iter().map(|it| it.0).collect()).await;
            }
            let keep = |&Ticket(thread, _)| {
                let begin = || self.waits.begin(Cause::Caller(thread), None);
                (thread, waiting.remove(&thread).unwrap_or_else(begin))
            };
            waiting = tickets.iter().map(keep).collect();
            self.host.sleep(pause).await;
            pause = LOOK_EVERY.min(pause * 2);
        }
    }

    /// Ends once every reply about names that is in hand now has landed.
    pub async fn all_landed(&self) {
        self.landed_if(|step| step.is_none()).await;
    }

    async fn landed_if(&self, such: impl Fn(Option<Node>) -> bool) {
        let ticket = |it: &Reply| such(it.gifts.step).then_some(it.ticket);
        let tickets = self.in_hand.borrow().replies.values().filter_map(ticket).collect();
        self.landed(tickets).await;
    }

    /// Has what could outlast the window taken back just before it ends, unless it moves again.
    pub(crate) fn watch_window(self: &Rc<Self>, end: Time) {
        self.heed_window();
        let (caches, closing) = (Rc::downgrade(self), end.max(self.host.now()) - WAKE_MARGIN / 2);
        let due = self.host.sleep_until(closing);
        let task = self.host.spawn_owned(async move {
            due.await;
            let Some(caches) = caches.upgrade() else { return };
            caches.take_back_beyond(end);
        });
        self.closing.replace(Some((end, task)));
    }

    /// Does that now if the window has ended. After a pause, a request may be served before the timer.
    pub(crate) fn heed_window(self: &Rc<Self>) {
        let ended = self.closing.borrow_mut().take_if(|(end, _)| *end <= self.host.now());
        ended.inspect(|(end, _)| self.take_back_beyond(*end));
    }

    /// That is lasting absences, and the lifetimes which may have begun late.
    fn take_back_beyond(self: &Rc<Self>, end: Time) {
        for reply in self.in_hand.borrow_mut().replies.values_mut() {
            self.prolong(reply, Duration::ZERO);
        }
        let batches: Vec<(Node, Batch)> = (self.names.borrow_mut().directories.iter_mut())
            .filter_map(|(dir, it)| {
                let batch: Batch =
                    it.leases.extract_if(|_, it| it.is_lasting || it.end() > end).collect();
                // An eviction that is under way may have some too.
                (!batch.is_empty() || it.evictions > 0).then_some((*dir, batch))
            })
            .collect();
        for (dir, batch) in batches {
            self.evict(dir, batch);
            self.bar(dir);
        }
        self.end_lifetimes_beyond(end);
    }

    /// Looks at the reply's thread, unless it has been heard from.
    async fn is_in_hand(&self, ticket @ Ticket(thread, _): Ticket) -> bool {
        let step = |it: &Reply| (it.ticket == ticket).then_some(it.gifts.step);
        let Some(step) = self.in_hand.borrow().replies.get(&thread).and_then(step) else {
            return false;
        };
        let look = if step.is_some() { stack::progress_of_step } else { stack::progress };
        let progress = Progress::at_worst(look::at(&self.host, thread, look).await);
        let mut in_hand = self.in_hand.borrow_mut();
        let Some(reply) = in_hand.replies.get_mut(&thread).filter(|it| it.ticket == ticket) else {
            return false;
        };
        reply.is_stuck =
            progress == Progress::MayBeWaking && caller::state(thread) != Some(State::Runnable);
        let is_in_hand = progress.is_unfinished(&mut reply.unseen_since);
        drop(in_hand);
        if !is_in_hand {
            self.has_landed(thread);
        }
        is_in_hand
    }

    /// Records that the reply's lifetimes may begin now, if it is later than `margin` allows for.
    fn prolong(&self, Reply { gifts, allowed_from, .. }: &mut Reply, margin: Duration) {
        let now = self.host.now();
        if now - *allowed_from < margin {
            return;
        }
        *allowed_from = now;
        for ((dir, name), is_absence) in &gifts.names {
            self.names.borrow_mut().prolong((*dir, name), *is_absence, now + gifts.length);
        }
        for ino in &gifts.inos {
            self.attributes.borrow_mut().prolong(*ino, now + gifts.length);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_in_hand_follows_its_name_through_an_exchange() {
        let (mut in_hand, [a, b]) =
            (InHand::default(), [b"a", b"b"].map(|n| Name::new(n).unwrap()));
        let count =
            |in_hand: &InHand, name| in_hand.concerning(Node(2), [name].into_iter()).0.len();
        in_hand.give(
            9,
            Gifts { names: vec![((Node(2), a.clone()), false)], ..Gifts::default() },
            Time(0),
        );
        assert_eq!([count(&in_hand, &a), count(&in_hand, &b)], [1, 0]);
        in_hand.hand_over((Node(2), &a), (Node(2), &b));
        in_hand.hand_over((Node(2), &b), (Node(2), &a));
        assert_eq!(count(&in_hand, &b), 1);
    }
}
