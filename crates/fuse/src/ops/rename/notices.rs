//! Acting on another mount's notice of a directory's move, for `cache::notices`.
//!
//! Nothing here waits for the mover. A notice is answered after one question to the cluster, and a walk
//! waits only for a move that has been committed, with no lock.

use std::{rc::Rc, time::Duration};

use baton_client::{Client, MoversPlace};
use baton_fuse_coherence::OwnNotice;
use baton_fuse_proto::request::{Node, Request};
use baton_host::Host;
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Name},
    timing::PUSH_LIMIT,
    token::Lasting,
};
use futures::{
    FutureExt,
    channel::oneshot,
    future::{Shared, join_all},
};

use super::turns::Move;
use crate::ops::{Filesystem, Result};

/// By then a mover that has failed has lost its lease, and one that has not will still push its move.
const NOTICE_LASTS: Duration = Duration::from_secs(30);
const RENEW_EVERY: Duration = Duration::from_secs(PUSH_LIMIT.as_secs() / 2);
const ASK_EVERY: Duration = Duration::from_millis(100);

/// Our own notices of a rename, and what settles each. That lets the next mover go, so it comes only
/// once every mount has followed. One that fell two moves behind might have to drop a name.
pub(in crate::ops) struct Given {
    client: Client,
    host: Host,
    unsettled: Vec<(Ino, Lasting)>,
    /// Dropping it ends their renewal.
    _lasts: oneshot::Sender<()>,
    /// Counts this mount as one that has a turn.
    pub mover: Option<Rc<()>>,
    /// The claim under which they were given.
    pub claim: Option<Box<Given>>,
    /// If this is a claim, what keeps the next from being made.
    pub place: Option<MoversPlace>,
}

impl Given {
    /// The rename has moved these directories. Once it can no longer be sent back, their notices keep off
    /// whoever could meet it, as a first try's do. So other moves need not wait until it has been followed.
    pub fn committed(&mut self, dirs: &[Ino]) {
        if dirs.iter().all(|dir| self.unsettled.iter().any(|(ino, _)| ino == dir)) {
            self.claim = None;
        }
    }
}

impl Drop for Given {
    fn drop(&mut self) {
        for (ino, what) in self.unsettled.drain(..) {
            let client = self.client.clone();
            self.host.spawn(async move { client.push(ino, what).await });
        }
    }
}

/// Others soon take a notice for a failed mover's. So a mover that is merely slow gives new ones until it is over.
async fn renew(
    client: Client,
    host: Host,
    (ino, to): Move,
    rank: u64,
    over: Shared<oneshot::Receiver<()>>,
) {
    while host.timeout(RENEW_EVERY, over.clone()).await.is_err() {
        let (client, over) = (client.clone(), over.clone());
        host.spawn(async move {
            let settlement = client.give_notice(ino, to, rank).await;
            let _dropped = over.await;
            client.push(ino, settlement).await;
        });
    }
}

impl Filesystem {
    pub(in crate::ops) async fn give_notices(&self, moves: &[Move], rank: u64) -> Given {
        let notices = moves
            .iter()
            .map(async |&(ino, to)| (ino, self.client.give_notice(ino, to, rank).await));
        let (_lasts, over) = oneshot::channel();
        let over = over.shared();
        // A claim stops every mover in the cluster, so only one that is waiting for its turn is renewed.
        for it in moves.iter().filter(|(ino, _)| *ino != Ino::ROOT) {
            self.host().spawn(renew(
                self.client.clone(),
                self.host().clone(),
                *it,
                rank,
                over.clone(),
            ));
        }
        Given {
            _lasts,
            client: self.client.clone(),
            host: self.host().clone(),
            unsettled: join_all(notices).await,
            mover: (!moves.is_empty()).then(|| self.movers.clone()),
            claim: None,
            place: None,
        }
    }

    pub async fn take_notice(self: &Rc<Self>, notice: u64, ino: Ino, to: Ino) {
        // First, so that no rename here is sent back for a directory that need not be followed.
        self.caches.let_go_of_directory(ino).await;
        self.record_notice(notice, ino, to);
        self.caches.end_lifetime(to).await;
        // For the walks that are past the parent already.
        let _ = self.is_unmoved(notice, ino).await;
    }

    /// Without the last daemon's notices, a rename here could close a ring of movers that wait for each other.
    /// They count as just given, since their renewals may have been waiting for this daemon.
    pub(in crate::ops) fn inherit_notices(self: &Rc<Self>, notices: Vec<(u64, Ino, Ino)>) {
        for (notice, ino, to) in notices {
            self.record_notice(notice, ino, to);
            let this = self.clone();
            self.host().spawn(async move { this.take_notice(notice, ino, to).await });
        }
    }

    fn record_notice(self: &Rc<Self>, notice: u64, ino: Ino, to: Ino) {
        if self.caches.add_notice(notice, ino, to) {
            self.caches.prepare_move(ino);
            let this = self.clone();
            self.host().spawn(async move {
                let _ = this.host().timeout(NOTICE_LASTS, this.await_fate(notice, ino)).await;
                this.caches.end_notice(notice);
            });
        }
    }

