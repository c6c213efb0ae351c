//! Waiting as little as may be for the mounts that the council has [marked as slow](baton_wire::map::NodeInfo::is_slow).
//!
//! Such a mount is granted no read token, and those that it has are revoked before anyone needs them back. It must
//! still be refreshed for a file that it has open. So the leader finds out early which it has closed. If it stops
//! answering for the rest, nobody waits for more than one window. Only a revocation ends anything here, as for any mount.

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_host::{Map, Set};
use baton_wire::{Ino, NodeId, SessionId};
use futures::future::join_all;

use super::Leader;

const WEED_EVERY: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// For each slow session, the serial that the latest revocation covers.
#[derive(Default)]
pub struct SlowMounts(RefCell<Map<SessionId, u64>>);

impl Leader {
    pub(super) fn is_slow(&self, session: SessionId) -> bool {
        self.map.get().is_slow(session.node)
    }

    fn slow_nodes(&self) -> Set<NodeId> {
        self.map
            .get()
            .nodes
            .iter()
            .filter(|(_, info)| info.is_slow)
            .map(|(node, _)| *node)
            .collect()
    }

    pub(super) async fn revoke_newly_slow(self: Rc<Self>) {
        let mut known = self.slow_nodes();
        loop {
            self.map.changed().wait().await;
            let slow = self.slow_nodes();
            self.slow_mounts.0.borrow_mut().retain(|session, _| slow.contains(&session.node));
            for node in slow.difference(&known) {
                let sessions =
                    Vec::from_iter(self.tokens.borrow().sessions().filter(|it| it.node == *node));
                sessions
                    .into_iter()
                    .for_each(|session| self.revoke_beside_others(session, u64::MAX));
            }
            known = slow;
        }
    }

    pub(super) async fn weed_slow_watchers(self: Rc<Self>) {
        loop {
            self.map.changed().until(|| !self.slow_nodes().is_empty()).await;
            let young = self.watchers.young_watches(|it| self.is_slow(it));
            join_all(young.into_iter().map(|(it, inos)| self.clone().forget_closed(it, inos)))
                .await;
            self.host().sleep(WEED_EVERY).await;
        }
    }

    /// A writer has begun to wait for this mount to show a version that has been committed. While the mount answers
    /// it is left to work: a revocation would have it refresh all its files, and may cost its appends an error.
    pub(super) async fn limit_wait(self: Rc<Self>, ino: Ino, session: SessionId, version: u64) {
        let serial = self.tokens.borrow_mut().next_serial();
        while self.lacks_version(ino, session, version) && self.is_slow(session) {
            if self.revocations.is_under_way(session) {
                // Writers that come close together share one.
                self.host().sleep(LOOK_EVERY).await;
                self.revoke_beside_others(session, serial);
                self.until_void(session, serial).await;
                return self.watchers.note_shown(ino, session, version);
            }
            self.host().sleep(LOOK_EVERY).await;
        }
    }

    /// Unlike [`Self::revoke`], it does not wait for an earlier one, which would take a second window.
    fn revoke_beside_others(self: &Rc<Self>, session: SessionId, serial: u64) {
        let mut covered = self.slow_mounts.0.borrow_mut();
        if covered.get(&session).is_none_or(|it| *it < serial) {
            let (leader, through) = (self.clone(), self.tokens.borrow_mut().next_serial());
            covered.insert(session, through);
            self.spawn(async move { leader.revoke_through(session, through).await });
        }
    }
}
