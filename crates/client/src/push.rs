//! Keeping up to date what kernels use without asking: owners, and the paths of working directories and open files.

use baton_host::Map;
use baton_wire::{
    Ino,
    shard::{Query, View},
    timing::{PATIENCE, PUSH_LIMIT},
    token::{Lasting, Push, RANK_SHIFT},
};
use futures::{
    FutureExt,
    future::{LocalBoxFuture, Shared, join_all},
};

use crate::{Client, recall::ANSWER_WITHIN};

type Work = Shared<LocalBoxFuture<'static, ()>>;

/// The pushes that were last answered as unfinished.
pub(crate) type Unfinished = Map<Vec<(Ino, Lasting)>, Work>;

impl Client {
    /// Has other mounts' kernels follow a change that we have made. It cannot fail, since the change
    /// stands. For a place, each mount knows when it must not be waited for. For an owner we give up in
    /// time: a mount may need a lock that its own change holds while it waits for us in the same way.
    pub async fn push(&self, ino: Ino, what: Lasting) {
        let pushed = self.ask(ino.shard(), Query::Push { ino, what: what.clone() });
        match what {
            Lasting::Place | Lasting::Settled { .. } | Lasting::Renamed(_) => drop(pushed.await),
            Lasting::Owner | Lasting::Moving { .. } => {
                drop(self.0.host.timeout(PUSH_LIMIT, pushed).await)
            }
        }
    }

    /// `view` is from the answer to the change. A mount that is first shown the inode later sees the new owner.
    pub(crate) async fn push_owner(&self, view: &View) {
        if !view.is_private {
            Box::pin(self.push(view.attr.ino, Lasting::Owner)).await;
        }
    }

    /// Tells other mounts that we are about to move a directory into `to`. Gives what to push afterwards.
    pub async fn give_notice(&self, ino: Ino, to: Ino, rank: u64) -> Lasting {
        let notice = rank << RANK_SHIFT | self.0.host.random_below(1 << RANK_SHIFT);
        self.push(ino, Lasting::Moving { notice, to }).await;
        Lasting::Settled { notice }
    }

    /// Has other mounts follow our move or removal of a directory. It goes as the settlement of a notice that was
    /// never given, since that has a number, and a [`Lasting::Place`] has none.
    pub async fn push_place(&self, ino: Ino) {
        self.push(ino, Lasting::Settled { notice: self.0.host.random() }).await;
    }

    /// A mount that is out of touch may not get its answers for a long time, so it lets the change go on.
    ///
    /// A push is repeated until it is done. If each attempt started afresh, none would finish on a mount that needs
    /// longer than one lasts. But only a number tells a repeat from the news of a later change.
    pub(crate) async fn on_push(self, Push(list): Push) -> bool {
        let begun = self.0.pushes.borrow_mut().remove(&list);
        let mut work = begun.unwrap_or_else(|| self.begin_push(&list));
        let is_done = self.0.host.timeout(ANSWER_WITHIN, &mut work).await.is_ok();
        if !is_done {
            if list.iter().all(|(_, what)| !matches!(what, Lasting::Place | Lasting::Owner)) {
                self.0.pushes.borrow_mut().insert(list.clone(), work.clone());
            }
            self.spawn(|client| async move {
                work.await;
                client.0.host.sleep(PATIENCE).await;
                client.0.pushes.borrow_mut().remove(&list);
            });
        }
        is_done || self.has_lost_touch()
    }

    fn begin_push(&self, list: &[(Ino, Lasting)]) -> Work {
        let pushes = list.iter().map(|(ino, what)| self.0.kernel.push(*ino, what.clone()));
        join_all(pushes).map(drop).boxed_local().shared()
    }
}