    /// The same for a rename on this mount, if it has found a directory under this name.
    pub(in crate::ops) async fn take_own_notice(
        &self,
        request: &Request,
        from: (Node, &Name),
    ) -> Option<OwnNotice<'_>> {
        let own = self.caches.add_own_notice(request.pid, from)?;
        let _ =
            Box::pin(self.host().timeout(PUSH_LIMIT, self.is_unmoved(own.notice, own.ino))).await;
        Some(own)
    }

    pub async fn settle_notice(self: Rc<Self>, notice: u64, ino: Ino) {
        self.push_place(ino).await;
        // The mover may have been let go before the move was followed.
        self.host().clone().spawn(async move {
            self.followed(ino, |_| false).await;
            self.caches.end_notice(notice);
        });
    }

    /// Follows the move unasked, since the mover may fail before it can push it.
    async fn await_fate(&self, notice: u64, ino: Ino) {
        loop {
            self.host().sleep(ASK_EVERY).await;
            if !self.caches.has_notice(notice) {
                return;
            }
            if self.is_unmoved(notice, ino).await == Ok(false) {
                self.caches.follow_anew(ino);
            }
        }
    }

    /// Whether the directory is still where the kernel has it, if anywhere.
    async fn is_unmoved(&self, notice: u64, ino: Ino) -> Result<bool> {
        if !self.caches.keeps_id(ino) {
            return Ok(true);
        }
        let Some(place) = self.caches.place_of(self.caches.own_node(ino)) else { return Ok(false) };
        let parent = self.caches.ino_of(place.0);
        self.caches.end_lifetime(parent).await;
        let is_there = self.has_name(parent, &place.1, ino).await?;
        if is_there {
            self.caches.vouch(notice, &place);
        }
        Ok(is_there)
    }

    /// Wait for this before telling the kernel a directory's attributes.
    pub(in crate::ops) async fn heed_notices(&self, request: &Request) {
        let notices = self.caches.notices_at(request.node);
        if notices.is_empty() || self.caches.door.is_thread(request.pid) {
            return;
        }
        match self.stack_of(request).await {
            Some(stack) if stack.walks_without_locks() || stack.searches_layer() => {
                // In the new parent a spare id serves any walk that can be kept from staying in it.
                let may_stay =
                    stack.opens_path_only() || self.refusals.may_be_last_try(request.pid);
                let notices =
                    notices.iter().filter(|it| may_stay || self.caches.was_in(it.1, request.node));
                join_all(notices.map(|&(notice, ino)| self.check_walk(notice, ino))).await;
            }
            Some(_) => {}
            None => notices.iter().for_each(|(_, ino)| self.caches.waive_notices(*ino)),
        }
    }

    async fn check_walk(&self, notice: u64, ino: Ino) {
        let place = || self.caches.place_of(self.caches.own_node(ino));
        let before = place();
        if before.is_some() && !self.caches.keeps_id(ino) {
            // A late reply may yet give the kernel that id again, under a name that is false by now.
            return self.caches.waive_notices(ino);
        }
        // Only a question that is asked after this walk began can vouch for another place.
        let has_moved = || place().is_some_and(|it| Some(it) != before);
        let check = async {
            if self.is_unmoved(notice, ino).await? {
                return Result::Ok(true);
            }
            if !has_moved() {
                self.caches.follow_anew(ino);
                self.followed(ino, |_| has_moved()).await;
            }
            Ok(has_moved())
        };
        if !matches!(self.host().timeout(PUSH_LIMIT, check).await, Ok(Ok(true))) {
            self.caches.waive_notices(ino);
        }
    }

    /// A call that had passed the new parent before the commit is about to get a spare id. An `O_PATH` open
    /// is sent back now, and any other if it would stay there. A last try's program would see that error.
    /// So its open of a directory where nobody works goes ahead. Then this is true, and none may enter that id.
    pub(in crate::ops) async fn keep_path_out_of_spares(
        &self,
        request: &Request,
        name: &Name,
        ino: Ino,
    ) -> Result<bool> {
        if self.caches.notices_at(request.node).iter().any(|it| it.1 == ino)
            && self.caches.is_displaced(ino, (request.node, name))
            && self.caches.keeps_id(ino)
            && !self.caches.door.is_thread(request.pid)
            && let Some(stack) = self.stack_of(request).await
            && stack.looks_up_anew()
        {
            if stack.opens_path()
                && self.refusals.may_be_last_try(request.pid)
                && !Box::pin(self.caches.is_worked_in(ino)).await
            {
                return Ok(true);
            }
            if stack.opens_path_only() {
                return Err(Errno::STALE);
            }
            if stack.opens_path() || stack.is_in_chdir() {
                self.refusals.end_call(request.pid);
            }
        }
        Ok(false)
    }

    /// The directory that had this name when the caller began, if the kernel would otherwise drop it.
    pub(in crate::ops) async fn former_meaning(
        &self,
        request: &Request,
        name: &Name,
        found: Option<Ino>,
    ) -> Option<(Node, Attr)> {
        let dir = self.caches.vouched_at((request.node, name))?;
        // Our own walks go by the true names, but for one that is yet to be exchanged.
        let is_awaited = found.is_some_and(|it| self.caches.is_displaced(it, (request.node, name)));
        if found == Some(self.caches.ino_of(dir))
            && !self.caches.is_displaced(self.caches.ino_of(dir), (request.node, name))
            || self.caches.door.is_thread(request.pid) && !is_awaited
            || self.caches.door.is_bringer(request.pid)
            || !self.stack_of(request).await?.confirms_name_to_use()
        {
            return None;
        }
        self.caches.show_vouched(request, name)
    }
}
