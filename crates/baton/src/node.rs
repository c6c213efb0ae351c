//! `baton node`: the one process that each machine runs.

mod roles;
mod web;

use std::{io, path::PathBuf, process::ExitCode, sync::Arc};

use anyhow::{Context, Result};
use baton_os::{DataDir, Listener, Machine, Rights};
use baton_rpc::Rpc;
use baton_wire::Role;
use futures::{FutureExt, future::select_all};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    admin::Admin,
    config::{self, Config},
    logging,
};

/// What the log says when the storage roles have had to stop. The runbook quotes it.
pub const STOPPED_STORING: &str = "this node has stopped storing data";

#[derive(clap::Args)]
#[command(after_help = "Set BATON_LOG=debug for a fuller log.")]
pub struct Args {
    /// The node's configuration file
    #[arg(long, short, value_name = "FILE", default_value = config::DEFAULT_PATH)]
    config: PathBuf,
    /// Mount here, rather than where the file says
    #[arg(long, value_name = "DIR")]
    mount: Option<PathBuf>,
    /// Where to write the pid of the process that watches over the mount
    #[arg(long, value_name = "FILE")]
    supervisor_pid_file: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    logging::start("info");
    logging::end_process_on_panic();
    let mut config = Config::load(&args.config)?;
    config.mount = args.mount.clone().or(config.mount);
    baton_os::raise_priority();
    baton_os::raise_file_limit();

    let disk = DataDir::lock(&config.data_dir)
        .with_context(|| format!("cannot use the data directory {}", config.data_dir.display()))?;
    let source = Some(config.listen.ip()).filter(|address| !address.is_unspecified());
    let machine = Machine::new(&config.load_credentials()?, source, Arc::new(disk))?;
    let listener = machine
        .listen(config.listen)
        .with_context(|| format!("cannot listen on {}", config.listen))?;

    // This thread takes the handshakes and the signals, and serves the web page.
    machine.run(Role::Admin, async |host| {
        if let Some(address) = config.http {
            let admin = Admin::new(Rpc::new(host.clone()), &config.seeds_for(machine.identity()));
            let site =
                web::Site { admin, machine: machine.clone(), mounts: config.mount.is_some() };
            host.spawn(site.serve(address));
        }
        serve(args, &config, &machine, listener).await
    })??;
    Ok(ExitCode::SUCCESS)
}

pub fn supervise() -> Result<ExitCode> {
    baton_fuse::supervise()?;
    Ok(ExitCode::SUCCESS)
}

async fn serve(args: &Args, config: &Config, machine: &Machine, listener: Listener) -> Result<()> {
    let identity = machine.identity();
    let stores = identity.rights == Rights::Storage;
    anyhow::ensure!(stores || config.mount.is_some(), "a workstation needs `mount` in its file");
    let stop = stop_signal()?;
    tracing::info!(node = %identity.node, version = env!("CARGO_PKG_VERSION"), stores, "starting");

    // The first of these to finish ends the process.
    let mut duties = vec![stop.map(Ok).boxed_local()];
    if stores {
        duties.push(roles::start_storage(config, machine)?.boxed_local());
    }
    if let Some(path) = &config.mount {
        let mut options = baton_fuse::Options::new(path.clone());
        options.supervisor = Some(baton_fuse::Supervisor {
            program: std::env::current_exe()?,
            args: vec!["supervise".into()],
            pid_file: args.supervisor_pid_file.clone(),
        });
        duties.push(roles::start_mount(config, machine, options)?.boxed_local());
    }
    duties.push(listener.serve().map(|result| Ok(result.map(drop)?)).boxed_local());

    let (result, _, still_running) = select_all(duties).await;
    if let (Ok(()), Some(path)) = (&result, &config.mount)
        && let Err(error) = baton_fuse::unmount(path)
    {
        tracing::warn!(%error, "cannot unmount {}", path.display());
    }
    tracing::info!("stopping");
    // Everything acknowledged is already on disk, so the roles need no time to wind up.
    std::mem::forget(still_running);
    result
}

fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        baton_host::race(terminate.recv(), interrupt.recv()).await;
    })
}
