//! The commands that any user may run.
//!
//! An operator's command asks the cluster itself. Other users cannot read the node's key, so theirs
//! asks the node on a local socket. The kernel tells that who they are, and it answers within their rights.

pub mod service;

use std::{
    ffi::OsString,
    io::{self, BufRead, BufReader, Read, Write},
    os::unix::{ffi::OsStrExt, net::UnixStream},
    path::{Path, PathBuf, absolute},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use baton_wire::Level;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    admin::{Admin, Target},
    viewer::Viewer,
};

const RELEASE: &str = env!("CARGO_PKG_VERSION");
const HUNG_UP: &str = "this machine's node hung up; it may be restarting";
const PLACES: &str = "places";
const MOUNT_POINT: &str = "mount point";
const CONNECT_LIMIT: Duration = Duration::from_secs(5);

/// The node serves those that [`service`] lists.
pub trait Enquiry: Serialize + DeserializeOwned {
    const NAME: &str;
    /// All of it reaches the user, whether or not the command prints it.
    type Answer: Serialize + DeserializeOwned;

    async fn answer(&self, admin: &Admin, viewer: &Viewer) -> Result<Self::Answer>;
}

/// An enquiry whose answer comes in parts, perhaps without end.
pub trait Subscription: Serialize + DeserializeOwned {
    const NAME: &str;
    type Part: Serialize + DeserializeOwned;

    async fn serve(
        &self,
        admin: &Admin,
        viewer: &Viewer,
        send: impl AsyncFnMut(Self::Part) -> Result<()>,
    ) -> Result<()>;
}

/// An error of a subscription that would only come again.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub struct Final(pub String);

/// Each part follows this and its length. No reply begins with it, so one comes after the last part.
const PART: u8 = 0;

/// It follows its length, of four bytes. A `Result<Answer, String>` comes back, and the node hangs up.
#[derive(Serialize, Deserialize)]
struct Request {
    /// Both ends must be of one release, so enquiries and their answers need no lasting format.
    release: String,
    name: String,
    enquiry: Vec<u8>,
}

pub fn ask<E: Enquiry>(target: &Target, enquiry: &E) -> Result<E::Answer> {
    ask_until(target, enquiry, |answer| Ok(Some(answer)))
}

/// Asks again and again, until `take` gives something.
pub fn ask_until<E: Enquiry, T>(
    target: &Target,
    enquiry: &E,
    mut take: impl FnMut(E::Answer) -> Result<Option<T>>,
) -> Result<T> {
    let Err(why_not) = target.operators_credentials() else {
        return target.run(async |admin| {
            loop {
                if let Some(outcome) = take(enquiry.answer(&admin, &Viewer::Operator).await?)? {
                    return Ok(outcome);
                }
            }
        });
    };
    while let Some(node) = find_node(target)? {
        if let Some(outcome) = take(ask_node(node, enquiry)?)? {
            return Ok(outcome);
        }
    }
    Err(no_node(&why_not))
}

/// Asks the node that runs here, even for an operator.
pub fn ask_this_machine<E: Enquiry>(target: &Target, enquiry: &E) -> Result<E::Answer> {
    ask_node(find_node(target)?.context("no such node is running here")?, enquiry)
}

/// Where the node that runs here mounts the tree and the snapshots, if it does both.
pub fn places(target: &Target) -> Result<Option<[PathBuf; 2]>> {
    let mut node = find_node(target)?.context("no such node is running here")?;
    send_request(&mut node, PLACES, &());
    Ok(read_reply::<Option<[OsString; 2]>>(node)?.map(|places| places.map(PathBuf::from)))
}

/// Where this machine's node mounts the tree, whether or not it has yet.
pub fn mount_point(target: &Target) -> Result<Option<PathBuf>> {
    let why_not = match target.config() {
        Ok(config) => return Ok(config.mount),
        Err(why_not) => why_not,
    };
    let mut node = find_node(target)?.ok_or_else(|| no_node(&why_not))?;
    send_request(&mut node, MOUNT_POINT, &());
    Ok(read_reply::<Option<OsString>>(node)?.map(PathBuf::from))
}

