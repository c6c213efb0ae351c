//! `--round-trip-ms`: a firewall rule queues the packets between nodes, and a process lets each go on later.
//!
//! The nodes take no part, so they may be of any release. See journal/decisions/testing/delaying-a-local-cluster.md.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::Path,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use nfq::Queue;

use super::{Cluster, cluster::BLOCK_BITS, process::detached};

/// The process keeps this file locked, and ends once it is deleted.
const LOCK_FILE: &str = "conf/delay";
const CHECK_LOCK_FILE_EVERY: Duration = Duration::from_millis(100);
/// While packets are waiting, a new one is noticed this late at most.
const POLL_EVERY: Duration = Duration::from_micros(40);
const QUEUED_PACKETS_MAX: u32 = 1 << 16;
/// Near the shipped timeouts no cluster would start.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(200);

pub fn parse_round_trip(text: &str) -> Result<Duration> {
    let round_trip = baton_durations::milliseconds(text).map_err(anyhow::Error::msg)?;
    ensure!(round_trip <= ROUND_TRIP_MAX, "must be from 0 to {}", ROUND_TRIP_MAX.as_millis());
    Ok(round_trip)
}

pub fn change(dir: &Path, round_trip: Duration) -> Result<()> {
    let _lock = Cluster::lock(dir)?;
    set(&Cluster::open(dir)?, round_trip)
}

/// Replaces the delay of a locked cluster. One that is never delayed needs neither root nor iptables.
pub fn set(cluster: &Cluster, round_trip: Duration) -> Result<()> {
    stop(cluster)?;
    if round_trip.is_zero() {
        return Ok(());
    }
    let started = start(cluster, round_trip);
    if started.is_err() {
        stop(cluster)?;
    }
    started.context("cannot delay packets, which needs root and iptables")
}

fn start(cluster: &Cluster, round_trip: Duration) -> Result<()> {
    let mut command = detached()?;
    command.args(["dev", "hold-packets"]).arg(&cluster.dir);
    command.arg((round_trip.as_secs_f64() * 1e3).to_string());
    let mut holder = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    if holder.stdout.take().context("no output")?.read(&mut [0])? == 0 {
        bail!("{}", String::from_utf8_lossy(&holder.wait_with_output()?.stderr).trim());
    }
    rule(cluster, "--append")
}

fn stop(cluster: &Cluster) -> Result<()> {
    let path = cluster.dir.join(LOCK_FILE);
    let lock = match File::open(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        opened => opened?,
    };
    if rule(cluster, "--check").is_ok() {
        rule(cluster, "--delete")?;
    }
    fs::remove_file(path)?;
    Ok(lock.lock()?)
}

/// Cuts use nftables, but some kernels are built with a queue only for iptables.
fn rule(cluster: &Cluster, action: &str) -> Result<()> {
    let block = format!("{}/{}", cluster.block, 32 - BLOCK_BITS);
    let mut iptables = Command::new("iptables");
    iptables.args(["--wait", "-t", "mangle", action, "INPUT", "-s", &block, "-d", &block]);
    // With no `--queue-bypass`, the process's death cuts the links, and cannot pass for a fast network.
    iptables.args(["-j", "NFQUEUE", "--queue-num", &cluster.port.to_string()]);
    let output = iptables.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

/// The delaying process. It prints a line once packets can be queued.
pub fn hold_packets(cluster: &Cluster, round_trip: Duration) -> Result<()> {
    let mut queue = Queue::open()?;
    queue.bind(cluster.port)?;
    // The kernel keeps each packet, whole.
    queue.set_copy_range(cluster.port, 0)?;
    queue.set_recv_gso(cluster.port, true)?;
    queue.set_queue_max_len(cluster.port, QUEUED_PACKETS_MAX)?;
    rustix::thread::set_current_timer_slack(Some(std::num::NonZeroU64::MIN))?;

    let lock = File::create(cluster.dir.join(LOCK_FILE))?;
    lock.lock()?;
    thread::spawn(move || {
        while lock.metadata().is_ok_and(|file| file.nlink() > 0) {
            thread::sleep(CHECK_LOCK_FILE_EVERY);
        }
        // Those that are still held would be dropped.
        thread::sleep(round_trip);
        std::process::exit(0);
    });
    println!();

    let mut held = VecDeque::new();
    loop {
        queue.set_nonblocking(!held.is_empty());
        match queue.recv() {
            Ok(packet) => held.push_back((Instant::now() + round_trip / 2, packet)),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                thread::sleep(held[0].0.saturating_duration_since(Instant::now()).min(POLL_EVERY));
            }
            // The kernel drops all queued packets when any firewall chain of the machine is removed.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error.into()),
        }
        while let Some((_, packet)) = held.pop_front_if(|(due, _)| *due <= Instant::now()) {
            queue.verdict(packet)?;
        }
    }
}
