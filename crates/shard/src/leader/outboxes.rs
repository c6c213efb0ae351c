//! Delivering pushes. All the news that comes for a mount while a message to it is out goes in the next.
//!
//! Each change is waited for by itself: a mount may be unable to follow one until another has returned.
//! See journal/decisions/speed/news-of-names.md.

use std::{cell::RefCell, future::pending, rc::Rc, time::Duration};

use baton_host::{Map, Set, Time, race};
use baton_wire::{
    Ino, NodeId,
    council::IsOutOfTouch,
    map::{ClusterMap, SessionInfo},
    timing::{HOLD, PUSH_LIMIT, WINDOW},
    token::{Lasting, Push, Pushed},
};
use futures::{
    FutureExt, StreamExt,
    channel::oneshot::{self, Sender},
    future::{LocalBoxFuture, WeakShared},
    stream::FuturesUnordered,
};

use super::{Leader, recall::RETRY, revocations::SILENT_MAY_ANSWER_WITHIN};

/// All but the first go round a cut link, each by another relay. Together they outlast a window.
const SILENT_ATTEMPTS: usize = 4;
/// How long news waits for the answers to earlier messages. It doubles while they are out, so that a mount that
/// is short of a processor gets fewer and not more.
const GATHER_MIN: Duration = Duration::from_millis(10);
const GATHER_MAX: Duration = Duration::from_millis(160);
/// After news from several mounts, the next waits this long for each mount that is being told. A message costs about
/// a quarter of that, so a crowd of any size leaves the leader most of its time. One mount's changes never wait for it.
const REST_PER_MOUNT: Duration = Duration::from_micros(100);
/// The most changes in one message.
const BATCH_MAX: usize = 1024;

/// Whoever has the receiver waits until every copy has been dropped.
type Awaited = Rc<Sender<()>>;

struct Item {
    news: (Ino, Lasting),
    author: NodeId,
    awaited: Option<Awaited>,
}

impl Item {
    fn is_of_owner(&self) -> bool {
        self.news.1 == Lasting::Owner
    }
}

#[derive(Default)]
pub struct Outboxes {
    /// Each has a task that empties it, and then removes it.
    waiting: RefCell<Map<NodeId, Vec<Item>>>,
    /// All messages to one mount share one watch for its silence.
    watches: RefCell<Map<NodeId, WeakShared<LocalBoxFuture<'static, Time>>>>,
    /// The mounts that left their last push unanswered. When many nodes fail, the council is slow to say so.
    mute: RefCell<Set<NodeId>>,
}

impl Outboxes {
    pub fn forget(&self, map: &ClusterMap) {
        self.mute.borrow_mut().retain(|node| !map.has_forgotten(*node));
        self.watches.borrow_mut().retain(|_, watch| watch.upgrade().is_some());
    }
}

impl Leader {
    /// Sends the news, whether or not anyone waits. The future ends once each mount has followed, or is out of touch.
    pub(super) fn post<A: IntoIterator<Item = NodeId>>(
        self: &Rc<Self>,
        author: NodeId,
        audience: A,
        news: (Ino, Lasting),
    ) -> impl Future<Output = ()> + use<A> {
        let (awaited, followed) = oneshot::channel();
        let (awaited, mut waiting) = (Rc::new(awaited), self.outboxes.waiting.borrow_mut());
        for node in audience {
            let outbox = waiting.entry(node).or_insert_with(|| {
                self.spawn(self.clone().empty_outbox(node));
                Vec::new()
            });
            outbox.push(Item { news: news.clone(), author, awaited: Some(awaited.clone()) });
        }
        followed.map(drop)
    }

    async fn empty_outbox(self: Rc<Self>, node: NodeId) {
        let Outboxes { waiting, mute, .. } = &self.outboxes;
        let (mut answers, mut gather) = (FuturesUnordered::new(), GATHER_MIN);
        loop {
            let batch = std::mem::take(waiting.borrow_mut().entry(node).or_default());
            if batch.is_empty() && answers.is_empty() {
                waiting.borrow_mut().remove(&node);
                return;
            }
            let is_crowd = batch.iter().any(|it| it.author != batch[0].author);
            for items in self.divide(batch) {
                let (unanswered, answer) = oneshot::channel();
                self.spawn(self.clone().deliver(node, items, unanswered));
                answers.push(answer);
            }
            let is_late = self.host().timeout(gather, answers.by_ref().count()).await.is_err();
            gather = if is_late { GATHER_MAX.min(gather * 2) } else { GATHER_MIN };
            if mute.borrow().contains(&node) {
                // The wait for it ends only once its news has been sent.
                answers.clear();
                gather = GATHER_MIN;
            }
            if is_crowd {
                let mounts = waiting.borrow().len() as u32;
                self.host().sleep(REST_PER_MOUNT * mounts).await;
            }
        }
    }

