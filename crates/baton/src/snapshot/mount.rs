//! `baton snapshot mount`, which leaves a process behind to serve the mount.

use std::{
    env, fs,
    io::{self, BufRead, BufReader, Write},
    path::PathBuf,
    process::{Command, ExitCode, Stdio},
};

use anyhow::{Context, Result, ensure};
use baton_client::CACHED_FILES;
use baton_fuse::SnapshotMount;
use baton_host::{Either, race};
use baton_wire::timing::WINDOW;
use rustix::stdio::{dup2_stderr, dup2_stdout};
use tokio::signal::unix::{SignalKind, signal};

use super::Named;
use crate::admin::Admin;

/// Set for the process that is left behind.
const DETACHED: &str = "BATON_SNAPSHOT_DETACHED";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    snapshot: Named,
    /// An empty directory. It is made if it is missing
    #[arg(value_parser = crate::typed::path)]
    dir: PathBuf,
    /// Stay, and log to standard error, until it is unmounted or gets SIGTERM
    #[arg(long)]
    foreground: bool,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let is_detached = env::var_os(DETACHED).is_some();
    if !args.foreground && !is_detached {
        return start_server();
    }
    args.snapshot.target.run(async |admin| serve(&admin, args, is_detached).await)?;
    Ok(ExitCode::SUCCESS)
}

/// Runs this command again, and returns once that has mounted or failed.
fn start_server() -> Result<ExitCode> {
    let mut command = Command::new(env::current_exe()?);
    command.args(env::args_os().skip(1)).env(DETACHED, "1");
    let mut server = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
    let said = server.stdout.take().and_then(|it| BufReader::new(it).lines().next());
    if let Some(line) = said {
        println!("{}", line?);
        return Ok(ExitCode::SUCCESS);
    }
    server.wait()?;
    Ok(ExitCode::FAILURE)
}

async fn serve(admin: &Admin, args: &Args, is_detached: bool) -> Result<()> {
    let (Named { name, target }, dir) = (&args.snapshot, &args.dir);
    let reader = super::reader(admin).await?;
    let number = super::number_of(name, &reader.map().get())?;
    let (mut terminated, mut interrupted) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    crate::places::make_directory(dir)?;
    // The mount answers only while it has heard, within a window, that the snapshot is still there.
    let follower = reader.clone();
    admin.rpc.host().spawn(async move { match follower.follow_map(WINDOW / 3).await {} });
    let mounting = async {
        ensure!(fs::read_dir(dir)?.next().is_none(), "it is not empty");
        let config = target.config()?;
        let files_max = config.memory.cached_files.map_or(CACHED_FILES, |it| it.get() as usize);
        Ok(SnapshotMount::new(reader, Some(number), dir, config.mount_options, files_max).await?)
    };
    let mount = mounting.await.with_context(|| format!("cannot mount at {}", dir.display()))?;
    writeln!(io::stdout(), "Mounted the snapshot {name} at {}.", dir.display())?;
    if is_detached {
        detach()?;
    }
    match race(mount.unmounted(), race(terminated.recv(), interrupted.recv())).await {
        Either::Left(unmounted) => Ok(unmounted?),
        Either::Right(_) => Ok(()),
    }
}

/// Lets go of the caller's terminal, pipes and working directory.
fn detach() -> io::Result<()> {
    rustix::process::setsid()?;
    env::set_current_dir("/")?;
    let nowhere = fs::File::options().write(true).open("/dev/null")?;
    Ok(dup2_stdout(&nowhere).and(dup2_stderr(&nowhere))?)
}
