//! An operator's commands beside further failures, with `baton status` taken at its word.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;

use super::cluster::{Cluster, PATIENCE};
use super::scenario::{BLINK, BRIEFLY, Blow, Timing};
use crate::episode::{Fault, TOLERATED};

const POLL: Duration = Duration::from_millis(50);
const CARRY_ON: &str = "`baton carry-on --without ";
const WRITE_OFF: &str = "`baton write-off`";

/// `targets` is in random order. The spare node, which is drained, comes after them.
pub fn plan(targets: &[u32], rng: &mut fastrand::Rng) -> Vec<Blow> {
    let spare = targets.len() as u32;
    // The spare has no seat, so the council survives its loss. Any other node's stops the council.
    let lost = if rng.bool() { spare } else { targets[TOLERATED] };
    let once_safe = |blow| Blow { timing: Timing::OnceSafe, ..blow };
    let mut beside =
        |blow| Blow { timing: Timing::Into(Duration::from_millis(rng.u64(..3_000))), ..blow };
    let everyone = [targets, &[spare]].concat();
    vec![
        Blow { wiped: vec![lost], ..Blow::new(Fault::CarryOn, &everyone, 0) },
        once_safe(Blow::new(Fault::Maintain, &targets[..1], BLINK)),
        beside(Blow::new(Fault::Kill, &targets[1..2], BRIEFLY)),
        once_safe(Blow::new(Fault::Drain, &[spare], 0)),
        beside(Blow::new(Fault::Wipe, &targets[2..3], BRIEFLY)),
        once_safe(Blow::new(Fault::Grow, &[], 0)),
        beside(Blow::new(Fault::Reload, &targets[3..4], 0)),
        once_safe(Blow::new(Fault::Wipe, &targets[..TOLERATED], BRIEFLY)),
    ]
}

/// Returns as soon as `status` says that any two nodes may fail.
pub fn await_safety(cluster: &Cluster) -> anyhow::Result<()> {
    await_status(cluster, "say that the data is safe", |is_safe, _| is_safe)
}

/// Every node is killed, and all but the first two boot. The operator goes on without those, and then
/// the blow's disks are lost. Those nodes and the absent are left for the lifting of the fault to start.
pub fn carry_on(cluster: &Cluster, blow: &Blow) -> anyhow::Result<()> {
    let (absent, present) = blow.victims.split_at(TOLERATED);
    cluster.act("kill", &blow.victims)?;
    cluster.act("restart", present)?;
    await_status(cluster, "advise carry-on", |_, said| said.contains(CARRY_ON))?;
    let names = Vec::from_iter(absent.iter().map(u32::to_string)).join(",");
    cluster.command(&["carry-on", "--yes", "--without", &names])?.finish(PATIENCE)?;
    cluster.act("kill", &blow.wiped)?;
    blow.wiped.iter().try_for_each(|&node| cluster.wipe(node))?;
    // Only one disk is really gone, so even this must lose nothing. It may be refused.
    if status(cluster)?.1.contains(WRITE_OFF) {
        cluster.command(&["write-off", "--yes"])?.wait(PATIENCE)?;
    }
    Ok(())
}

fn await_status(
    cluster: &Cluster,
    what: &str,
    is_awaited: impl Fn(bool, &str) -> bool,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let (is_safe, said) = status(cluster)?;
        if is_awaited(is_safe, &said) {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "status did not {what} in {PATIENCE:?}:\n{said}");
        thread::sleep(POLL);
    }
}

/// Whether it says that the data is safe, and all that it prints.
fn status(cluster: &Cluster) -> anyhow::Result<(bool, String)> {
    let mut status = cluster.command(&["status"])?;
    Ok((status.wait(PATIENCE)?.success(), status.output() + &status.errors()))
}