/// The inner error may pass, so it is worth subscribing again.
pub fn follow<S: Subscription>(
    target: &Target,
    subscription: &S,
    mut take: impl FnMut(S::Part) -> Result<()>,
) -> Result<Result<()>> {
    let mut take = |part| take(part).map_err(|error| Final(format!("{error:#}")).into());
    let outcome = match target.operators_credentials() {
        Ok(_) => target.run(async |admin| {
            subscription.serve(&admin, &Viewer::Operator, async |part| take(part)).await
        }),
        Err(why_not) => find_node(target)
            .and_then(|node| node.ok_or_else(|| no_node(&why_not)))
            .and_then(|node| follow_node(node, subscription, take)),
    };
    match outcome {
        Err(error) if error.is::<Final>() => Err(error),
        outcome => Ok(outcome),
    }
}

fn no_node(why_no_key: &anyhow::Error) -> anyhow::Error {
    anyhow!("{why_no_key:#}. And no such node is running here, to ask for you")
}

fn find_node(target: &Target) -> Result<Option<UnixStream>> {
    for config in target.node_configs() {
        match baton_os::local::connect_within(&socket_name(&config)?, None, CONNECT_LIMIT) {
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {}
            node => return node.map(Some).context("cannot reach this machine's node"),
        }
    }
    Ok(None)
}

fn ask_node<E: Enquiry>(mut node: UnixStream, enquiry: &E) -> Result<E::Answer> {
    send_request(&mut node, E::NAME, enquiry);
    read_reply(node)
}

fn follow_node<S: Subscription>(
    mut node: UnixStream,
    subscription: &S,
    mut take: impl FnMut(S::Part) -> Result<()>,
) -> Result<()> {
    send_request(&mut node, S::NAME, subscription);
    let mut node = BufReader::new(node);
    while node.fill_buf().is_ok_and(|next| next.first() == Some(&PART)) {
        let mut header = [0; 5];
        node.read_exact(&mut header).ok().context(HUNG_UP)?;
        let [_, len @ ..] = header;
        let mut part = vec![0; u32::from_be_bytes(len) as usize];
        node.read_exact(&mut part).ok().context(HUNG_UP)?;
        take(Level::decode(&part)?)?;
    }
    Ok(read_reply::<Result<(), Final>>(node)??)
}

/// A node that is too busy says so and hangs up unread. Writing and reading may then fail, but the reply is whole.
fn send_request(node: &mut UnixStream, name: &str, enquiry: &impl Serialize) {
    let request = Request { release: RELEASE.into(), name: name.into(), enquiry: encode(enquiry) };
    let _ = node.write_all(&with_length(&request));
}

fn read_reply<T: DeserializeOwned>(mut node: impl Read) -> Result<T> {
    let mut reply = Vec::new();
    let _ = node.read_to_end(&mut reply);
    let reply: Result<_, String> = Level::decode(&reply).ok().context(HUNG_UP)?;
    reply.map_err(anyhow::Error::msg)
}

fn with_length(value: &impl Serialize) -> Vec<u8> {
    let bytes = encode(value);
    [&(bytes.len() as u32).to_be_bytes()[..], &bytes].concat()
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    Level::of_release().encode(value)
}

/// A node is known by the path of its configuration file, which a user may be unable to follow to its end.
fn socket_name(config: &Path) -> io::Result<String> {
    let path = absolute(config)?;
    let resolve = |part: &Path| {
        let mut real = part.canonicalize().ok()?;
        real.extend(path.strip_prefix(part).ok()?);
        Some(real)
    };
    let real = path.ancestors().find_map(resolve).ok_or(io::ErrorKind::NotFound)?;
    Ok(format!("baton/{:016x}/enquiries", xxhash_rust::xxh3::xxh3_64(real.as_os_str().as_bytes())))
}
