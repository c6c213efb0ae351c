//! A control group below the test's own, with one limit.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

/// Its members go back where they were when it is dropped.
pub struct Cgroup(PathBuf);

impl Cgroup {
    /// `None` where the machine does not lend that controller out, as many containers do not.
    pub fn new(controller: &str, limit: &str, value: u64) -> Option<Self> {
        static MADE: AtomicUsize = AtomicUsize::new(0);
        let own = fs::read_to_string("/proc/self/cgroup").unwrap();
        let path_in = |kind: &str| {
            let mut lines = own.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
            lines.find(|line| line.0 == kind).map(|line| format!("/sys/fs/cgroup/{kind}{}", line.1))
        };
        let name = format!("baton-test-{}-{}", std::process::id(), MADE.fetch_add(1, Relaxed));
        let group = Self(Path::new(&path_in(controller).or_else(|| path_in(""))?).join(name));
        let made = fs::create_dir(&group.0)
            .and_then(|()| fs::write(group.0.join(limit), value.to_string()));
        made.inspect_err(|error| eprintln!("NOT TESTED: cannot set {limit}: {error}")).ok()?;
        Some(group)
    }

    pub fn admit(&self, pids: impl IntoIterator<Item = u32>) {
        for pid in pids {
            fs::write(self.0.join("cgroup.procs"), pid.to_string()).unwrap();
        }
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        for pid in fs::read_to_string(self.0.join("cgroup.procs")).unwrap_or_default().lines() {
            let _ = fs::write(self.0.with_file_name("cgroup.procs"), pid);
        }
        let _ = fs::remove_dir(&self.0);
    }
}
