//! The commands that any user may run.
//!
//! An operator's command asks the cluster itself. Other users cannot read the node's key, so theirs
//! asks the node on a local socket. The kernel tells that who they are, and it answers within their rights.

pub mod service;

use std::{
    io::{self, Read, Write},
    os::unix::{ffi::OsStrExt, net::UnixStream},
    path::{Path, absolute},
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
const CONNECT_LIMIT: Duration = Duration::from_secs(5);

/// The node serves those that [`service`] lists.
pub trait Enquiry: Serialize + DeserializeOwned {
    const NAME: &str;
    /// All of it reaches the user, whether or not the command prints it.
    type Answer: Serialize + DeserializeOwned;

    async fn answer(&self, admin: &Admin, viewer: &Viewer) -> Result<Self::Answer>;
}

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
    Err(anyhow!("{why_not:#}. And no such node is running here, to ask for you"))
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
    let request = encode(&Request {
        release: RELEASE.into(),
        name: E::NAME.into(),
        enquiry: encode(enquiry),
    });
    // A node that is too busy says so and hangs up unread. Both calls may then fail, but the reply is whole.
    let mut reply = Vec::new();
    let _ = node.write_all(&[&(request.len() as u32).to_be_bytes()[..], &request].concat());
    let _ = node.read_to_end(&mut reply);
    let reply: Result<_, String> =
        Level::decode(&reply).ok().context("this machine's node hung up; it may be restarting")?;
    reply.map_err(anyhow::Error::msg)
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
