//! Tells the council of each number that `invite` gives out.
//!
//! The desk's thread speaks only with those who have the token, so this has a thread of its own.

use std::{cell::RefCell, collections::BTreeSet, thread};

use anyhow::{Context, Result};
use baton_wire::{NodeId, admin::Invite};
use futures::{
    StreamExt,
    channel::{mpsc, oneshot},
};

use crate::{admin::Target, config::Endpoint};

type Errand = (Invite, oneshot::Sender<Result<()>>);

pub struct Clerk(mpsc::UnboundedSender<Errand>);

impl Clerk {
    pub fn start(cluster: Target) -> Self {
        let (errands, received) = mpsc::unbounded::<Errand>();
        thread::spawn(move || {
            cluster.run(async |admin| {
                // An answer that came too late for one request serves the next.
                let listed = RefCell::new(BTreeSet::new());
                let list = async |invite: Invite| {
                    if !listed.borrow().contains(&invite.node) {
                        admin.ask(&invite).await?;
                        listed.borrow_mut().insert(invite.node);
                    }
                    Ok(())
                };
                let run = async |(invite, done): Errand| drop(done.send(list(invite).await));
                received.for_each_concurrent(None, &run).await;
                Ok(())
            })
        });
        Self(errands)
    }

    /// Once this has succeeded, `status` shows the node and `drain` can end its certificate.
    pub async fn list(&self, node: NodeId, endpoint: &Endpoint) -> Result<()> {
        let (done, outcome) = oneshot::channel();
        // If the thread has ended, that shows as a dropped `done`.
        let _ = self.0.unbounded_send((Invite { node, endpoint: endpoint.to_string() }, done));
        outcome.await.context("it cannot reach the cluster")?
    }
}
