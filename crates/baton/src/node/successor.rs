//! Making sure that some daemon takes a mount over.
//!
//! A reload first runs the new binary just far enough to say whether it could. If it fails all the
//! same, or was never asked, the old mount's supervisor starts a *stand-in*: the old binary with the
//! old settings. That serves until a node is started properly, and then hands over to it.

use std::{
    collections::BTreeMap,
    env, fs, io,
    net::TcpListener,
    os::unix::process::CommandExt,
    path::{Path, absolute},
    process::{Command, ExitCode, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use baton_council::{Proof, Succession};
use baton_os::{Credentials, Machine};
use baton_wire::{Level, Unserved};

use super::{Args, control, port};
use crate::config::Config;

/// The runbook quotes this.
pub const STANDING_IN: &str = "the new daemon did not start, so the previous one is standing in \
    for it; see the log, put that right, and start the node as usual";

/// It works even when an upgrade has replaced the file that this process was started from.
const THIS_BINARY: &str = "/proc/self/exe";
const CONSENT: &str = "could succeed";
/// Release 0.3.1 sets this for a binary on trial, and unblocks its signals unless that adds [`TAKES_BLOCKED_SIGNALS`].
const SIGNALS_VARIABLE: &str = "BATON_BLOCKS_SIGNALS";
const TAKES_BLOCKED_SIGNALS: &str = " with signals blocked";
const WIRE_VERSION: &str = "wire version";
const DISK_FORMAT: &str = "disk format";
const VET_LIMIT: Duration = Duration::from_secs(20);
const VET_POLL: Duration = Duration::from_millis(2);
/// Tells a supervisor the stand-in's arguments and settings.
const PLAN_VARIABLE: &str = "BATON_STAND_IN_PLAN";
/// Gives a stand-in the text of its settings, since the file may be what is wrong.
const SETTINGS_VARIABLE: &str = "BATON_STAND_IN_SETTINGS";
/// Tells a successor where the logs ended.
const PROOFS_VARIABLE: &str = "BATON_LOG_PROOFS";

type Plan = (Vec<String>, String);

/// What must stay the same through a reload.
#[derive(Clone)]
pub struct Account([(&'static str, String); 5]);

impl Account {
    pub fn new(config: &Config, credentials: &Credentials) -> Self {
        let mountpoint = config.mount.as_deref().unwrap_or(Path::new("none"));
        // Releases that know nothing of exports must agree about any other mount.
        let export = config.export.as_ref().map(|it| format!(" (exporting {})", it.display()));
        Self([
            (WIRE_VERSION, baton_wire::WIRE_VERSION.to_string()),
            ("certificate", format!("{:016x}", control::owner(credentials))),
            ("mountpoint", mountpoint.display().to_string() + &export.unwrap_or_default()),
            ("mount options", config.mount_options.to_string()),
            ("data directory", config.data_dir.display().to_string()),
        ])
    }

    /// As JSON, with the formats that this release writes in a cluster of this level.
    pub fn at(&self, level: Level) -> String {
        // A node that knows of no such level yet has no mount to hand over.
        let level = level.written().max(Level::SERVED);
        let formats = [
            (DISK_FORMAT, level.to_string()),
            ("handover format", baton_fuse::handover_format(level).to_string()),
        ];
        serde_json::Value::from_iter(self.0.iter().cloned().chain(formats)).to_string()
    }
}

/// The new binary's side of [`vet`]. It judges, since a later release may read earlier formats.
pub fn vet_self(config: &Config, credentials: &Credentials, theirs: &str) -> Result<ExitCode> {
    Machine::without_disk(credentials)?;
    let theirs: BTreeMap<String, String> = serde_json::from_str(theirs)?;
    let level = theirs.get(DISK_FORMAT).and_then(|it| it.parse().ok()).map_or(Level::SERVED, Level);
    ensure!(level >= Level::SERVED, Unserved(level));
    let ours = Account::new(config, credentials).at(level);
    let ours: BTreeMap<String, String> = serde_json::from_str(&ours)?;
    // Each has its own remedy, and that for one is harmful if another differs too.
    let changes = theirs.iter().filter_map(|(fact, old)| {
        let new = ours.get(fact).map_or("none", String::as_str);
        (new != old).then(|| format!("the {fact} would change from {old} to {new}"))
    });
    let changes = changes.collect::<Vec<_>>().join(" and ");
    let is_for_all = ours.get(WIRE_VERSION) != theirs.get(WIRE_VERSION);
    let stop = if is_for_all { "a stop of all nodes at once" } else { "a stop" };
    ensure!(
        level <= Level::NEWEST,
        "{changes}, but there is no way back after `baton upgrade finish`"
    );
    ensure!(changes.is_empty(), "{changes}, which takes {stop}");
    println!("{CONSENT}{}", env::var_os(SIGNALS_VARIABLE).map_or("", |_| TAKES_BLOCKED_SIGNALS));
    Ok(ExitCode::SUCCESS)
}

/// Fails unless the binary starts, with our arguments, and says that it could take over. It blocks.
pub fn vet(binary: &Path, account: &str, mountpoint: Option<&Path>) -> Result<()> {
    let name = binary.display();
    let real = fs::canonicalize(binary).with_context(|| format!("cannot find {name}"))?;
    ensure!(mountpoint.is_none_or(|it| !real.starts_with(it)), "{name} is on the mount itself");
    let mut trial = Command::new(binary);
    trial.args(env::args_os().skip(1)).arg("--could-succeed").arg(account);
    trial.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut trial = trial.spawn().with_context(|| format!("cannot run {name}"))?;
    let deadline = Instant::now() + VET_LIMIT;
    while trial.try_wait()?.is_none() {
        if Instant::now() > deadline {
            trial.kill().and_then(|()| trial.wait())?;
            bail!("{name} did not answer within {VET_LIMIT:?}");
        }
        thread::sleep(VET_POLL);
    }
    let output = trial.wait_with_output()?;
    let (status, complaint) = (output.status, String::from_utf8_lossy(&output.stderr));
    let consents = status.success() && output.stdout.trim_ascii().starts_with(CONSENT.as_bytes());
    ensure!(consents, "{name} cannot take over ({status}): {}", complaint.trim());
    Ok(())
}

/// Keeps the pid, and so whatever watches over it, the port, and the signals that are pending.
pub fn become_it(binary: &Path, port: &TcpListener, proofs: &[Proof]) -> ! {
    let mut successor = Command::new(binary);
    successor.env(PROOFS_VARIABLE, serde_json::json!([std::process::id(), proofs]).to_string());
    if let Err(error) = port::bequeath(port, &mut successor) {
        tracing::warn!(%error, "the new daemon will have to take the port anew");
    }
    let error = successor.args(env::args_os().skip(1)).exec();
    tracing::error!(%error, "cannot run {}", binary.display());
    std::process::exit(1)
}

/// Takes what [`become_it`] left. Only the same pid may, or a wrapper that starts one daemon after
/// another would give each the same proofs. Without any, the replicas serve their probation.
///
/// # Safety
///
/// It changes the environment, so no other thread may be running.
pub unsafe fn inherit_proofs() -> Succession {
    let text = env::var(PROOFS_VARIABLE).unwrap_or_default();
    // SAFETY: as the caller has promised.
    unsafe { env::remove_var(PROOFS_VARIABLE) };
    match serde_json::from_str::<(u32, _)>(&text) {
        Ok((pid, proofs)) if pid == std::process::id() => Succession::inherit(proofs),
        _ => Succession::default(),
    }
}

/// The text of the node's settings, and whether it is a stand-in.
pub fn settings(file: &Path) -> Result<(String, bool)> {
    match env::var(SETTINGS_VARIABLE) {
        Ok(text) => Ok((text, true)),
        Err(_) => Ok((Config::read(file)?, false)),
    }
}

pub fn supervisor(args: &Args, settings: &str, owner: u64) -> io::Result<baton_fuse::Supervisor> {
    let mut words = vec!["node".to_owned()];
    let options = [
        ("config", Some(&args.settings.config)),
        ("mount", args.settings.mount.as_ref()),
        ("supervisor-pid-file", args.supervisor_pid_file.as_ref()),
    ];
    for (option, path) in options {
        let path = path.map(absolute).transpose()?;
        words.extend(path.map(|path| format!("--{option}={}", path.display())));
    }
    words.extend(args.settings.mount_options.map(|it| format!("--mount-options={it}")));
    words.extend(args.survive_crashes.then(|| "--survive-crashes".into()));
    let plan = serde_json::to_string::<Plan>(&(words, settings.into()))?;
    Ok(baton_fuse::Supervisor {
        args: vec!["supervise".into()],
        env: vec![(PLAN_VARIABLE, plan.into())],
        pid_file: args.supervisor_pid_file.clone(),
        owner,
        survives_crashes: args.survive_crashes,
    })
}

/// For a supervisor: how to start the stand-in.
pub fn stand_in() -> Result<Command> {
    let plan = env::var(PLAN_VARIABLE).context("only a BatonFS node can start its supervisor")?;
    let (words, settings): Plan = serde_json::from_str(&plan)?;
    let mut command = Command::new(THIS_BINARY);
    command.arg0(env::args_os().next().unwrap_or_default()).args(words);
    command.env(SETTINGS_VARIABLE, settings).stdin(Stdio::null()).stdout(Stdio::null());
    Ok(command)
}

/// One that was started as [`THIS_BINARY`] would show as `exe`.
pub fn name_process() {
    if rustix::thread::name().is_ok_and(|name| name.as_bytes() == b"exe") {
        let _ = rustix::thread::set_name(c"baton");
    }
}
