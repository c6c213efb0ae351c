//! The ways in which a node's process ends on purpose: stopping, leaving its mount to the next
//! process, and becoming that process.

use std::{
    io,
    net::TcpListener,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use baton_council::Succession;
use baton_fuse::Order;
use baton_rpc::Rpc;
use baton_wire::{
    Level, OtherFormat,
    admin::GetStatus,
    council::{ResignCouncil, WatchMap},
    shard::ResignShards,
    timing::{HOLD, RESIGN_DELAY_MAX},
};
use futures::{
    FutureExt, SinkExt, StreamExt,
    channel::{mpsc, oneshot},
    future::{join, ready},
    stream,
};
use nix::sys::signal::Signal;
use tokio::sync::watch;

use super::{
    company,
    control::{self, Answerer, Request},
    port, signals, successor, unit,
};
use crate::admin::Admin;

/// Without a handover the others elect new leaders anyway, so it is not worth a long wait.
const RESIGN_LIMIT: Duration = Duration::from_secs(1);
/// Programs do not wait meanwhile, so a disk that is only busy can be given plenty of time.
const PROBE_LIMIT: Duration = Duration::from_secs(20);
/// Programs wait meanwhile, and a stand-in starts if the mount is not taken over soon. A successor
/// that gets no proof of its disk only has to ask its peers.
const LAST_SYNC_LIMIT: Duration = Duration::from_secs(1);
/// A mount that is stuck must not keep the node from quitting.
const QUIT_LIMIT: Duration = Duration::from_secs(1);
/// Long enough for an election and the new leader's roll call.
const STATUS_LIMIT: Duration = Duration::from_secs(10);
/// Voters that are only being reloaded too are back within this time.
const VOTERS_PATIENCE: Duration = Duration::from_secs(15);
const VOTERS_POLL: Duration = Duration::from_millis(500);
const PROBE: &str = "probe";
const REJOIN_LIMIT: Duration = Duration::from_secs(30);
const REJOIN_POLL: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Node {
    pub rpc: Rpc,
    pub admin: Admin,
    /// Closed if there is no mount.
    pub orders: mpsc::Sender<Order>,
    pub stores: bool,
    pub mountpoint: Option<PathBuf>,
    pub exclusion: baton_client::Exclusion,
    pub owner: u64,
    /// What a successor must agree with.
    pub account: successor::Account,
    pub level: watch::Receiver<Level>,
    /// The file that this process was started from. By now it may be a later release.
    pub binary: PathBuf,
    pub is_stand_in: bool,
    pub succession: Succession,
    pub port: Arc<TcpListener>,
}

enum Event {
    Stop,
    Quit,
    Leave,
    Reload,
    Outdated(OtherFormat),
    Asked(Request, Answerer),
}

impl From<Signal> for Event {
    fn from(signal: Signal) -> Self {
        match signal {
            Signal::SIGQUIT => Self::Quit,
            Signal::SIGUSR2 => Self::Leave,
            Signal::SIGHUP => Self::Reload,
            _ => Self::Stop,
        }
    }
}

impl Node {
    /// Finishes when the process should exit.
    pub fn await_ending(self) -> io::Result<impl Future<Output = Result<()>>> {
        let mut events = stream::select_all([
            signals::arrivals()?.map(Event::from).boxed_local(),
            outdated(self.level.clone()).into_stream().filter_map(ready).boxed_local(),
            control::listen(self.owner).map(|(it, to)| Event::Asked(it, to)).boxed_local(),
        ]);
        if self.is_stand_in {
            let stopped = unit::stopped(self.rpc.host().clone()).map(|()| Event::Stop);
            events.push(stopped.into_stream().boxed_local());
        }
        Ok(async move {
            while let Some(event) = events.next().await {
                match event {
                    Event::Stop => return self.stop().await,
                    Event::Quit => return self.quit().await,
                    Event::Leave => return self.leave().await,
                    Event::Reload => drop(self.reload(None).await),
                    Event::Outdated(format) => {
                        if let Err(error) = self.quit().await {
                            tracing::debug!(%error, "there was no mount to end");
                        }
                        return Err(baton_council::Error::Outdated(format).into());
                    }
                    Event::Asked(request, to) => {
                        if self.answer(request, to).await {
                            break;
                        }
                    }
                }
            }
            Ok(())
        })
    }

    /// True if the process should exit.
    async fn answer(&self, request: Request, to: Answerer) -> bool {
        match request {
            Request::Reload { binary } => to.answer(Err(self.reload(binary).await)),
            Request::Report => {
                let node = self.clone();
                self.rpc.host().spawn(async move { to.answer(node.report().await) });
            }
            Request::GiveWay if self.is_stand_in => {
                let outcome = self.hand_over().await;
                let is_done = outcome.is_ok();
                to.answer(outcome.map(|()| String::new()));
                return is_done;
            }
            Request::GiveWay => to.answer(Err(anyhow!("this node is no stand-in"))),
        }
        false
    }

    async fn stop(&self) -> Result<()> {
        let began = self.rpc.host().now();
        join(self.order(Order::ExpectStop), self.resign()).await.0?;
        let stopped = self.order(Order::Stop).await;
        if self.stores {
            company::await_stopping_mounts(&self.admin, began).await;
        }
        Ok(stopped?)
    }

    /// Newer kernels drop no page once the connection has ended, so the supervisor would be too late.
    async fn quit(&self) -> Result<()> {
        let _ = self.rpc.host().timeout(QUIT_LIMIT, self.order(Order::Quit)).await;
        Ok(self.mountpoint.as_deref().map_or(Ok(()), baton_fuse::unmount)?)
    }

    async fn leave(&self) -> Result<()> {
        self.hand_over().await.context("files that are open on this machine will fail")?;
        // A thread that is stuck in the disk would keep the port from the next daemon.
        Ok(port::make_placeholder(&self.port)?)
    }

    /// Returns only if the node goes on as it was.
    async fn reload(&self, binary: Option<PathBuf>) -> anyhow::Error {
        let binary = binary.unwrap_or_else(|| self.binary.clone());
        if let Err(error) = self.make_way_for(&binary).await {
            tracing::error!("not reloading, and carrying on as before: {error:#}");
            return error;
        }
        tracing::info!(binary = %binary.display(), "reloading");
        let proofs = self.rpc.host().timeout(LAST_SYNC_LIMIT, self.succession.bequeath()).await;
        successor::become_it(&binary, &self.port, &proofs.unwrap_or_default())
    }

    async fn make_way_for(&self, binary: &Path) -> Result<()> {
        ensure!(!self.is_stand_in, successor::STANDING_IN);
        self.probe_disk().await?;
        let (binary, account, mountpoint) =
            (binary.to_owned(), self.account.at(*self.level.borrow()), self.mountpoint.clone());
        let vet = move || successor::vet(&binary, &account, mountpoint.as_deref());
        self.rpc.host().blocking(vet).await?;
        if self.stores {
            self.await_other_voters().await?;
        }
        // Those steps can take half a minute.
        self.probe_disk().await?;
        self.hand_over().await
    }

    /// A group with no vote to spare would pause for the reload, and would stop if the successor
    /// failed, since a stand-in has no proof of its disk. If the council does not answer, nothing is
    /// known against the reload: all its seats may be reloading too.
    async fn await_other_voters(&self) -> Result<()> {
        let host = self.rpc.host();
        let deadline = host.now() + VOTERS_PATIENCE;
        let mut is_needed = false;
        loop {
            let asked = host.timeout(STATUS_LIMIT, self.admin.council.call(&GetStatus)).await;
            if let Ok(status) = asked {
                let own = status.nodes.iter().find(|row| row.node == host.node());
                // After a stall of ours the council counts none of our votes, and so would miss none.
                let is_unheard = own.is_some_and(|row| row.info.silent || !row.has_reported);
                is_needed =
                    own.is_some_and(|row| row.restart_would_wait) || is_needed && is_unheard;
            }
            if !is_needed {
                return Ok(());
            }
            ensure!(
                host.now() < deadline,
                "too many other nodes are away. If this one restarted, part of the tree could stop \
                 until they return. Reload it once they are back or replaced; see `baton status`"
            );
            host.sleep(VOTERS_POLL).await;
        }
    }

    /// `exec` waits for every thread, and one that is in a hung disk would outlast the mount. A disk
    /// that refuses the write holds no thread, so only the time matters.
    async fn probe_disk(&self) -> Result<()> {
        let (host, disk) = (self.rpc.host(), self.rpc.host().disk());
        let probe = host.blocking(move || {
            let _ = disk.open(PROBE, true).and_then(|it| it.write_at(&[1], 0).and(it.sync()));
            let _ = disk.remove(PROBE);
        });
        let answered = host.timeout(PROBE_LIMIT, probe).await;
        answered.map_err(|_| anyhow!("the disk does not answer, so a reload would end the mount"))
    }

    async fn hand_over(&self) -> Result<()> {
        self.resign().await;
        self.order(Order::HandOver).await.context("the mount could not be handed over")
    }

    /// The mount is still there to acknowledge the new leaders' notices, so they settle at once.
    async fn resign(&self) {
        if self.stores {
            let node = self.rpc.host().node();
            let shards = self.rpc.call(node, &ResignShards, RESIGN_LIMIT).map(drop);
            let council = self.rpc.call(node, &ResignCouncil, RESIGN_DELAY_MAX + RESIGN_LIMIT);
            join(shards, council.map(drop)).await;
        }
    }

    /// With no mount, there is nothing to do.
    async fn order(&self, order: fn(oneshot::Sender<io::Result<()>>) -> Order) -> io::Result<()> {
        let (done, outcome) = oneshot::channel();
        let _ = self.orders.clone().send(order(done)).await;
        outcome.await.unwrap_or(Ok(()))
    }

    /// Waits until the node is in service. An agent has a map once the council has checked its disk.
    /// Its replicas must vote too: if the next machine restarts before they do, and one more is dead,
    /// their groups wait.
    async fn report(&self) -> Result<String> {
        self.order(Order::Ping).await?;
        ensure!(!self.is_stand_in, successor::STANDING_IN);
        let (host, watch) = (self.rpc.host(), WatchMap { have: 0 });
        let mut complaint = "does not store; see its log";
        let rejoined = async {
            loop {
                match self.rpc.call(host.node(), &watch, HOLD * 2).await {
                    Ok(Some(watched)) if watched.is_voting => break,
                    Ok(Some(_)) => complaint = "does not vote yet; see `baton status`",
                    _ => {}
                }
                host.sleep(REJOIN_POLL).await;
            }
        };
        if self.stores && host.timeout(REJOIN_LIMIT, rejoined).await.is_err() {
            return Err(anyhow!("the node has restarted, but {complaint}"));
        }
        Ok(format!("Node {} now runs version {}.", host.node(), env!("CARGO_PKG_VERSION")))
    }
}

async fn outdated(mut level: watch::Receiver<Level>) -> Option<Event> {
    let level = *level.wait_for(|level| *level > Level::NEWEST).await.ok()?;
    Some(Event::Outdated(OtherFormat(level.0.into())))
}
