//! A real local cluster for a test. If it cannot mount, the test fails.

#![allow(dead_code, reason = "each test program uses only some of this")]

pub mod cgroup;
pub mod gate;
pub mod held;
pub mod jam;
pub mod load;
pub mod runbook;
pub mod signals;
pub mod small;
pub mod starved;

use std::{
    cell::RefCell,
    ffi::OsStr,
    fs,
    io::{self, Write},
    net::TcpStream,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{Command, Output},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use tempfile::TempDir;

/// A shell function, for a command that must fail with some words.
pub const REFUSED: &str = r#"
    export LC_ALL=C
    refused() {
        local words=$1 said; shift
        if said=$("$@" 2>&1); then echo "$* succeeded" >&2; return 1; fi
        grep -qF -- "$words" <<< "$said" || { echo "$* said: $said" >&2; return 1; }
    }"#;

/// Has a script name the command that ends it. It shares the first line, so that the numbers stay.
const NAME_FAILURE: &str =
    r#"trap '[[ $- != *e* ]] || echo "line $LINENO failed: ${BASH_COMMAND:0:80}" >&2' ERR; "#;

thread_local! {
    /// What this thread last learnt of its cluster, for the message of a wait that runs out.
    static LAST_SEEN: RefCell<String> = RefCell::default();
}

pub const BATON: &str = env!("CARGO_BIN_EXE_baton");

/// After this the cluster is taken down, which fails any call that is stuck on its mounts.
const LIFETIME: Duration = Duration::from_secs(600);

/// It is taken down and deleted when dropped.
pub struct Cluster {
    dir: TempDir,
    _alive: mpsc::Sender<()>,
}

impl Cluster {
    /// Five nodes, all mounted.
    pub fn up() -> Self {
        Self::up_with(&[])
    }

    pub fn up_with(options: &[&str]) -> Self {
        let cluster = Self::empty();
        cluster.dev("up", options);
        cluster
    }

    /// Only the directory.
    pub fn empty() -> Self {
        Self::empty_for(LIFETIME)
    }

    /// The same for a test that has more to do than a small machine can in the usual time.
    pub fn empty_for(lifetime: Duration) -> Self {
        // The sandbox's own directory takes up some of the 108 bytes that a socket's path may have.
        let dir = TempDir::with_prefix(if is_sandboxed() { "" } else { "baton-test-" }).unwrap();
        fs::set_permissions(&dir, fs::Permissions::from_mode(0o755)).unwrap();
        let (alive, ended) = mpsc::channel();
        let path = dir.path().to_owned();
        thread::spawn(move || {
            if ended.recv_timeout(lifetime) == Err(RecvTimeoutError::Timeout) {
                eprintln!("the test is taking too long; taking its cluster down");
                baton_testkit::save_recent_requests(Path::new(BATON), &path);
                dev(&path, "down", &[]);
            }
        });
        Self { dir, _alive: alive }
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn mount(&self, node: usize) -> PathBuf {
        self.dir().join(format!("mnt/{node}"))
    }

    pub fn pid(&self, node: usize) -> u32 {
        let text = fs::read_to_string(self.dir().join(format!("pid/node-{node}.pid"))).unwrap();
        text.trim().parse().unwrap()
    }

    /// Runs `baton dev VERB DIR ARGS`, which must succeed, and gives its output.
    #[track_caller]
    pub fn dev(&self, verb: &str, args: &[&str]) -> String {
        succeeded(verb, dev(self.dir(), verb, args))
    }

    /// The same for a verb that must fail. Gives its complaint.
    #[track_caller]
    pub fn dev_fails(&self, verb: &str, args: &[&str]) -> String {
        let output = dev(self.dir(), verb, args);
        assert!(!output.status.success(), "`dev {verb}` succeeded");
        String::from_utf8_lossy(&output.stderr).into()
    }

    pub fn status(&self) -> serde_json::Value {
        serde_json::from_str(&self.dev("status", &["--json"])).unwrap()
    }

    pub fn log(&self, node: usize) -> String {
        fs::read_to_string(self.dir().join(format!("log/{node}.log"))).unwrap()
    }

    /// How often the nodes have logged these words.
    pub fn times_logged(&self, words: &str) -> usize {
        let logs = fs::read_dir(self.dir().join("log")).unwrap();
        logs.map(|log| fs::read_to_string(log.unwrap().path()).unwrap().matches(words).count())
            .sum()
    }

    /// Where the node serves HTTP.
    pub fn web_address(&self, node: usize) -> String {
        self.status()["nodes"][node]["http"].as_str().unwrap().into()
    }

    /// Runs a bash script, which must succeed, in the cluster's directory, and gives its output.
    /// `baton` is on its path, and finds this cluster.
    #[track_caller]
    pub fn sh(&self, script: &str) -> String {
        let inherited = std::env::var_os("PATH").unwrap_or_default();
        let dirs = Path::new(BATON).parent().map(Path::to_owned);
        let path = std::env::join_paths(dirs.into_iter().chain(std::env::split_paths(&inherited)));
        let mut bash = Command::new("bash");
        bash.args(["-euo", "pipefail", "-c", &format!("{NAME_FAILURE}{script}")]);
        bash.current_dir(self.dir());
        bash.env("PATH", path.unwrap()).env("BATON_CLUSTER", self.dir());
        succeeded(script, bash.output().unwrap())
    }

    /// The last lines of all the nodes, in order of time, without those that every start logs.
    fn print_logs(&self) {
        const LINES: usize = 60;
        let mut lines = Vec::new();
        for entry in fs::read_dir(self.dir().join("log")).into_iter().flatten().flatten() {
            let (log, node) = (fs::read(entry.path()).unwrap_or_default(), entry.file_name());
            let mut time = String::new();
            for line in String::from_utf8_lossy(&log).lines() {
                // A panic's lines have no time of their own.
                if line.starts_with("20") {
                    time = line.split(' ').next().unwrap_or_default().into();
                }
                if !line.contains("INFO baton_os::process") {
                    lines.push((time.clone(), format!("{}: {line}", node.display())));
                }
            }
        }
        lines.sort_by(|(one, _), (other, _)| one.cmp(other));
        lines[lines.len().saturating_sub(LINES)..].iter().for_each(|(_, line)| eprintln!("{line}"));
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if thread::panicking() {
            self.print_logs();
            baton_testkit::save_recent_requests(Path::new(BATON), self.dir());
        }
        dev(self.dir(), "down", &[]);
        // The test may yet fail. The sandbox deletes what is kept here unless it does.
        if is_sandboxed() {
            self.dir.disable_cleanup(thread::panicking());
            let _ = fs::rename(self.dir().join("log"), self.dir().with_extension("logs"));
        }
    }
}

fn is_sandboxed() -> bool {
    std::env::var_os(baton_testkit::SANDBOXED).is_some()
}

fn dev(dir: &Path, verb: &str, args: &[&str]) -> Output {
    let words = ["dev", verb].map(OsStr::new);
    Command::new(BATON).args(words).arg(dir).args(args).output().unwrap()
}

#[track_caller]
fn succeeded(what: &str, Output { status, stdout, stderr }: Output) -> String {
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert!(status.success(), "{what}\nended with {status}\n{stdout}{stderr}");
    note_seen(&stdout);
    stdout.into()
}

/// If the [wait](within) that this thread is in runs out, its message has the last of these. A script's output counts.
pub fn note_seen(what: impl ToString) {
    LAST_SEEN.set(what.to_string());
}

/// The whole response, from its status line on.
pub fn http_get(address: &str, path: &str) -> String {
    let mut socket = TcpStream::connect(address).unwrap();
    write!(socket, "GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").unwrap();
    io::read_to_string(socket).unwrap()
}

/// Waits until the attempt gives something, for at most this long.
#[track_caller]
pub fn within<T>(limit: Duration, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + limit;
    note_seen("not noted");
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "nothing happened within {limit:?}; last seen: {}",
            LAST_SEEN.take()
        );
        thread::sleep(Duration::from_millis(20));
    }
}

