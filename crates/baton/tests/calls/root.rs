//! The tree's root, which is not FUSE's own.

use std::{fs, path::Path, time::Duration};

use crate::{
    Cluster,
    common::{is_linux_before, rise_of},
};

const LOOKS: &str = r#"baton_mount_request_seconds_count{work="look"}"#;
const STRANGER: u32 = 61_002;

fn stranger_finds(path: &Path) -> bool {
    // SAFETY: it changes only this thread's identity.
    let act_as = |id| unsafe { libc::setfsuid(id) };
    act_as(STRANGER);
    let is_found = path.exists();
    act_as(0);
    is_found
}

/// A successor is not told by which id the kernel knows the root, so the second round is after a reload.
#[test]
fn with_cache_acls_the_roots_list_is_cached_until_another_node_changes_it() {
    const WALKS: u64 = 1000;
    let cluster = Cluster::empty();
    cluster.sh("BATON_CACHE_ACLS=true baton dev up .");
    let file = cluster.mount(0).join("file");
    fs::write(cluster.mount(1).join("file"), "").unwrap();
    for _ in 0..2 {
        let walk = || (0..WALKS).for_each(|_| assert!(stranger_finds(&file)));
        let is_cached = || rise_of(&cluster, LOOKS, walk) < WALKS || is_linux_before([6, 15]);
        crate::within(Duration::from_secs(60), || is_cached().then_some(()));
        cluster.sh(&format!("setfacl -m u:{STRANGER}:- mnt/1"));
        assert!(!stranger_finds(&file));
        cluster.sh("setfacl -b mnt/1; baton dev reload . 0");
    }
}
