//! `init`, `invite` and `join`: from a bare machine to a node, with no certificate made by hand.
//!
//! `init` and `invite` make up a token and wait at a desk. The token is the seed of a throw-away
//! certificate authority, so `join` and the desk can authenticate each other with the transport
//! that nodes use. The desk hands out node numbers and real certificates. The token lives only in
//! its memory, so it expires when the command ends. Only that of a lasting invitation is in a file.

mod clerk;
mod desk;
mod install;
mod lobby;
mod protocol;
mod register;

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use baton_os::Rights;
use baton_rpc::Rpc;
use baton_wire::{
    Call, Role,
    limits::{self, Limits},
    map::VOTERS,
};
use indicatif::{ProgressBar, ProgressFinish};

use self::{
    clerk::Clerk,
    desk::{Desk, Purpose},
    install::Place,
    protocol::{Admission, Apply, DESK, Installed, Token, Verdict},
    register::Register,
};
use crate::{
    admin::Target,
    config::{self, Endpoint},
};

/// Only root can bind this, or the desk's port after it, so no user can take either while the node is
/// not running. NFS clients and `bindresvport` take theirs from 512 up.
const ROOT_PORT: u16 = 447;
const USER_PORT: u16 = 7447;
const POLL: Duration = Duration::from_millis(200);
/// While many have yet to come, those who wait leave the desk to them.
const POLL_PER_MISSING: Duration = Duration::from_millis(3);
const DESK_PATIENCE: Duration = Duration::from_secs(5);
/// Once the desk has answered, silence means only that hundreds of others are being served.
const QUEUE_PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  baton init render01 --mount /mnt/farm --data-dir /scratch/baton"
)]
pub struct InitArgs {
    /// This machine's name or address as the others reach it, with a port if not 447 (for
    /// another user than root, 7447)
    #[arg(value_parser = node_endpoint)]
    address: Endpoint,
    /// How many machines found the cluster, this one included
    #[arg(long, value_name = "N", default_value_t = VOTERS)]
    nodes: usize,
    /// How long the token lasts
    #[arg(long, default_value = "60", value_parser = baton_durations::minutes)]
    minutes: Duration,
    /// Take the token from this file, so that a script can start `init` and every `join` at once.
    /// It must be 64 random hexadecimal digits, such as `openssl rand -hex 32` prints
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The tree will have access control lists, so setting the first is not to wait for any mount.
    /// Users who do not own the files are slower in such a tree; see `baton help acls`
    #[arg(long)]
    acls: bool,
    #[command(flatten)]
    place: Place,
}

#[derive(clap::Args)]
#[command(after_help = "\
Run it on the machine where `baton init` ran, which has the cluster's authority.

Examples:
  baton invite --nodes 40
  baton invite --workstations --minutes 10
  baton invite --workstations --read-only
  baton invite --transient --token-file /etc/baton/transient.token")]
pub struct InviteArgs {
    /// How many machines may join
    #[arg(long, value_name = "N", default_value_t = 1)]
    nodes: usize,
    /// They may only mount: not store, vote or administer
    #[arg(long, group = "mounts")]
    workstations: bool,
    /// Those workstations may read and lock files but change nothing, even as root
    #[arg(long, requires = "mounts")]
    read_only: bool,
    /// How long the token lasts
    #[arg(long, default_value = "60", value_parser = baton_durations::minutes)]
    minutes: Duration,
    /// Admit any number of machines that only mount, and that are forgotten once they have gone.
    /// It runs until the token's file is deleted
    #[arg(long, group = "mounts", requires = "token_file", conflicts_with_all = ["nodes", "minutes"])]
    transient: bool,
    /// Where the lasting token is kept. If there is no such file, it is made with a new token
    #[arg(long, value_name = "FILE", requires = "transient")]
    token_file: Option<PathBuf>,
    /// Where to wait for transient machines [default: the port before the node's]
    #[arg(long, requires = "transient", value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// This machine's configuration file
    #[arg(long, short, value_name = "FILE", default_value = config::DEFAULT_PATH)]
    config: PathBuf,
}

#[derive(clap::Args)]
#[command(after_help = "\
It asks for the token that `init` or `invite` printed, or reads it from standard input or a file.

Examples:
  baton join render01:448 --mount /mnt/farm --rack row-b
  baton join render01:448 --token-file /root/token --mount /mnt/farm")]
pub struct JoinArgs {
    /// Where `init` or `invite` is waiting
    #[arg(value_parser = |text: &str| Endpoint::with_default_port(text, default_port() + 1))]
    inviter: Endpoint,
    /// It is taken only so that it can be refused with a reason.
    #[arg(hide = true)]
    exposed_token: Option<String>,
    /// Take the token from this file, which only root should be able to read
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// This machine's name or address as the others reach it [default: the one facing the inviter]
    #[arg(long, value_parser = node_endpoint)]
    address: Option<Endpoint>,
    #[command(flatten)]
    place: Place,
}