/// A number of KiB, or a count, from `/proc/PID/status`.
pub fn process_figure(pid: u32, name: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    line.unwrap().split_whitespace().next().unwrap().parse().unwrap()
}

pub const SHARD_REQUESTS: &str = "baton_mount_shard_requests_total";

/// How far one of the first mount's counters rises during `work`.
pub fn rise_of(cluster: &Cluster, counter: &str, work: impl FnOnce()) -> u64 {
    let read = || {
        let metrics = http_get(&cluster.web_address(0), "/metrics");
        metrics.lines().find_map(|line| line.strip_prefix(counter)?.trim().parse::<u64>().ok())
    };
    // The page leaves out a mount that is slow to answer.
    let read = || within(Duration::from_secs(30), read);
    let before = read();
    work();
    read() - before
}

/// Whether the tests run on a release of Linux that is older than this.
pub fn is_linux_before(version: [u32; 2]) -> bool {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    release.split(['.', '-']).map_while(|it| it.parse::<u32>().ok()).lt(version)
}

/// Makes one call. `write_all` would hide the refusal of an append, since it repeats a call that gives `EINTR`.
pub fn write_once(mut file: &fs::File, bytes: &[u8]) -> io::Result<()> {
    file.write(bytes).map(|count| assert_eq!(count, bytes.len()))
}
