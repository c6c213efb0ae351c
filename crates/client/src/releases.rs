//! Returning write tokens that have nothing to commit.
//!
//! A reload returns those of all open files at once. Tokens that have to wait for their turn at a shard go in one change.

use std::{cell::RefCell, rc::Rc};

use baton_wire::{SessionId, shard::Change, token::WriteToken};
use futures::{
    FutureExt,
    future::{LocalBoxFuture, WeakShared},
};

use crate::Client;

/// The most tokens in one change. With a channel's other commits, that bounds what a shard is given at once.
const BATCH_MAX: usize = 64;

/// A release that is waiting for its turn.
pub(crate) struct Queued {
    tokens: Rc<RefCell<Vec<WriteToken>>>,
    done: WeakShared<LocalBoxFuture<'static, ()>>,
}

impl Queued {
    fn add(&self, token: WriteToken) -> Option<impl Future<Output = ()> + use<>> {
        let mut tokens = self.tokens.borrow_mut();
        self.done.upgrade().filter(|_| tokens.len() < BATCH_MAX).inspect(|_| tokens.push(token))
    }
}

impl Client {
    pub(crate) async fn release_token(&self, session: SessionId, token: WriteToken) {
        let channel = self.channel(session, token.ino.shard());
        let joined = channel.queued_release.borrow().as_ref().and_then(|it| it.add(token));
        if let Some(done) = joined {
            return done.await;
        }
        let tokens = Rc::new(RefCell::new(vec![token]));
        let (client, ours, batch) = (self.clone(), channel.clone(), tokens.clone());
        let change = move || {
            ours.queued_release.borrow_mut().take_if(|it| Rc::ptr_eq(&it.tokens, &batch));
            Change::Release { tokens: batch.borrow().clone(), has_lost: false }
        };
        let done = async move { client.insist_on(session, token.ino, change).await };
        let done = done.boxed_local().shared();
        channel.queued_release.replace(done.downgrade().map(|done| Queued { tokens, done }));
        done.await;
    }
}