pub fn default_port() -> u16 {
    if rustix::process::geteuid().is_root() { ROOT_PORT } else { USER_PORT }
}

fn node_endpoint(text: &str) -> Result<Endpoint, String> {
    Endpoint::with_default_port(text, default_port())
}

pub fn init(args: &InitArgs) -> Result<ExitCode> {
    ensure!(args.nodes >= VOTERS, crate::TOO_FEW_NODES);
    let token = args.token_file.as_deref().map_or_else(Token::generate, Token::read)?;
    args.place.ensure_no_node()?;
    let register = Register::create(args.place.config_dir())?;
    let disk = args.place.claim()?;
    let desk = Desk::new(register, Purpose::Found, args.nodes);
    let me = args.place.application(&args.address);
    desk.note(&me)?;
    desk.confirm(&me.endpoint);
    desk.serve(&args.address, &token, args.minutes)?;
    args.place.install(&disk, &me, &desk.admission(&me.endpoint)?)?;
    if args.acls {
        baton_council::declare_acls(&disk)?;
    }
    drop(disk);
    args.place.start()
}

pub fn invite(args: &InviteArgs) -> Result<ExitCode> {
    let target = Target::at(&args.config);
    let limits = Limits { is_read_only: args.read_only };
    ensure!(
        args.transient || args.token_file.is_none() && args.port.is_none(),
        "--token-file and --port are only for --transient"
    );
    if let Some(token_file) = &args.token_file {
        return lobby::serve(target, token_file, args.port, limits).map(|()| ExitCode::SUCCESS);
    }
    let config = target.config()?;
    let map = target.run(async |admin| admin.map().await)?;
    ensure!(
        limits == Limits::default() || map.level >= limits::LEVEL,
        "an older release would not enforce limits; run `baton upgrade finish` first"
    );
    let register = Register::open(&config.credentials, &config.load_credentials()?, &map)?;
    let rights = if args.workstations { Rights::Workstation } else { Rights::Storage };
    let purpose = Purpose::Grow { rights, map: map.into(), clerk: Clerk::start(target, limits) };
    let desk = Desk::new(register, purpose, args.nodes);
    desk.serve(&config.endpoint, &Token::generate()?, args.minutes)?;
    Ok(ExitCode::SUCCESS)
}

pub fn join(args: &JoinArgs) -> Result<ExitCode> {
    ensure!(
        args.exposed_token.is_none(),
        "a token cannot be an argument, since other users can read those. If that was one, \
         interrupt the inviter and start it again; give the new token in --token-file, or when asked"
    );
    if !args.place.has_transient_node() {
        args.place.ensure_no_node()?;
    }
    let token = args.token_file.as_deref().map_or_else(Token::ask, Token::read)?;
    args.place.clear_transient_node()?;
    let disk = args.place.claim()?;
    let address = match &args.address {
        Some(address) => address.clone(),
        None => install::address_facing(&args.inviter, default_port())?,
    };
    let me = args.place.application(&address);
    token.machine()?.run(Role::Admin, async |host| {
        host.introduce(DESK, args.inviter.as_str());
        let rpc = Rpc::new(host);
        let admission = await_admission(&rpc, &me).await?;
        args.place.install(&disk, &me, &admission)?;
        let confirmed = ask(&rpc, &Installed { endpoint: address }, QUEUE_PATIENCE).await;
        // The desk may give an unconfirmed place to a second applicant.
        confirmed.inspect_err(|_| args.place.uninstall())
    })??;
    drop(disk);
    args.place.start()
}

async fn await_admission(rpc: &Rpc, me: &Apply) -> Result<Admission> {
    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    let mut patience = DESK_PATIENCE;
    loop {
        match ask(rpc, me, patience).await? {
            Verdict::Admitted(admission) => return Ok(admission),
            Verdict::Refused(why) => bail!("the inviter refused: {why}"),
            Verdict::Waiting { missing } => {
                spinner.set_message(match missing {
                    0 => "waiting for the cluster's council".into(),
                    _ => format!("waiting for {missing} more machines to join"),
                });
                patience = QUEUE_PATIENCE;
                rpc.host().sleep(POLL + POLL_PER_MISSING * missing.min(1000) as u32).await;
            }
        }
    }
}

async fn ask<C: Call>(rpc: &Rpc, request: &C, patience: Duration) -> Result<C::Reply> {
    let retries = async {
        loop {
            match rpc.call(DESK, request, patience / 2).await {
                Ok(reply) => return reply,
                Err(_) => rpc.host().sleep(POLL).await,
            }
        }
    };
    rpc.host().timeout(patience, retries).await.ok().context(
        "the inviter does not answer: the token is wrong, used up or expired, or a firewall is in \
         the way. `baton invite` makes a new token",
    )
}
