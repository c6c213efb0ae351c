//! Tells the council of each number that `invite` gives out.
//!
//! The desk's thread speaks only with those who have the token, so this has a thread of its own.

use std::{cell::RefCell, collections::BTreeSet, thread};

use anyhow::{Context, Result, ensure};
use baton_wire::{
    NodeId,
    admin::{Invite, InviteLimited},
    limits::Limits,
};
use futures::{
    StreamExt,
    channel::{mpsc, oneshot},
};

use crate::{
    admin::{Admin, Target},
    config::Endpoint,
};

type Errand = (Invite, oneshot::Sender<Result<()>>);

pub struct Clerk(mpsc::UnboundedSender<Errand>);

impl Clerk {
    pub fn start(cluster: Target, limits: Limits) -> Self {
        let (errands, received) = mpsc::unbounded::<Errand>();
        thread::spawn(move || {
            cluster.run(async |admin| {
                // An answer that came too late for one request serves the next.
                let listed = RefCell::new(BTreeSet::new());
                let list = async |invite: Invite| {
                    if !listed.borrow().contains(&invite.node) {
                        enter(&admin, &invite, limits).await?;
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

async fn enter(admin: &Admin, invite: &Invite, limits: Limits) -> Result<()> {
    if limits == Limits::default() {
        return admin.ask(invite).await;
    }
    let is_listed = admin.ask(&InviteLimited(limits, invite.clone())).await?;
    ensure!(is_listed, "the council will not list node {} with these limits", invite.node);
    Ok(())
}
