//! Byte-range locks that clients take through real gateways.

use crate::{common::Cluster, samba_on};

/// Windows allows it, and Linux does not.
#[test]
fn two_gateways_do_not_both_grant_an_exclusive_lock_through_handles_that_only_read() {
    let cluster = Cluster::up();
    let [(start, one), (start_other, other)] = [0, 2].map(|node| samba_on(&cluster, node));
    let answers = cluster.sh(&format!(
        "{{ {start}{start_other} }} >&2; touch mnt/1/lock; chmod 644 mnt/1/lock
        python3 {}/tests/gateways/smb_lock.py lock {one} {other}",
        env!("CARGO_MANIFEST_DIR")
    ));
    assert!(answers != "granted\ngranted\n", "two clients hold one exclusive lock");
    assert_eq!(answers, "granted\nrefused\n");
}
