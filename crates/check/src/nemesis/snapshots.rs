//! Takes snapshots while a trial's faults go on, and afterwards holds them against its history.

use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};

use super::cluster::{Cluster, PATIENCE};
use crate::clock::{Clock, Time};
use crate::content::Seen;
use crate::history::History;
use crate::op::Op;
use crate::record::saves;

pub const PROMISE: &str = "a snapshot has what was saved before it, and nothing later";

const EVERY: Duration = Duration::from_secs(5);
/// How many are read back.
const READ_MAX: usize = 3;

pub struct Taken {
    name: String,
    during: Range<Time>,
}

/// The first is taken before `work` begins. A later one may fail, since a fault may be an outage.
pub fn take_during<T>(
    cluster: &Cluster,
    work: impl FnOnce() -> T,
) -> anyhow::Result<(T, Vec<Taken>)> {
    let (first, (working, ended)) = (take(cluster, 0)?, mpsc::channel::<()>());
    thread::scope(|scope| {
        let taking = scope.spawn(move || {
            let turns =
                (1..).take_while(|_| ended.recv_timeout(EVERY) == Err(RecvTimeoutError::Timeout));
            [first].into_iter().chain(turns.flat_map(|number| take(cluster, number))).collect()
        });
        let outcome = work();
        drop(working);
        Ok((outcome, taking.join().expect("a bug in the nemesis")))
    })
}

fn take(cluster: &Cluster, number: u32) -> anyhow::Result<Taken> {
    let (name, start) = (format!("trial-{number}"), Clock::Shared.now());
    cluster.command(&["snapshot", "create", &name])?.finish(PATIENCE)?;
    Ok(Taken { name, during: start..Clock::Shared.now() })
}

pub fn check(cluster: &Cluster, taken: &[Taken], history: &History) -> anyhow::Result<()> {
    let dir = cluster.path("snapshot");
    for snapshot in taken.iter().rev().step_by(taken.len().div_ceil(READ_MAX)) {
        let words = ["snapshot", "mount", &snapshot.name, &dir.to_string_lossy()];
        cluster.command(&words)?.finish(PATIENCE)?;
        let compared = compare(&dir.join("check"), &snapshot.during, history);
        let unmounted = Command::new("umount").arg("--lazy").arg(&dir).status()?;
        compared.with_context(|| format!("in the snapshot {}", snapshot.name))?;
        ensure!(unmounted.success(), "cannot unmount {}", dir.display());
    }
    Ok(())
}

fn compare(dir: &Path, during: &Range<Time>, history: &History) -> anyhow::Result<()> {
    for call in &history.calls {
        let Op::Save(saved) = call.op else { continue };
        let found = match fs::read(dir.join(saves::path(saved))) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            read => Some(Seen::decode(&read.with_context(|| history.describe(call).to_string())?)),
        };
        let is_right = match &found {
            _ if call.answer().is_some() && call.end < during.start => {
                found == Some(Seen::whole(saved.version, saved.size))
            }
            Some(seen) => call.start < during.end && !seen.garbage,
            None => true,
        };
        ensure!(is_right, "found {found:?} of {}", history.describe(call));
    }
    Ok(())
}
