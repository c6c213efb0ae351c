//! Starts each role on its thread, and decides what it means when one stops.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use baton_council::Succession;
use baton_host::Host;
use baton_os::{Machine, Rights, RoleThread};
use baton_wire::Role;
use futures::{
    FutureExt,
    channel::mpsc::Receiver,
    future::{pending, select_all},
};

use super::STOPPED_STORING;
use crate::config::Config;

/// The time that the agent gets to tell the council of a failed disk, before it is stopped too.
const LAST_WORDS: Duration = Duration::from_secs(1);
/// How often a node rebuilds damaged metadata by itself, before the disk is taken to be failing.
const SALVAGES_MAX: usize = 3;
/// The wait after a sync has lacked room. It doubles for as long as that goes on.
const RETRY_PAUSE_MIN: Duration = Duration::from_secs(2);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(30);

/// Starts the council, shard and store roles. They share a disk, so if one stops they all do. A
/// mount goes on without them; on a node that has none, the result then ends the process.
pub fn start_storage(
    config: &Config,
    machine: &Machine,
    cluster: u64,
    succession: Succession,
) -> Result<impl Future<Output = Result<()>> + use<>> {
    let council = council_config(config, cluster, succession.clone());
    let mut shard = baton_shard::Config::default();
    shard.consensus.succession = succession;
    if let Some(size) = config.memory.metadata_cache {
        (shard.consensus.cache_bytes, shard.consensus.row_cache_bytes) = (size.0 / 2, size.0 / 2);
    }
    let storage = Storage { council, shard };
    let roles = start_storage_roles(machine, storage.clone())?;
    let (mounts, data_dir) = (config.mount.is_some(), config.data_dir.clone());
    let machine = machine.clone();
    Ok(async move {
        let mut cause = await_stop(roles).await?;
        let (mut salvages, mut pause) = (0..SALVAGES_MAX, RETRY_PAUSE_MIN);
        loop {
            let (lacked_room, began) = (machine.take_sync_lacked_room(), Instant::now());
            let next_stop = if is_damage(&cause) {
                if salvages.next().is_none() {
                    break;
                }
                tracing::warn!("{cause}; it will be rebuilt once the cluster can do without it");
                salvage(&machine, &storage).await
            } else if lacked_room {
                tracing::warn!("{cause:#}. This node will try to store again in {pause:?}");
                retry_after(pause, &machine, &storage).await
            } else {
                break;
            };
            cause = next_stop.unwrap_or_else(|error| error);
            let has_lasted = began.elapsed() > pause + RETRY_PAUSE_MAX;
            pause = if has_lasted { RETRY_PAUSE_MIN } else { RETRY_PAUSE_MAX.min(pause * 2) };
        }
        if let Some(baton_council::Error::Outdated(_)) = cause.downcast_ref() {
            return Err(cause);
        }
        tracing::error!(
            "{STOPPED_STORING} in {}: {cause:#}. The cluster carries on with the \
             other copies. If the disk has failed, replace it and restart the node. Keep the old \
             one until `baton status` says that the data is safe",
            data_dir.display()
        );
        if mounts { pending().await } else { Err(cause) }
    })
}

#[derive(Clone)]
struct Storage {
    council: baton_council::Config,
    shard: baton_shard::Config,
}

type StorageRoles = [RoleThread<Result<()>>; 3];

fn start_storage_roles(machine: &Machine, storage: Storage) -> Result<StorageRoles> {
    let Storage { council, shard } = storage;
    Ok([
        start(machine, Role::Council, async |host| {
            baton_os::raise_council_priority();
            Ok(baton_council::run(host, council).await?)
        })?,
        start(machine, Role::Shard, async |host| Ok(baton_shard::run(host, shard).await?))?,
        start(machine, Role::Store, async |host| {
            Ok(baton_store::run(host, baton_store::Config::default()).await?)
        })?,
    ])
}

/// Waits for one role to stop, ends the others, and gives the cause.
async fn await_stop(roles: StorageRoles) -> Result<anyhow::Error> {
    let (result, _, others) = select_all(roles.map(|role| Box::pin(role.join()))).await;
    let first = result?.err().unwrap_or_else(|| anyhow!("a role ended"));
    tokio::time::sleep(LAST_WORDS).await;
    // The agent stops when another role tells it to, and may be the quicker of the two.
    let mut causes = others.into_iter().filter_map(|role| role.now_or_never()?.ok()?.err());
    Ok(causes.find(is_damage).unwrap_or(first))
}

