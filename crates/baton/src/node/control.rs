//! `baton reload`, and the local socket by which it reaches the node.
//!
//! A request and its answer are a line of JSON each. One release asks another, so these stay as
//! they are.

use std::{
    io::{self, BufRead, BufReader, Write},
    os::unix::{fs::MetadataExt, net::UnixStream},
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_os::{Credentials, Pool, local};
use futures::{Stream, channel::mpsc};
use rustix::{net::sockopt::socket_peercred, process::geteuid};
use serde::{Deserialize, Serialize};

use crate::config::{self, Config};

const READERS_MAX: usize = 8;
/// Longer than a handover, or a wait for the node to rejoin, may take.
const ANSWER_LIMIT: Duration = Duration::from_secs(90);
const CONNECT_LIMIT: Duration = Duration::from_secs(5);
const REQUEST_LIMIT: Duration = Duration::from_secs(1);
const RETURN_LIMIT: Duration = Duration::from_secs(15);
const RETURN_POLL: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
#[command(after_help = "\
Programs only wait meanwhile: their open files, mappings and locks keep working. If the new binary
or the configuration would not do, or too many other nodes are away, the node carries on as it is,
and this command fails.

Examples:
  baton reload                          after installing a release, or editing node.toml
  baton reload --binary ./baton-fixed")]
pub struct Args {
    /// The node's configuration file
    #[arg(long, short, value_name = "FILE", default_value = config::DEFAULT_PATH)]
    config: PathBuf,
    /// Run this from now on [default: the file that the node was started from]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Succeed in silence if the node is not running
    #[arg(long)]
    if_running: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// It is answered only if it fails.
    Reload { binary: Option<PathBuf> },
    /// It is answered once the node is in service.
    Report,
    /// A stand-in is to hand over and exit.
    GiveWay,
}

type Answer = Result<String, String>;

pub fn run(args: &Args) -> Result<ExitCode> {
    match reload(&args.config, args.binary.as_deref()) {
        Err(error) if args.if_running && is_not_running(&error) => {}
        outcome => println!("{}", outcome?),
    }
    Ok(ExitCode::SUCCESS)
}

fn is_not_running(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|it: &io::Error| it.kind() == io::ErrorKind::ConnectionRefused)
}

pub fn reload(config: &Path, binary: Option<&Path>) -> Result<String> {
    let config = Config::load(config)?;
    let owner = owner(&config.load_credentials()?);
    // Root may be reloading another user's node.
    let user = std::fs::metadata(&config.credentials)?.uid();
    let binary = binary.map(std::path::absolute).transpose()?;
    let answer =
        ask(owner, user, &Request::Reload { binary }).context("no node answers on this machine")?;
    if let Some(Err(why)) = answer {
        bail!("the node carries on as it was: {why}");
    }
    let deadline = Instant::now() + RETURN_LIMIT;
    loop {
        if let Ok(Some(answer)) = ask(owner, user, &Request::Report) {
            return answer.map_err(|why| anyhow!(why));
        }
        ensure!(Instant::now() < deadline, "the node has not come back; see its log");
        thread::sleep(RETURN_POLL);
    }
}

/// If a stand-in is running, it will be about to exit.
pub fn displace_stand_in(credentials: &Credentials) {
    let _ = ask(owner(credentials), geteuid().as_raw(), &Request::GiveWay);
}

pub fn is_listening(credentials: &Credentials) -> bool {
    connect(owner(credentials), geteuid().as_raw()).is_ok()
}

/// The process that holds the node's socket, if it has been killed.
pub fn remains(credentials: &Credentials) -> Option<u32> {
    let node = connect(owner(credentials), geteuid().as_raw()).ok()?;
    let pid = socket_peercred(&node).ok()?.pid.as_raw_nonzero().get() as u32;
    let status = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The state follows the name, which is in brackets.
    status.rsplit_once(") ")?.1.starts_with('Z').then_some(pid)
}

/// A number that no other node has, of any cluster.
pub fn owner(credentials: &Credentials) -> u64 {
    xxhash_rust::xxh3::xxh3_64(credentials.certificate.as_bytes())
}

fn connect(owner: u64, user: u32) -> io::Result<UnixStream> {
    local::connect_within(&name(owner), Some(user), CONNECT_LIMIT).map_err(|error| {
        let why =
            "whoever has the node's control socket accepts no connection; `ss -xlp` shows who";
        if error.kind() == io::ErrorKind::WouldBlock { io::Error::other(why) } else { error }
    })
}

/// `None` if the node hung up instead.
fn ask(owner: u64, user: u32, request: &Request) -> io::Result<Option<Answer>> {
    let node = connect(owner, user)?;
    send(&node, request)?;
    receive(&node, ANSWER_LIMIT)
}

pub struct Answerer(UnixStream);

impl Answerer {
    pub fn answer(self, outcome: Result<String>) {
        let _ = send::<Answer>(&self.0, &outcome.map_err(|error| format!("{error:#}")));
    }
}

/// The requests of root and of the node's own user. The node runs on if it cannot listen.
pub fn listen(owner: u64) -> impl Stream<Item = (Request, Answerer)> {
    let (requests, received) = mpsc::channel(0);
    let listener = local::listen(&name(owner)).and_then(|listener| {
        listener.set_nonblocking(true)?;
        tokio::net::UnixListener::from_std(listener)
    });
    match listener {
        Ok(listener) => drop(tokio::task::spawn_local(accept(listener, requests))),
        Err(error) => tracing::warn!(%error, "`baton reload` cannot reach this node; SIGHUP can"),
    }
    received
}

async fn accept(listener: tokio::net::UnixListener, requests: mpsc::Sender<(Request, Answerer)>) {
    // Tokio's own pool panics when it cannot start a thread.
    let readers = Pool::new("control".into(), READERS_MAX);
    loop {
        let Ok(peer) = listener.accept().await.and_then(|(peer, _)| peer.into_std()) else {
            tokio::time::sleep(REQUEST_LIMIT).await;
            continue;
        };
        if socket_peercred(&peer).is_ok_and(|peer| peer.uid.is_root() || peer.uid == geteuid()) {
            let mut requests = requests.clone();
            let read = move || {
                peer.set_nonblocking(false).ok()?;
                let request = receive(&peer, REQUEST_LIMIT).ok()??;
                requests.try_send((request, Answerer(peer))).ok()
            };
            readers.run(Box::new(move || _ = read()));
        }
    }
}

fn send<T: Serialize>(mut peer: &UnixStream, message: &T) -> io::Result<()> {
    peer.write_all((serde_json::to_string(message)? + "\n").as_bytes())
}

fn receive<T: for<'a> Deserialize<'a>>(
    peer: &UnixStream,
    limit: Duration,
) -> io::Result<Option<T>> {
    peer.set_read_timeout(Some(limit))?;
    let line = BufReader::new(peer).lines().next().transpose()?;
    Ok(line.map(|line| serde_json::from_str(&line)).transpose()?)
}

fn name(owner: u64) -> String {
    format!("baton/{owner:016x}/node")
}
