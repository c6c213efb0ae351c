//! Telling mounts of a new owner or place, which their kernels would use without asking.
//!
//! A recall is no help. It comes before the change, and only marks what the kernel has as old. So
//! after the change its author has the news pushed to every mount that may be using the inode. For a place
//! those are the holders of its token, and its *acquaintances*, which have had it lately without one.
//! A new leader has yet to meet those, so it tells every mount. An owner always goes to every mount,
//! since any of them may have had a descriptor for hours, of a kind that no leader hears of.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    rc::Rc,
    time::Duration,
};

use baton_host::{Time, race};
use baton_wire::{
    Ino, NodeId, SessionId,
    shard::Detail,
    timing::{PUSH_LIMIT, SURVEY_EVERY},
    token::{Lasting, Push, Token},
};
use futures::{channel::oneshot, future::join_all};

use super::{Leader, recall::SILENT_MAY_ANSWER_WITHIN};

/// A mount whose programs work in a directory asks about it well within this time.
const MEMORY: Duration = SURVEY_EVERY.saturating_mul(3);
/// The second goes round a cut link.
const SILENT_ATTEMPTS: usize = 2;

#[derive(Default)]
pub struct Acquaintances {
    /// When each mount last lost the inode's token, or was shown the inode without it.
    met_at: BTreeMap<(Ino, NodeId), Time>,
    swept_at: Time,
    /// The first sweep of this term.
    since: Option<Time>,
}

impl Leader {
    pub(super) fn acquaint(&self, ino: Ino, session: SessionId) {
        self.acquaintances.borrow_mut().met_at.insert((ino, session.node), self.host().now());
    }

    pub(super) fn lose_token(&self, token: &Token, session: SessionId) {
        if let Token::Inode(ino) | Token::Access(ino) = token {
            self.acquaint(*ino, session);
        }
    }

    /// Call it regularly.
    pub(super) fn forget_acquaintances(&self) {
        let (mut known, now) = (self.acquaintances.borrow_mut(), self.host().now());
        known.since.get_or_insert(now);
        if now - known.swept_at >= SURVEY_EVERY {
            known.swept_at = now;
            known.met_at.retain(|_, at| now - *at < MEMORY);
        }
    }

    pub(super) async fn push(self: &Rc<Self>, asker: SessionId, ino: Ino, what: Lasting) -> Detail {
        let start = |node| {
            let (leader, (done, is_done)) = (self.clone(), oneshot::channel());
            // It outlasts this request, which is retried if it takes long.
            self.spawn(async move {
                let _ = leader.host().timeout(PUSH_LIMIT, leader.push_to(node, ino, what)).await;
                done.send(())
            });
            race(is_done, self.until_unresponsive(node))
        };
        join_all(self.audience(ino, what).into_iter().filter(|it| *it != asker.node).map(start))
            .await;
        Detail::Done
    }

    fn audience(&self, ino: Ino, what: Lasting) -> BTreeSet<NodeId> {
        let (known, table) = (self.acquaintances.borrow(), self.tokens.borrow());
        let met = known.met_at.range((ino, NodeId(0))..=(ino, NodeId(!0))).map(|((_, it), _)| *it);
        let tokens = [Token::Inode(ino), Token::Access(ino)];
        let holders = tokens.iter().flat_map(|token| table.holders_of(token));
        let map = self.map.get();
        let is_new = known.since.is_none_or(|since| self.host().now() - since < MEMORY);
        let strangers = map.sessions.keys().copied().filter(|_| is_new || what == Lasting::Owner);
        let is_alive = |node: &NodeId| {
            map.sessions.get(node).is_some_and(|it| it.incarnation > it.expired_through)
        };
        met.chain(holders.map(|session| session.node)).chain(strangers).filter(is_alive).collect()
    }

    /// Ends once a node counts as silent, unless its mount answers: only its disk may be of no use.
    async fn until_unresponsive(&self, node: NodeId) {
        let is_silent = || self.map.get().nodes.get(&node).is_none_or(|info| info.silent);
        self.map.changed().until(is_silent).await;
        let nothing = Push(vec![(Ino::default(), Lasting::Owner)]);
        let asked = self.host().timeout(SILENT_MAY_ANSWER_WITHIN, self.routes.call(node, &nothing));
        if let Ok(Some(_)) = asked.await {
            pending().await
        }
    }

    /// A silent mount is not revoked: that would not make its kernel let go of these.
    async fn push_to(&self, node: NodeId, ino: Ino, what: Lasting) {
        let push = Push(vec![(ino, what)]);
        let mut silences = 0;
        while silences < SILENT_ATTEMPTS {
            match self.routes.call(node, &push).await {
                Some(true) => return,
                Some(false) => {}
                None => silences += 1,
            }
        }
        self.acquaintances.borrow_mut().met_at.remove(&(ino, node));
    }
}
