//! Keeping up to date what kernels use without asking: owners, and the paths of working directories and open files.

use baton_wire::{
    Ino,
    shard::{Query, View},
    timing::PUSH_LIMIT,
    token::{Lasting, Push, RANK_SHIFT},
};
use futures::{FutureExt, future::join_all};

use crate::{Client, recall::ANSWER_WITHIN};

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

    /// A mount that is out of touch may not get its answers for a long time, so it lets the change go on.
    pub(crate) async fn on_push(self, Push(list): Push) -> bool {
        let pushes = list.into_iter().map(|(ino, what)| self.0.kernel.push(ino, what));
        let mut pushed = join_all(pushes).map(drop);
        let is_done = self.0.host.timeout(ANSWER_WITHIN, &mut pushed).await.is_ok();
        if !is_done {
            self.0.host.spawn(pushed);
        }
        is_done || self.has_lost_touch()
    }
}
