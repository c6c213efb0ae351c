//! Asking for the attributes of many inodes in one request, as after a batch of pushes.

use std::rc::Rc;

use baton_host::Map;
use baton_wire::{
    Errno, Ino, ShardId,
    fs::Attr,
    shard::{Answer, PAGE_ENTRIES, Query},
};
use futures::{channel::oneshot, future::join_all};

use crate::{Client, Result};

type Asker = (Ino, oneshot::Sender<Result<Rc<Answer>>>);

/// Those whose request has yet to be sent. So its answer is from after each of them asked.
pub(crate) type Gathered = Map<ShardId, Vec<Asker>>;

impl Client {
    /// As [`stat`](Self::stat), but those that one task begins at once share a request to each shard.
    pub async fn stat_with_others(&self, ino: Ino) -> Result<Attr> {
        if !self.has_batches() || self.cached_attr(ino).is_some() {
            return self.stat(ino).await;
        }
        let (before, (sender, answer)) = (self.unsaved(ino), oneshot::channel());
        let start = || {
            self.spawn(|client| client.stat_gathered(ino.shard()));
            Vec::new()
        };
        self.0
            .gathered_stats
            .borrow_mut()
            .entry(ino.shard())
            .or_insert_with(start)
            .push((ino, sender));
        let answer = answer.await.map_err(|_| Errno::IO)??;
        if answer.facts.views.iter().all(|view| view.attr.ino != ino) {
            return Err(Errno::STALE);
        }
        self.attr_in(&answer, ino, before)
    }

    async fn stat_gathered(self, shard: ShardId) {
        let mut askers = self.0.gathered_stats.borrow_mut().remove(&shard).unwrap_or_default();
        let ask = async |askers: Vec<Asker>| {
            let inos = askers.iter().map(|(ino, _)| *ino).collect();
            let answer = self.ask(shard, Query::StatEach { inos }).await.map(Rc::new);
            askers.into_iter().for_each(|(_, asker)| drop(asker.send(answer.clone())));
        };
        let next = || {
            let batch = askers.split_off(askers.len().saturating_sub(PAGE_ENTRIES));
            Some(batch).filter(|it| !it.is_empty())
        };
        join_all(std::iter::from_fn(next).map(ask)).await;
    }
}
