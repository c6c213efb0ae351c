//! A cluster in which each node's data directory is a small tmpfs, which needs root.

use std::{ops::Deref, path::PathBuf, process::Command};

use super::Cluster;

/// A mounted tmpfs, which is unmounted when dropped.
struct Disk(PathBuf);

impl Drop for Disk {
    fn drop(&mut self) {
        // Lazily, because the node that uses it is stopped only afterwards.
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

/// The disks are dropped first, so that the cluster's directory can be deleted.
pub struct Small {
    _disks: Vec<Disk>,
    cluster: Cluster,
}

impl Deref for Small {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Small {
    /// Five nodes, whose disks are full but for the stores' reserve and about this many MiB. Within the
    /// last 4 of those, a store says that it is full.
    pub fn with_room(mib: usize) -> Self {
        const RESERVE_MIB: usize = 26;
        let small = Self::up(&[512; 5]);
        small.sh(&format!(
            "for disk in data/*; do
                fallocate -l $(($(df -m --output=avail $disk | tail -1) - {RESERVE_MIB} - {mib}))M $disk/filler
            done"
        ));
        small
    }

    /// `dev up` founds a cluster only in an empty `data/`, so the disks are swapped in afterwards.
    pub fn up(disks_mib: &[usize]) -> Self {
        let cluster = Cluster::up_with(&["--nodes", &disks_mib.len().to_string()]);
        cluster.dev("down", &[]);
        cluster.sh("mv data founded");
        let disks = disks_mib.iter().enumerate().map(|(node, mib)| {
            let disk = Disk(cluster.dir().join(format!("data/{node}")));
            cluster.sh(&format!(
                "mkdir -p data/{node}
                mount -t tmpfs -o size={mib}m tmpfs data/{node}
                cp -a founded/{node}/. data/{node}"
            ));
            disk
        });
        let small = Self { _disks: disks.collect(), cluster };
        small.dev("up", &[]);
        small
    }
}
