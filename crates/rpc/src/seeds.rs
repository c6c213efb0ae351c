//! A workstation's note of where the council last sat. The seeds in its settings may all be retired.

use std::{io, time::Duration};

use baton_host::Disk;
use baton_wire::{NodeId, map::ClusterMap};

use crate::{MapWatch, Seed};

/// In the data directory. Each line has a node's number and its endpoint.
pub const FILE: &str = "seeds";
const DRAFT: &str = "seeds.new";
const RETRY_AFTER: Duration = Duration::from_secs(60);

/// They are only hints, since a node must still show its certificate. So a damaged line is left out.
pub fn parse(text: &str) -> impl Iterator<Item = Seed> {
    text.lines().filter_map(|line| {
        let (node, endpoint) = line.split_once(' ')?;
        Some((NodeId(node.parse().ok()?), endpoint.into()))
    })
}

/// Keeps [`FILE`] up to date.
pub async fn record(map: MapWatch) {
    let (host, mut recorded) = (map.rpc().host(), String::new());
    loop {
        map.changed().until(|| describe_council(&map.get()) != recorded).await;
        let (disk, text) = (host.disk(), describe_council(&map.get()));
        match host.blocking(move || replace(&*disk, &text).map(|()| text)).await {
            Ok(text) => recorded = text,
            Err(error) => {
                tracing::warn!(%error, "cannot note where the council sits, for the next start");
                host.sleep(RETRY_AFTER).await;
            }
        }
    }
}

pub fn forget(disk: &dyn Disk) {
    let _may_be_absent = [FILE, DRAFT].map(|name| disk.remove(name));
}

fn describe_council(map: &ClusterMap) -> String {
    let line = |node: NodeId| Some(format!("{} {}\n", node.0, map.nodes.get(&node)?.endpoint));
    map.council.members.iter().filter_map(|seat| line(seat.node)).collect()
}

fn replace(disk: &dyn Disk, text: &str) -> io::Result<()> {
    let _seldom_there = disk.remove(DRAFT);
    let draft = disk.open(DRAFT, true)?;
    draft.write_at(text.as_bytes(), 0)?;
    draft.sync()?;
    disk.rename(DRAFT, FILE)?;
    disk.sync_dir("")
}
