//! `bare`: what a replicated commit costs with no file system in the way.
//!
//! A client sends a record to a leader, which syncs it while two followers do, and then answers.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;

use super::{Worker, Workload};
use crate::farm::Farm;
use crate::flaw::{Checked, Flaw};

const RECORD: usize = 256;
/// A log is written beforehand, so that a sync allocates nothing.
const LOG_SIZE: usize = 1 << 20;

/// Each thread's connection to a leader of its own.
pub struct Bare(Vec<TcpStream>);

/// Starts a replica, which ends when the connection that this returns is closed.
fn replica(log: &Path, followers: Vec<TcpStream>) -> io::Result<TcpStream> {
    let log = File::create_new(log)?;
    // In small writes, or the kernel would use large folios and write a whole one at each sync.
    (0..LOG_SIZE / RECORD).try_for_each(|_| (&log).write_all(&[0; RECORD]))?;
    log.sync_all()?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let near = TcpStream::connect(listener.local_addr()?)?;
    let (mut far, _) = listener.accept()?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    thread::spawn(move || {
        let mut record = [0; RECORD];
        (0..LOG_SIZE as u64).step_by(RECORD).cycle().try_for_each(|offset| {
            far.read_exact(&mut record)?;
            followers.iter().try_for_each(|mut follower| follower.write_all(&record))?;
            log.write_all_at(&record, offset)?;
            log.sync_data()?;
            followers.iter().try_for_each(|mut follower| follower.read_exact(&mut [0]))?;
            far.write_all(&[0])
        })
    });
    Ok(near)
}

impl Bare {
    pub fn prepare(farm: &Farm) -> Checked<Self> {
        let group = |worker| {
            let log = |member| farm.path(worker % farm.mounts(), format!("{worker}.{member}.log"));
            replica(&log(0), vec![replica(&log(1), vec![])?, replica(&log(2), vec![])?])
        };
        let leaders: io::Result<_> = (0..farm.workers()).map(group).collect();
        leaders.map(Self).map_err(|error| Flaw::failed("starting a replica", error))
    }
}

impl Workload for Bare {
    fn task(&self, _: &Farm, worker: &mut Worker) -> Checked {
        let mut leader = &self.0[worker.id];
        let answered = leader.write_all(&[1; RECORD]).and_then(|()| leader.read_exact(&mut [0]));
        answered.map_err(|error| Flaw::failed("a replica has stopped", error))
    }
}
