//! Keeping up to date what kernels use without asking: owners, and the paths of working directories and open files.

use std::time::Duration;

use baton_host::{Map, race};
use baton_wire::{
    Ino,
    shard::{Query, View},
    timing::{PATIENCE, PUSH_LIMIT},
    token::{Lasting, Push, Pushed, RANK_SHIFT},
};
use futures::{
    FutureExt, StreamExt,
    future::{LocalBoxFuture, Shared},
    stream::FuturesUnordered,
};

use crate::{Client, recall::ANSWER_WITHIN};

/// What is done of a push is reported once no more has been for this long. The rest may be waiting for that.
const STALLED_AFTER: Duration = Duration::from_millis(5);

type Work = Shared<LocalBoxFuture<'static, ()>>;

/// The news that was last answered as unfinished.
pub(crate) type Unfinished = Map<(Ino, Lasting), Work>;

/// A place in the queue of mounts that are to claim the turn to move a directory. Dropping it lets the next go.
pub struct MoversPlace(Client, u64);

impl Drop for MoversPlace {
    fn drop(&mut self) {
        let over = Query::Turn { rank: self.1, is_over: true };
        self.0.spawn(|client| async move { drop(client.ask(Ino::ROOT.shard(), over).await) });
    }
}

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

    /// Waits until it is this mount's turn to make a claim, which goes to every mount. Claims keep order by
    /// themselves too, at a far higher cost, so this cannot fail.
    pub async fn queue_to_move(&self, rank: u64) -> Option<MoversPlace> {
        let place = self.has_batches().then(|| MoversPlace(self.clone(), rank))?;
        let _either_way = self.ask(Ino::ROOT.shard(), Query::Turn { rank, is_over: false }).await;
        Some(place)
    }

    pub(crate) fn has_batches(&self) -> bool {
        self.0.host.level().get() >= Push::BATCH_LEVEL
    }

    /// A mount that is out of touch may not get its answers for a long time, so it lets the change go on.
    ///
    /// A push is repeated until it is done. If each attempt started afresh, none would finish on a mount that needs
    /// longer than one lasts. But only a number tells a repeat from the news of a later change.
    pub(crate) async fn on_push(self, Push(list): Push) -> Pushed {
        let (host, works) = (&self.0.host, self.begin_push(&list));
        let numbered = (0_u32..).zip(&works).map(|(at, work)| work.clone().map(move |()| at));
        let (mut left, mut done) = (FuturesUnordered::from_iter(numbered), Vec::new());
        let may_answer_early = self.has_batches() && list.iter().all(|(_, it)| has_number(it));
        let limit = host.now() + ANSWER_WITHIN;
        let mut until = limit;
        while let Some(at) =
            race(left.next(), host.sleep_until(until).map(|()| None)).await.into_inner()
        {
            done.push(at);
            if may_answer_early {
                until = limit.min(host.now() + STALLED_AFTER);
            }
        }
        done.sort_unstable();
        let is_done = left.is_empty();
        let mut unfinished = Vec::new();
        for (at, (news, work)) in (0..).zip(list.into_iter().zip(works)) {
            if has_number(&news.1) && done.binary_search(&at).is_err() {
                self.0.pushes.borrow_mut().insert(news.clone(), work);
                unfinished.push(news);
            }
        }
        if !is_done {
            self.spawn(|client| async move {
                left.count().await;
                client.0.host.sleep(PATIENCE).await;
                unfinished.iter().for_each(|it| drop(client.0.pushes.borrow_mut().remove(it)));
            });
        }
        let is_done = is_done || self.has_lost_touch();
        Pushed { is_done, done: if is_done { Vec::new() } else { done } }
    }

    fn begin_push(&self, list: &[(Ino, Lasting)]) -> Vec<Work> {
        let begin = |news @ (ino, what): &(Ino, Lasting)| {
            let begun = self.0.pushes.borrow_mut().remove(news);
            begun.unwrap_or_else(|| self.0.kernel.push(*ino, what.clone()).shared())
        };
        let mut works = Map::default();
        list.iter().map(|news| works.entry(news).or_insert_with(|| begin(news)).clone()).collect()
    }
}

fn has_number(what: &Lasting) -> bool {
    !matches!(what, Lasting::Place | Lasting::Owner)
}
