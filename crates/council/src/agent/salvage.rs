//! Putting a node whose metadata is damaged back to work, without an operator.
//!
//! A replica cannot be mended in place, since it may have forgotten a vote. So the disk gives up its
//! identity and its metadata, and comes back as an older disk would (I8): its replicas are rebuilt
//! and its chunks are verified.

use std::{convert::Infallible, future::pending, io, time::Duration};

use baton_host::{Disk, Host};
use baton_rpc::{CouncilLink, Rpc, Seed};
use baton_wire::{
    admin::{GetStatus, Safety},
    map::DiskState,
};

use super::{
    disk::{SET_ASIDE_DIR, SHARD_DIR, blank_identity, move_files},
    identity::IdentityFile,
    seat, seeds,
    vouch::testify_to_nothing,
};
use crate::{
    Config, Error,
    messages::{CheckIn, Disclaim},
};

/// The damaged files are kept here. When the next ones take their place, they are set aside.
const KEPT_IN: &str = "damaged";
/// By the time that this node has been silent for this long, so have any that the same cause
/// stopped. A bug that every replica runs into must not make all of them give up their files.
const SILENCE_MIN: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_secs(1);

/// Waits until the cluster can do without this disk, and then sets its metadata aside. The node's
/// storage roles must have stopped, and may start again afterwards.
pub async fn salvage(host: Host, config: Config) -> Result<(), Error> {
    let disk = host.disk();
    let (mut file, identity) = host.blocking(move || IdentityFile::open(&*disk)).await?;
    let peers = identity.map(|identity| identity.peers).unwrap_or_default();
    let link = disclaim(&host, &config, seeds(&config, &peers)).await;
    loop {
        let status = link.call(&GetStatus).await;
        let us = status.nodes.iter().find(|row| row.node == host.node());
        let is_counted_out = us.is_some_and(|us| us.info.silent && us.silent_for >= SILENCE_MIN);
        // Trouble elsewhere is no reason to wait, and this store may have the copy that ends it.
        let is_spared = us.is_some_and(|us| us.info.disk != DiskState::Present)
            && !status.needed_disks.contains(&host.node());
        let is_all_in_reach = !matches!(status.safety, Safety::Unavailable | Safety::Lost);
        if is_counted_out && (is_spared || is_all_in_reach) {
            break;
        }
        host.sleep(ASK_EVERY).await;
    }
    let (disk, blank) = (host.disk(), blank_identity(&host, &config, peers));
    // The identity goes first, so that no crash can leave an old replica with an empty log.
    host.blocking(move || file.write(&blank).and_then(|()| set_aside(&*disk, blank.stamp.disk)))
        .await?;
    tracing::warn!("the damaged metadata is now in {KEPT_IN}/, and will be rebuilt");
    Ok(())
}

fn set_aside(disk: &dyn Disk, id: u64) -> io::Result<()> {
    for dir in [SHARD_DIR, seat::DIR] {
        let earlier = format!("{KEPT_IN}/{dir}");
        if disk.list(&earlier).is_ok_and(|names| !names.is_empty()) {
            move_files(disk, &earlier, &format!("{SET_ASIDE_DIR}/{id:016x}"))?;
        }
        move_files(disk, dir, KEPT_IN)?;
    }
    Ok(())
}

/// Speaks for a node that must not use its disk: it says so, and touches no file.
pub async fn stand_aside(host: Host, config: Config) -> Infallible {
    disclaim(&host, &config, config.seeds.clone()).await;
    pending().await
}

/// Says that this node has nothing, so that no restarted replica waits for it: to the seats, from
/// now on, and then through the council to the shards.
async fn disclaim(host: &Host, config: &Config, seeds: Vec<Seed>) -> CouncilLink {
    let rpc = Rpc::new(host.clone());
    let link = CouncilLink::new(rpc.clone(), &seeds);
    testify_to_nothing(&rpc, seeds);
    let checked_in =
        link.call(&CheckIn { life: Default::default(), endpoint: config.endpoint.clone() }).await;
    if let Some(recorded) = checked_in.recorded {
        link.call(&Disclaim { recorded }).await;
    }
    link
}
