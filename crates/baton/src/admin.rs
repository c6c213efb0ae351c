//! How a command reaches a cluster.

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use baton_host::{Either, race};
use baton_os::{Credentials, Machine, Rights};
use baton_rpc::{CouncilLink, Rpc, Seed};
use baton_usage::Accountant;
use baton_wire::{
    Call, Role, ShardId, admin::GetMap, council::Led, map::ClusterMap, shard::Refusal,
};

use crate::{
    config::{self, Config},
    logging,
};

/// Long enough for an election.
const COUNCIL_PATIENCE: Duration = Duration::from_secs(10);
const SHARD_PATIENCE: Duration = Duration::from_secs(1);

/// Flatten this into the arguments of any command that talks to a cluster.
#[derive(clap::Args)]
pub struct Target {
    /// This node's configuration file, or the directory of a `baton dev` cluster
    #[arg(long, short, value_name = "PATH", env = "BATON_CLUSTER", default_value = config::DEFAULT_PATH)]
    cluster: PathBuf,
}

/// A command's end of the network.
#[derive(Clone)]
pub struct Admin {
    pub rpc: Rpc,
    pub council: CouncilLink,
    pub seeds: Vec<Seed>,
}

impl Target {
    pub fn at(path: &Path) -> Self {
        Self { cluster: path.into() }
    }

    pub fn config(&self) -> Result<Config> {
        let candidates =
            [self.cluster.join(config::FILE_NAME), self.cluster.join(config::IN_DEV_CLUSTER)];
        let may_be_it = |path: &&PathBuf| match path.metadata() {
            Ok(found) => found.is_file(),
            Err(error) => error.kind() == ErrorKind::PermissionDenied && self.cluster.is_dir(),
        };
        Config::load(candidates.iter().find(may_be_it).unwrap_or(&self.cluster))
    }

    /// The configuration files of the nodes on this machine that it may stand for.
    pub fn node_configs(&self) -> [PathBuf; 3] {
        let within = |dir| self.cluster.join(dir).join(config::FILE_NAME);
        [self.cluster.clone(), within(""), within("conf/0")]
    }

    pub fn operators_credentials(&self) -> Result<(Config, Credentials)> {
        let config = self.config()?;
        let credentials = config.load_credentials()?;
        ensure!(
            credentials.identity()?.rights == Rights::Storage,
            "a workstation cannot administer the cluster; run this on a storage node"
        );
        Ok((config, credentials))
    }

    pub fn run<T>(&self, command: impl AsyncFnOnce(Admin) -> Result<T>) -> Result<T> {
        logging::start("warn");
        // A command may talk to every node at once.
        baton_os::raise_file_limit();
        let (config, credentials) = self.operators_credentials()?;
        let machine = Machine::without_disk(&credentials)?;
        let seeds = config.seeds_for(machine.identity());
        machine.run(Role::Admin, async |host| {
            let command = command(Admin::new(Rpc::new(host.clone()), &seeds));
            match race(host.level().outdated(), command).await {
                Either::Left(format) => Err(baton_council::Error::Outdated(format).into()),
                Either::Right(outcome) => outcome,
            }
        })?
    }
}

impl Admin {
    pub fn new(rpc: Rpc, seeds: &[Seed]) -> Self {
        Self { council: CouncilLink::new(rpc.clone(), seeds), rpc, seeds: seeds.to_vec() }
    }

    pub fn accountant(&self) -> Accountant {
        Accountant::new(self.rpc.clone(), self.council.clone())
    }

    /// Asks the council's leader, and gives up if there is none.
    pub async fn ask<C: Call<Reply = Led<T>>, T>(&self, request: &C) -> Result<T> {
        self.ask_for_work(request, Duration::ZERO).await
    }

    /// The same for a request that can take this long to carry out.
    pub async fn ask_for_work<C: Call<Reply = Led<T>>, T>(
        &self,
        request: &C,
        work: Duration,
    ) -> Result<T> {
        let patience = COUNCIL_PATIENCE + work;
        let reply = self.rpc.host().timeout(patience, self.council.call(request)).await;
        reply.map_err(|_| {
            anyhow!(
                "the council did not answer within {} s: most of its five nodes are down, or out \
                 of reach from here",
                patience.as_secs()
            )
        })
    }

    /// Asks the leader that the map names for a shard, once.
    pub async fn ask_shard<C, T>(&self, map: &ClusterMap, shard: ShardId, request: &C) -> Result<T>
    where
        C: Call<Reply = Result<T, Refusal>>,
    {
        let leader = map.shards.get(&shard).and_then(|info| info.leader);
        let leader = leader.ok_or_else(|| anyhow!("shard {shard} has no leader"))?;
        let reply = self.rpc.call(leader, request, SHARD_PATIENCE).await;
        reply.ok().and_then(Result::ok).ok_or_else(|| {
            anyhow!("node {leader} does not answer for shard {shard}; see `baton status`")
        })
    }

    /// Fetches the map, after which any node in it can be called.
    pub async fn map(&self) -> Result<ClusterMap> {
        let map = *self.ask(&GetMap).await?;
        self.council.learn(&map);
        Ok(map)
    }
}