fn is_damage(cause: &anyhow::Error) -> bool {
    cause.downcast_ref().is_some_and(baton_shard::Error::is_damage)
        || cause.downcast_ref().is_some_and(baton_council::Error::is_damage)
}

/// Sets the metadata aside, runs the roles again, and gives the cause of their next stop.
async fn salvage(machine: &Machine, storage: &Storage) -> Result<anyhow::Error> {
    let config = storage.council.clone();
    let salvage = async |host| Ok(baton_council::salvage(host, config).await?);
    start(machine, Role::Council, salvage)?.join().await??;
    await_stop(start_storage_roles(machine, storage.clone())?).await
}

/// Runs the roles again, and gives the cause of their next stop. As at any start, they first have the
/// kernel drop what the failed sync has left in memory only.
async fn retry_after(
    pause: Duration,
    machine: &Machine,
    storage: &Storage,
) -> Result<anyhow::Error> {
    tokio::time::sleep(pause).await;
    while !machine.is_storage_at_rest() {
        tokio::time::sleep(RETRY_PAUSE_MIN).await;
    }
    await_stop(start_storage_roles(machine, storage.clone())?).await
}

fn council_config(config: &Config, cluster: u64, succession: Succession) -> baton_council::Config {
    baton_council::Config {
        cluster,
        seeds: config.seeds(),
        endpoint: config.endpoint.as_str().into(),
        rack: config.rack().into(),
        succession,
    }
}

/// In place of the storage roles, on a disk that is not this node's. The node stays up to say that
/// it has nothing, since the others would wait for a silent one after a blackout.
pub fn stand_aside(
    config: &Config,
    machine: &Machine,
    cluster: u64,
    refusal: &baton_council::Error,
) -> Result<impl Future<Output = Result<()>> + use<>> {
    tracing::error!(
        "{STOPPED_STORING} in {}: {refusal}, and has not been touched. Mount this node's own disk \
         or a new one there, and restart the node",
        config.data_dir.display()
    );
    let config = council_config(config, cluster, Succession::default());
    let role = start(machine, Role::Council, async |host| {
        match baton_council::stand_aside(host, config).await {}
    })?;
    Ok(async move { role.join().await? })
}

/// Starts the mount role. The result ends the process: when the tree cannot be mounted, or when a
/// workstation's or a stand-in's has been unmounted.
pub fn start_mount(
    config: &Config,
    machine: &Machine,
    options: baton_fuse::Options,
    orders: Receiver<baton_fuse::Order>,
    exclusion: baton_client::Exclusion,
) -> Result<impl Future<Output = Result<()>> + use<>> {
    let mut client = baton_client::Config::new(
        config.seeds_for(machine.identity()),
        config.endpoint.as_str().into(),
    );
    client.exclusion = exclusion;
    client.records_seeds = machine.identity().rights != Rights::Storage;
    if let Some(size) = config.memory.dirty {
        client.dirty_bytes = size.0;
    }
    if let Some(files) = config.memory.cached_files {
        client.tokens = files.get() as usize * baton_client::TOKENS_PER_FILE;
    }
    if let Some(size) = config.memory.read_cache {
        client.chunks.memory_bytes = size.0;
    }
    if let Some(size) = config.prefetch {
        client.chunks.prefetch_bytes_per_second = size.0;
    }
    if let Some(size) = config.disk_cache {
        client.chunks.disk_bytes = size.0;
    }
    let goes_on = machine.identity().rights == Rights::Storage && !options.only_inherit;
    let context = format!("cannot serve the mount at {}", options.mountpoint.display());
    let role = start(machine, Role::Mount, async |host| {
        baton_fuse::serve(host, client, options, orders).await.context(context)
    })?;
    Ok(async move {
        role.join().await??;
        if goes_on {
            tracing::info!("the tree was unmounted; this node goes on storing");
            pending::<()>().await;
        }
        Ok(())
    })
}

fn start(
    machine: &Machine,
    role: Role,
    main: impl AsyncFnOnce(Host) -> Result<()> + Send + 'static,
) -> Result<RoleThread<Result<()>>> {
    machine.spawn(role, main).with_context(|| format!("cannot start the {role:?} role"))
}
