//! Starting a node's process, and finding it again later.
//!
//! A pid file holds only the pid, so that scripts can use it as it is. What proves that the pid has
//! not been recycled, the boot and the process's start time, is kept with the node's settings.

use std::{
    fs::{self, OpenOptions},
    io::{self, Write},
    os::{fd::OwnedFd, unix::process::CommandExt},
    path::Path,
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno,
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal, setsid},
};

use super::Cluster;
use crate::node::powers;

/// The line that separates one life of a node from the next in its log.
const NEW_LIFE: &str = "--- started by baton dev";
const BIRTH_FILE: &str = "process";
/// Counting from the field after the command's name in `/proc/PID/stat`.
const STATE_FIELD: usize = 0;
const PARENT_FIELD: usize = 1;
const START_TIME_FIELD: usize = 19;

/// One of a node's processes. Signals go through a descriptor, and so can reach no other process.
pub struct Process {
    pub node: usize,
    pub pid: i32,
    handle: OwnedFd,
}

impl Process {
    pub fn start(cluster: &Cluster, node: usize) -> Result<Self> {
        let log = OpenOptions::new().create(true).append(true).open(cluster.log_file(node))?;
        writeln!(&log, "{NEW_LIFE}")?;
        let mut command = detached()?;
        command.arg("node").arg("--config").arg(cluster.config_file(node));
        command.arg("--supervisor-pid-file").arg(cluster.supervisor_pid_file(node));
        command.env(powers::TRIAL_VARIABLE, "1");
        command.stdout(log.try_clone()?).stderr(log);
        let pid = command.spawn().with_context(|| format!("cannot start node {node}"))?.id() as i32;
        // It is our child and has not been reaped, so the pid cannot mean anything else yet.
        let handle = open(pid)?;
        fs::write(cluster.conf_dir(node).join(BIRTH_FILE), birth(pid).unwrap_or_default())?;
        let draft = cluster.conf_dir(node).join("pid");
        fs::write(&draft, format!("{pid}\n"))?;
        fs::rename(draft, cluster.pid_file(node))?;
        Ok(Self { node, pid, handle })
    }

    /// The node's daemon, if it is running or paused.
    pub fn find(cluster: &Cluster, node: usize) -> Option<Self> {
        let recorded = fs::read_to_string(cluster.conf_dir(node).join(BIRTH_FILE)).ok()?;
        let pid = recorded.split(' ').next()?.parse().ok()?;
        // Opened before the check, so that it is the process that was checked.
        let process = Self { node, pid, handle: open(pid).ok()? };
        (birth(pid)? == recorded && !process.ends_within(Duration::ZERO)).then_some(process)
    }

    pub fn find_all(cluster: &Cluster, nodes: impl IntoIterator<Item = usize>) -> Vec<Self> {
        nodes.into_iter().filter_map(|node| Self::find(cluster, node)).collect()
    }

    /// The child that watches over this daemon's mount.
    pub fn supervisor(&self, cluster: &Cluster) -> Option<Self> {
        self.child(&cluster.supervisor_pid_file(self.node))
    }

    /// The child that ends this daemon's mount, if both it and the supervisor die.
    pub fn sentry(&self, cluster: &Cluster) -> Option<Self> {
        self.child(&cluster.sentry_pid_file(self.node))
    }

    fn child(&self, pid_file: &Path) -> Option<Self> {
        let recorded = fs::read_to_string(pid_file).ok()?;
        let pid = recorded.split_whitespace().next()?.parse().ok()?;
        let process = Self { node: self.node, pid, handle: open(pid).ok()? };
        let parent = stat_field(Path::new(&format!("/proc/{pid}")), PARENT_FIELD)?;
        (parent == self.pid.to_string()).then_some(process)
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        match pidfd_send_signal(&self.handle, signal) {
            Err(Errno::SRCH) => Ok(()),
            result => result.with_context(|| format!("cannot signal node {}", self.node)),
        }
    }

    /// True once its last thread has gone.
    pub fn ends_within(&self, limit: Duration) -> bool {
        let limit = Timespec::try_from(limit).ok();
        poll(&mut [PollFd::new(&self.handle, PollFlags::IN)], limit.as_ref()) == Ok(1)
    }

    /// Every thread is stopped, or is waiting in the kernel and will stop before it does more.
    pub fn is_paused(&self) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten();
        let states: Vec<_> =
            threads.filter_map(|thread| stat_field(&thread.ok()?.path(), STATE_FIELD)).collect();
        let stopped = |state: &String| state.eq_ignore_ascii_case("T");
        states.iter().any(stopped) && states.iter().all(|state| stopped(state) || state == "D")
    }
}

/// This program, to be run in a session of its own, holding nothing of the caller's.
pub fn detached() -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.current_dir("/").stdin(Stdio::null());
    // SAFETY: the closure only makes system calls, which is allowed between fork and exec.
    unsafe {
        command.pre_exec(|| {
            setsid()?;
            libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC);
            Ok(())
        });
    }
    Ok(command)
}

/// What the node has logged since it was last started.
pub fn latest_log(cluster: &Cluster, node: usize) -> String {
    let log = fs::read(cluster.log_file(node)).unwrap_or_default();
    String::from_utf8_lossy(&log).rsplit(NEW_LIFE).next().unwrap_or_default().trim().into()
}

fn open(pid: i32) -> io::Result<OwnedFd> {
    let pid = Some(pid).filter(|pid| *pid > 0).and_then(Pid::from_raw).ok_or(Errno::SRCH)?;
    Ok(pidfd_open(pid, PidfdFlags::empty())?)
}

/// Something that no other process ever has.
fn birth(pid: i32) -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let started = stat_field(Path::new(&format!("/proc/{pid}")), START_TIME_FIELD)?;
    Some(format!("{pid} {started} {boot}"))
}

fn stat_field(dir: &Path, index: usize) -> Option<String> {
    let stat = fs::read_to_string(dir.join("stat")).ok()?;
    Some(stat.rsplit_once(") ")?.1.split(' ').nth(index)?.into())
}
