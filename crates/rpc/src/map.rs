//! A role's copy of the cluster map.

use std::{
    cell::{Cell, Ref, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_host::{Host, Signal, Time};
use baton_wire::{
    Address, NodeId, Role, ShardId,
    council::{Nudge, WatchMap},
    map::{ClusterMap, MapUpdate, News, Standing},
    timing::{CUT_OFF, HOLD},
};

use crate::{CouncilLink, Rpc, Seed};

const EXPLAIN_EVERY: Duration = Duration::from_secs(15);
const RETRY: Duration = Duration::from_millis(20);

/// Clones are the same copy.
#[derive(Clone)]
pub struct MapWatch(Rc<Watch>);

struct Watch {
    rpc: Rpc,
    council: CouncilLink,
    map: RefCell<ClusterMap>,
    heard: Cell<Option<Time>>,
    first_new_shard: Cell<Option<ShardId>>,
    /// The last version that the agent has been asked to fetch.
    fetching: Cell<u64>,
    changed: Signal,
}

impl MapWatch {
    /// An empty map, for a role that hears from the council itself and calls [`Self::update`].
    pub fn new(rpc: Rpc, council: CouncilLink) -> Self {
        let (map, heard, first_new_shard, fetching, changed) = Default::default();
        Self(Rc::new(Watch { rpc, council, map, heard, first_new_shard, fetching, changed }))
    }

    /// Follows this node's agent. It returns with the first map, which is to say once the council
    /// has checked this node's disk.
    pub async fn follow_agent(rpc: Rpc) -> Self {
        let watch = Self::new(rpc.clone(), CouncilLink::new(rpc.clone(), &[]));
        rpc.host().spawn(watch.clone().poll_agent());
        watch.0.changed.until(|| watch.get().version > 0).await;
        watch
    }

    /// Has the role drop every request that this map's limits forbid its sender.
    pub fn enforce_limits(&self) {
        let map = self.clone();
        // A machine that is shut out may still look at itself.
        let own = Address { node: self.0.rpc.host().node(), role: Role::Onlooker };
        self.0.rpc.screen(move |from, method| from == own || map.get().lets_send(from, method));
    }

    /// Do not hold this across an await.
    pub fn get(&self) -> Ref<'_, ClusterMap> {
        self.0.map.borrow()
    }

    pub fn rpc(&self) -> &Rpc {
        &self.0.rpc
    }

    pub fn council(&self) -> &CouncilLink {
        &self.0.council
    }

    /// Notified whenever the version rises.
    pub fn changed(&self) -> &Signal {
        &self.0.changed
    }

    /// Waits for a map that is known to exist. The council may have nudged nobody for it, so the agent is told not
    /// to wait for its next report.
    pub async fn fetch_until(&self, is_enough: impl Fn(&ClusterMap) -> bool) {
        while !is_enough(&self.get()) {
            let version = self.get().version + 1;
            if self.0.fetching.replace(version) != version {
                let agent = Address { node: self.0.rpc.host().node(), role: Role::Council };
                self.0.rpc.cast(agent, &Nudge { version });
            }
            self.0.changed.wait().await;
        }
    }

    /// Notes that the council answered something sent at this time.
    pub fn heard_at(&self, sent: Time) {
        self.0.heard.set(self.0.heard.get().max(Some(sent)));
    }

    /// Whether the agent has said that the shard was made after this node had started.
    pub fn is_new(&self, shard: ShardId) -> bool {
        self.0.first_new_shard.get().is_some_and(|first| shard >= first)
    }

    /// The map has all that the council had decided by then.
    pub fn last_heard(&self) -> Option<Time> {
        self.0.heard.get()
    }

    /// Whether the map has all that the council had decided by then.
    pub fn has_heard_since(&self, time: Time) -> bool {
        self.0.heard.get() >= Some(time)
    }

    /// The council relies on this to be true within `FENCE_WAIT` of any decision that the map lacks.
    pub fn is_cut_off(&self) -> bool {
        self.0.heard.get().is_none_or(|heard| self.0.rpc.host().now() - heard > CUT_OFF)
    }

    /// The map's leader, unless that has just failed: then any member, which may know better.
    pub fn guess_leader(&self, shard: ShardId, failed: Option<NodeId>) -> Option<NodeId> {
        let map = self.get();
        let info = map.shards.get(&shard)?;
        let members = &info.seats.members;
        let any = members.get(self.0.rpc.host().random_below(members.len() as u64) as usize);
        info.leader.filter(|node| Some(*node) != failed).or(any.map(|member| member.node))
    }

    pub fn update(&self, update: MapUpdate) {
        if update.version() <= self.get().version {
            return;
        }
        let news = update.news_since(self.get().version);
        introduce(self.0.rpc.host(), &news);
        let may_forget = news.may_forget();
        self.0.map.borrow_mut().take(news);
        let map = self.get();
        if may_forget {
            self.0.rpc.host().forget(map.forgotten());
        }
        self.0.rpc.host().level().learn(map.level);
        self.0.council.observe(&map);
        self.0.changed.notify();
    }

    /// Says in the log why nothing happens, until there is a first map.
    pub async fn explain_wait(self, seeds: Vec<Seed>) {
        let has_map = || self.0.changed.until(|| self.get().version > 0);
        while self.0.rpc.host().timeout(EXPLAIN_EVERY, has_map()).await.is_err() {
            // The council has answered, and the mount has said why it waits all the same.
            if self.0.council.last_leader().is_some() {
                continue;
            }
            let asked = Vec::from_iter(seeds.iter().map(|seed| seed.1.as_str())).join(", ");
            tracing::info!(
                "waiting for the cluster, whose council cannot be reached through {asked}. If those \
                 nodes have been retired, put current ones under [seeds] in node.toml"
            );
        }
    }

    async fn poll_agent(self) {
        let (rpc, host) = (&self.0.rpc, self.0.rpc.host());
        let mut leader = None;
        loop {
            let request = WatchMap { have: self.get().version };
            // The agent may not be serving yet when the node starts.
            let timeout = if request.have == 0 { HOLD + RETRY } else { HOLD * 3 };
            let asked = host.now();
            match rpc.call(host.node(), &request, timeout).await {
                Ok(Some(watched)) => {
                    // Counting from the question errs on the early side if we were paused since.
                    self.heard_at(asked - watched.heard_ago);
                    self.0.first_new_shard.set(Some(watched.first_new_shard));
                    self.update(watched.update);
                    if let Some(new) =
                        watched.leader.filter(|new| leader.replace(*new) != Some(*new))
                    {
                        self.0.council.suggest(new);
                    }
                }
                _ => host.sleep(RETRY).await,
            }
        }
    }
}

/// Tells the host where the nodes in the news listen, and which have been removed.
pub fn introduce(host: &Host, news: &News) {
    for (node, info) in news.nodes() {
        host.introduce(node, &info.endpoint);
        if info.standing == Standing::Removed {
            host.banish(node);
        }
    }
}
