//! A control group below the test's own, with one limit.

use std::{
    ffi::OsStr,
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

/// Its members go back where they were when it is dropped.
pub struct Cgroup(PathBuf);

/// Our own group in the hierarchy of this controller, or with none in that of version 2.
fn path_in(kind: &str) -> Option<String> {
    let own = fs::read_to_string("/proc/self/cgroup").unwrap();
    let mut lines = own.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
    lines.find(|line| line.0 == kind).map(|line| format!("/sys/fs/cgroup/{kind}{}", line.1))
}

impl Cgroup {
    /// Whether the test itself is in a memory group of version 1 that is not seen to have no limit.
    pub fn may_limit_memory() -> bool {
        path_in("memory").is_some_and(|group| {
            let counts = fs::read_to_string(group + "/memory.stat").unwrap_or_default();
            !counts.contains("hierarchical_memory_limit 9223372036854")
        })
    }

    /// `limits` are the limit's names in either version of the interface. Gives `None` where the
    /// machine does not lend that controller out, as many containers do not.
    pub fn new(controller: &str, limits: &[&str], value: u64) -> Option<Self> {
        let group = Self::try_new(controller, limits, value);
        if group.is_none() {
            eprintln!("NOT TESTED: cannot set {limits:?}");
        }
        group
    }

    /// The same for a test that can do without.
    pub fn try_new(controller: &str, limits: &[&str], value: u64) -> Option<Self> {
        static MADE: AtomicUsize = AtomicUsize::new(0);
        let name = format!("baton-test-{}-{}", std::process::id(), MADE.fetch_add(1, Relaxed));
        let group = Self(Path::new(&path_in(controller).or_else(|| path_in(""))?).join(name));
        let set = |limit| fs::write(group.0.join(limit), value.to_string()).is_ok();
        (fs::create_dir(&group.0).is_ok() && limits.iter().any(set)).then_some(group)
    }

    /// Runs the program inside from its start, so that all its memory is counted there.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"echo $$ >"$0" && exec "$@""#]).arg(self.0.join("cgroup.procs"));
        shell.arg(program);
        shell
    }

    /// A group that the freezer of version 1 can [suspend](Self::freeze).
    pub fn freezable() -> Option<Self> {
        Self::new("freezer", &["notify_on_release"], 0)
    }

    /// Until it is dropped.
    pub fn freeze(&self) {
        fs::write(self.0.join("freezer.state"), "FROZEN").unwrap();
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
