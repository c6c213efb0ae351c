//! The node's read-only web server: a page for people, and `/metrics` and `/health` for programs.
//!
//! It asks the roles by messages, as an operator's command would, so it can hold none of them up.

mod coalesced;
mod http;
pub mod metrics;
mod overview;

use std::{net::SocketAddr, rc::Rc, time::Duration};

use baton_os::{Machine, Rights};
use baton_rpc::Rpc;
use baton_wire::{
    NodeId,
    activity::{Activity, GetActivity},
    admin::{GetStatus, Status},
    council::WatchMap,
    timing::CUT_OFF,
};

use self::{coalesced::Coalesced, http::Response};
use crate::{admin::Admin, config::Config};

/// A scrape is better off with a gap than with a wait.
const ROLE_PATIENCE: Duration = Duration::from_secs(1);
const COUNCIL_PATIENCE: Duration = Duration::from_secs(3);

struct Site {
    admin: Admin,
    machine: Machine,
    mounts: bool,
    status: Coalesced<Result<Rc<Status>, &'static str>>,
    overview: Coalesced<String>,
}

/// Does nothing if the configuration gives no address.
pub fn start(rpc: &Rpc, machine: &Machine, config: &Config) {
    let Some(address) = config.http else { return };
    let admin = Admin::new(rpc.clone(), &config.seeds_for(machine.identity()));
    let (status, overview) = (Coalesced::new(rpc.host()), Coalesced::new(rpc.host()));
    let site =
        Site { admin, machine: machine.clone(), mounts: config.mount.is_some(), status, overview };
    rpc.host().spawn(site.serve(address.0));
}

impl Site {
    /// A node whose web port is taken is still a good node, so this only logs a failure.
    async fn serve(self, address: SocketAddr) {
        let (host, site) = (self.admin.rpc.host().clone(), Rc::new(self));
        let Err(error) =
            http::serve(&host, address, async move |path| site.answer(path).await).await;
        tracing::warn!(%error, "cannot serve the web page and metrics on {address}");
    }

    async fn answer(&self, path: &str) -> Response {
        match path {
            "/" => Response::ok("text/html", include_str!("web/page.html")),
            "/page.css" => Response::ok("text/css", include_str!("web/page.css")),
            "/page.js" => Response::ok("text/javascript", include_str!("web/page.js")),
            "/icon.svg" => Response::ok("image/svg+xml", include_str!("web/icon.svg")),
            "/health" => match self.trouble().await {
                None => Response::ok("text/plain", "ok\n"),
                Some(trouble) => Response::unavailable(trouble),
            },
            "/metrics" => {
                let (healthy, activity) =
                    (self.trouble().await.is_none(), self.own_activity().await);
                Response::ok(metrics::TYPE, metrics::of_node(&self.machine, healthy, activity))
            }
            "/metrics/cluster" => match self.status().await {
                Ok(status) => {
                    let map = self.admin.map().await.unwrap_or_default();
                    Response::ok(metrics::TYPE, metrics::of_cluster(&status, &map))
                }
                Err(why) => Response::unavailable(why),
            },
            "/overview.json" => match self.status().await {
                Ok(status) => Response::ok(
                    "application/json",
                    self.overview.get(self.overview(&status)).await,
                ),
                Err(why) => Response::unavailable(why),
            },
            _ => Response::not_found(),
        }
    }

    /// What is wrong with this node, whatever the state of the others.
    async fn trouble(&self) -> Option<&'static str> {
        if self.stores() {
            let watched =
                self.admin.rpc.call(self.node(), &WatchMap { have: 0 }, ROLE_PATIENCE).await;
            match watched {
                Err(_) => return Some("this node has stopped storing data; its log says why"),
                Ok(Some(watched)) if watched.is_sick => {
                    return Some("this node cannot use its disk; its log says why");
                }
                Ok(Some(watched)) if watched.heard_ago < CUT_OFF => {}
                Ok(_) => return Some("this node is out of touch with the council"),
            }
        }
        match self.own_activity().await {
            None if self.mounts => Some("the tree is not mounted"),
            Some(Activity { is_renewing: false, .. }) => Some("the mount cannot renew its lease"),
            _ => None,
        }
    }

    async fn status(&self) -> Result<Rc<Status>, &'static str> {
        if !self.stores() {
            return Err("a workstation cannot see the whole cluster; ask a storage node");
        }
        self.status.get(self.ask_council()).await
    }

    async fn ask_council(&self) -> Result<Rc<Status>, &'static str> {
        let asking = self.admin.council.call(&GetStatus);
        let status = self.admin.rpc.host().timeout(COUNCIL_PATIENCE, asking).await;
        status
            .map(Rc::new)
            .map_err(|_| "the council does not answer: most of its nodes are down or out of reach")
    }

    async fn own_activity(&self) -> Option<Activity> {
        if self.mounts { self.activity(self.node()).await } else { None }
    }

    async fn activity(&self, node: NodeId) -> Option<Activity> {
        self.admin.rpc.call(node, &GetActivity, ROLE_PATIENCE).await.ok()?
    }

    fn node(&self) -> NodeId {
        self.machine.identity().node
    }

    fn stores(&self) -> bool {
        self.machine.identity().rights == Rights::Storage
    }
}
