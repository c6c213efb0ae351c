//! Trying all that a mount needs of this kernel, and all that it can do without, with no cluster.

use std::io;

use baton_fuse_sys::{
    init, mount, stack, symbols,
    witness::{FlushState, PageCache, Paths, WriteBacks},
};
use baton_wire::Ino;

use crate::{life::new_gate, ops::vet_witness};

pub struct Probe {
    pub subject: &'static str,
    pub outcome: Outcome,
}

pub enum Outcome {
    Works,
    /// With what is lost, and what to do.
    Limited(String),
    /// With the cause.
    Fails(String),
}

impl Probe {
    pub fn needed<E: std::fmt::Display>(subject: &'static str, tried: Result<(), E>) -> Self {
        let outcome =
            tried.map_or_else(|it| Outcome::Fails(format!("{it:#}")), |()| Outcome::Works);
        Self { subject, outcome }
    }

    pub fn wanted(subject: &'static str, works: bool, loss: &str) -> Self {
        Self {
            subject,
            outcome: if works { Outcome::Works } else { Outcome::Limited(loss.into()) },
        }
    }
}

/// It takes root, and changes nothing. A gateway's mount needs only FUSE.
pub fn probe_kernel(is_gateway: bool) -> Vec<Probe> {
    let tried = mount::try_out(|device, features| {
        (features, device.resend().is_ok(), device.pass_lock(Ino::ROOT.into()))
    });
    let (features, can_resend, can_drop_names) = match tried {
        Ok(found) => found,
        Err(error) => return vec![Probe::needed("FUSE", Err(error))],
    };
    let mut probes = vec![
        Probe { subject: "FUSE", outcome: Outcome::Works },
        Probe::needed("requests with no timeout", init::vet_timeouts()),
    ];
    if is_gateway {
        return probes;
    }
    if let Err(error) = init::vet_release() {
        probes.push(Probe::needed("the kernel's release", Err(error)));
    }
    let load_others = || -> io::Result<()> {
        match features.waits_for_write_backs() {
            true => drop(PageCache::load()?),
            false => drop(WriteBacks::load()?),
        }
        Paths::load().and_then(|_| FlushState::load()).map(drop)
    };
    probes.extend([
        Probe::needed("fanotify", new_gate(false).map(drop)),
        Probe::needed("eBPF", vet_witness().and_then(|()| load_others())),
        Probe::needed("the kernel's stacks and symbols", symbols::vet()),
        Probe::wanted(
            "cached names",
            can_drop_names && stack::is_visible(),
            "Every step of a path costs a request. Avoid Linux 6.19 to the first releases of 7.1.",
        ),
        Probe::wanted(
            "expiring names",
            features.expire_names,
            "Moving a directory that another node has just used can take 2 s. Linux 6.2 mends that.",
        ),
        Probe::wanted(
            "mapping direct files",
            features.map_direct_files,
            "A file that is open with O_APPEND cannot be mapped shared. Linux 6.6 mends that.",
        ),
        Probe::wanted(
            "surviving a crash",
            can_resend,
            "A crash of the daemon costs every open file. A reload does not. Linux 6.9 mends that.",
        ),
        Probe::wanted(
            "waiting for write-backs",
            features.waits_for_write_backs(),
            "Creates in a busy directory are slower, and so are other nodes' reads of a file that \
             is mapped for writing. Linux 6.16 mends that.",
        ),
    ]);
    probes
}
