//! What a node must be in order to mount: root, in the host's pid namespace.
//!
//! A lesser daemon cannot see its callers in `/proc`, hold their reads back, or end the mappings of a
//! dead mount, and so cannot keep the promises. Only `baton dev` runs one.

use std::{env, fs, os::unix::fs::MetadataExt};

use anyhow::{Result, bail};
use rustix::{
    process::geteuid,
    thread::{CapabilitySet, capabilities},
};

/// Marks the nodes of `baton dev`. Unlike an argument, it reaches their successors of any release.
pub const TRIAL_VARIABLE: &str = "BATON_TRIAL";
pub const GIVEN_UP: &str = "It will do for a trial, but mappings and `sendfile` can show old bytes, \
    some calls fail when they race, and programs can write beneath its mount point; see `A lesser \
    node` in docs/limits.md";

/// The machine's first namespaces have fixed inode numbers.
const HOST_NAMESPACES: [(&str, u64); 2] = [("pid", 0xefff_fffc), ("user", 0xefff_fffd)];
const CAPABILITIES: [(&str, CapabilitySet); 5] = [
    ("CAP_SYS_ADMIN", CapabilitySet::SYS_ADMIN),
    ("CAP_SYS_PTRACE", CapabilitySet::SYS_PTRACE),
    ("CAP_DAC_OVERRIDE", CapabilitySet::DAC_OVERRIDE),
    ("CAP_DAC_READ_SEARCH", CapabilitySet::DAC_READ_SEARCH),
    ("CAP_KILL", CapabilitySet::KILL),
];

pub fn is_trial() -> bool {
    env::var_os(TRIAL_VARIABLE).is_some()
}

/// Fails if this process may not mount.
pub fn check() -> Result<()> {
    match lack() {
        Some(lack) if !is_trial() => bail!(
            "this node cannot mount the tree, since it {lack}. It could not see or stop the programs \
             that use it, and so could give them old data. Run it as root on the host (in a \
             container, with --privileged --pid=host), or let it only store"
        ),
        _ => Ok(()),
    }
}

/// What makes this process a lesser node, if anything does.
pub fn lack() -> Option<String> {
    if !geteuid().is_root() {
        return Some("is not root".into());
    }
    // With another pid namespace's `/proc`, there is no `self`.
    if fs::metadata("/proc/self").is_err() {
        return Some("does not have the host's /proc".into());
    }
    for (kind, host) in HOST_NAMESPACES {
        // A kernel that is built without a kind of namespace has no entry for it.
        if fs::metadata(format!("/proc/self/ns/{kind}")).is_ok_and(|it| it.ino() != host) {
            return Some(format!("is not in the host's {kind} namespace"));
        }
    }
    let ours = capabilities(None).map_or(CapabilitySet::empty(), |it| it.effective);
    CAPABILITIES.iter().find(|it| !ours.contains(it.1)).map(|(name, _)| format!("lacks {name}"))
}