    /// New owners go apart. They have no numbers, so a mount starts afresh on those that are repeated.
    fn divide(&self, batch: Vec<Item>) -> Vec<Vec<Item>> {
        let most = if self.host().level().get() >= Push::BATCH_LEVEL { BATCH_MAX } else { 1 };
        let (owners, others): (Vec<_>, _) = batch.into_iter().partition(Item::is_of_owner);
        let mut messages = Vec::new();
        for (mut items, most) in [(owners.into_iter(), BATCH_MAX), (others.into_iter(), most)] {
            while items.len() > 0 {
                messages.push(items.by_ref().take(most).collect());
            }
        }
        messages
    }

    /// It goes on for a mount that is no longer waited for.
    async fn deliver(self: Rc<Self>, node: NodeId, items: Vec<Item>, unanswered: Sender<()>) {
        let items = RefCell::new(items);
        let stop_waiting = async {
            self.until_unresponsive(node).await;
            items.borrow_mut().iter_mut().for_each(|it| it.awaited = None);
            pending::<()>().await
        };
        race(self.push_to(node, &items, Some(unanswered)), stop_waiting).await;
    }

    /// A silent mount is not revoked: that would not make its kernel let go of these.
    async fn push_to(
        &self,
        node: NodeId,
        items: &RefCell<Vec<Item>>,
        mut unanswered: Option<Sender<()>>,
    ) {
        let is_of_owners = items.borrow().iter().all(Item::is_of_owner);
        let began = self.host().now();
        let (mut silences, mut heard) = (0, began);
        // Attempts fail at once while a mount is reloading.
        while silences < SILENT_ATTEMPTS || self.host().now() - heard < WINDOW {
            let push = Push(items.borrow().iter().map(|it| it.news.clone()).collect());
            let Some(Pushed { is_done, done }) = self.routes.call(node, &push).await else {
                silences += 1;
                self.host().sleep(RETRY).await;
                continue;
            };
            drop(unanswered.take());
            (silences, heard) = (0, self.host().now());
            self.outboxes.mute.borrow_mut().remove(&node);
            if is_done || is_of_owners && self.host().now() - began >= PUSH_LIMIT {
                return;
            }
            let mut places = 0..;
            let is_left = |at: u32| done.binary_search(&at).is_err();
            items.borrow_mut().retain(|_| places.next().is_some_and(is_left));
        }
        self.outboxes.mute.borrow_mut().insert(node);
    }

    /// Ends once the mount answers nothing, and the council is sure that it is out of touch, or its session has ended.
    async fn until_unresponsive(self: &Rc<Self>, node: NodeId) {
        let began = self.host().now();
        loop {
            let running = self.outboxes.watches.borrow().get(&node).and_then(WeakShared::upgrade);
            let watch = running.filter(|it| it.peek().is_none()).unwrap_or_else(|| {
                let watch = self.clone().watch_for_silence(node).boxed_local().shared();
                self.outboxes.watches.borrow_mut().extend(watch.downgrade().map(|it| (node, it)));
                watch
            });
            // The mount may have been back in time to miss a change that came after the question.
            if watch.await >= began {
                return;
            }
        }
    }

    /// Gives when that was so. The council waits out the window even of a mount that has said goodbye.
    async fn watch_for_silence(self: Rc<Self>, node: NodeId) -> Time {
        let has_gone = || !self.map.get().sessions.get(&node).is_some_and(is_live);
        let gone = self.map.changed().until(has_gone).map(|()| self.host().now());
        race(gone, self.until_out_of_touch(node)).await.into_inner()
    }

    /// Gives when the council was asked.
    async fn until_out_of_touch(&self, node: NodeId) -> Time {
        let is_silent = || self.map.get().nodes.get(&node).is_none_or(|info| info.silent);
        if !self.outboxes.mute.borrow().contains(&node) {
            // The map may be slow to say so of a workstation.
            let _either_way = self.host().timeout(HOLD, self.map.changed().until(is_silent)).await;
        }
        let nothing = Push(vec![(Ino::default(), Lasting::Owner)]);
        loop {
            let probe = self.routes.call(node, &nothing);
            if let Ok(Some(_)) = self.host().timeout(SILENT_MAY_ANSWER_WITHIN, probe).await {
                self.host().sleep(HOLD).await;
                continue;
            }
            let asked = self.host().now();
            if self.map.council().call(&IsOutOfTouch(node)).await {
                self.outboxes.mute.borrow_mut().insert(node);
                return asked;
            }
            self.host().sleep(RETRY).await;
        }
    }
}

pub(super) fn is_live(session: &SessionInfo) -> bool {
    session.incarnation > session.expired_through
}
