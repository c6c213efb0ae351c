//! Gathers the renewals that a seat passes on, so that the leader has one call for many.

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_wire::{
    Call, Level,
    council::{BATCHED_RENEWALS, Relay, Renew},
};
use bytes::Bytes;
use futures::{channel::oneshot, future::join_all};

use super::Agent;
use crate::messages::{Forward, ForwardAll};

const GATHER_FOR: Duration = Duration::from_millis(10);
/// Each answer may carry the same changes to the map.
const BATCH_MAX: usize = 64;
/// The leader holds the renewal of a session that is ending, and the others must not wait for that.
pub(super) const ANSWER_WITHIN: Duration = Duration::from_millis(100);

/// The renewal of a mount whose map is further behind goes alone, since its answer may be large.
const BEHIND_MAX: u64 = 32;
/// The seat may be behind too. The leader leaves out the answers beyond this.
pub(super) const ANSWERS_BYTES_MAX: usize = 1 << 20;

type Waiting = (Forward, oneshot::Sender<Bytes>);

#[derive(Default)]
pub(super) struct Batch(RefCell<Vec<Waiting>>);

impl Agent {
    pub(super) fn may_batch(&self, Relay { method, request }: &Relay) -> bool {
        let is_recent =
            |it: Renew| it.have > 0 && self.version().saturating_sub(it.have) <= BEHIND_MAX;
        *method == Renew::METHOD
            && self.host().level().get() >= BATCHED_RENEWALS
            && Level::decode(request).is_ok_and(is_recent)
    }

    pub(super) async fn forward_in_batch(self: &Rc<Self>, forward: Forward) -> Option<Bytes> {
        let (sender, answer) = oneshot::channel();
        if self.batch.0.borrow().is_empty() {
            self.host().spawn(self.clone().send_batches());
        }
        self.batch.0.borrow_mut().push((forward, sender));
        answer.await.ok()
    }

    async fn send_batches(self: Rc<Self>) {
        self.host().sleep(GATHER_FOR).await;
        let mut waiting = self.batch.0.take();
        let batches = std::iter::from_fn(|| {
            let batch = waiting.split_off(waiting.len().saturating_sub(BATCH_MAX));
            (!batch.is_empty()).then(|| self.send_batch(batch))
        });
        join_all(batches).await;
    }

    async fn send_batch(&self, batch: Vec<Waiting>) -> Option<()> {
        let (forwards, senders): (_, Vec<_>) = batch.into_iter().unzip();
        let all = ForwardAll(forwards);
        let answers = self.rpc.call(self.raft_leader()?, &all, ANSWER_WITHIN * 2).await.ok()?;
        for (sender, answer) in senders.into_iter().zip(answers) {
            answer.map(|answer| sender.send(answer));
        }
        Some(())
    }
}
