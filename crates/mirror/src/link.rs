//! The sender's end of the pipe to a receiver, which it starts here or through a remote shell.

use std::{
    collections::HashMap,
    ffi::OsStr,
    io::{BufRead, BufReader, BufWriter, Read, Write},
    os::unix::{ffi::OsStrExt, process::CommandExt},
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::{
        Arc, Mutex,
        mpsc::{self, RecvTimeoutError, TryRecvError},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_wire::printable;
use futures::channel::oneshot;
use serde::de::DeserializeOwned;

use crate::protocol::{self, Found, GREETING, Request, Source};

pub const RECEIVE_COMMAND: &str = "mirror-receive";
const PING_EVERY: Duration = Duration::from_secs(10);
/// What the limit on bandwidth can save up while the link is idle.
const BURST: Duration = Duration::from_millis(100);
const BUFFER_LEN: usize = 128 << 10;

/// `DIR` or `HOST:DIR`. As for `scp`, a colon after a slash is a part of the path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Destination {
    pub host: Option<String>,
    pub path: PathBuf,
}

impl Destination {
    pub fn parse(text: &OsStr) -> Result<Self> {
        let bytes = text.as_bytes();
        let head = bytes.split(|it| *it == b'/').next().unwrap_or_default();
        let after = head.iter().position(|it| *it == b']').unwrap_or(0);
        let Some(colon) = head[after..].iter().position(|it| *it == b':').map(|it| it + after)
        else {
            ensure!(!bytes.is_empty(), "the destination is empty");
            return Ok(Self { host: None, path: text.into() });
        };
        let (host, path) = (String::from_utf8_lossy(&bytes[..colon]), &bytes[colon + 1..]);
        let is_plain = |it: char| it.is_alphanumeric() || "-_.@:%+[]".contains(it);
        ensure!(
            !host.is_empty() && !host.starts_with('-') && host.chars().all(is_plain),
            "{host:?} is no host's name; begin a local path that has a colon with ./"
        );
        ensure!(
            !path.starts_with(b"//"),
            "write a destination as DIR or HOST:DIR, and not as a URL"
        );
        // A remote shell starts in the home directory.
        let path = path.strip_prefix(b"~/").unwrap_or(path);
        ensure!(!path.is_empty() && path != b"~", "name a directory after the colon");
        Ok(Self { host: Some(host.replace(['[', ']'], "")), path: OsStr::from_bytes(path).into() })
    }
}

#[derive(Clone, Debug)]
pub struct Transport {
    pub destination: Destination,
    /// A shell command, which is given the host and what to run there.
    pub ssh: String,
    /// The program at the other end.
    pub remote_baton: String,
    /// In bytes a second, for each direction.
    pub limit: Option<u64>,
}

type Answer = Box<dyn FnOnce(Vec<u8>) + Send>;
/// None once the receiver has gone.
type Awaited = Arc<Mutex<Option<HashMap<u32, Answer>>>>;

/// Dropping it ends the receiver, once that has finished what it has committed.
pub struct Link {
    frames: mpsc::Sender<(Vec<u8>, Answer)>,
    /// The host and the real path.
    pub(crate) place: Vec<u8>,
    /// What the destination is a mirror of, unless it is empty.
    pub source: Option<Source>,
    child: Child,
}

/// An error of the link, and not of one request.
#[derive(Debug)]
pub struct Broken;

impl std::fmt::Display for Broken {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the receiving end has gone; run the command again, and it goes on from here")
    }
}

impl std::error::Error for Broken {}

impl Link {
    pub fn connect(transport: &Transport) -> Result<Self> {
        let Transport { destination, ssh, remote_baton, limit } = transport;
        let mut command;
        if let Some(host) = &destination.host {
            command = Command::new("sh");
            command.args(["-c", &format!("exec {} \"$@\"", ssh.trim()), "ssh", host]);
            command.arg(format!("{} {RECEIVE_COMMAND}", remote_baton.trim()));
        } else {
            // The file may have been replaced by an upgrade. Ctrl-C should not reach it halfway through its steps.
            command = Command::new("/proc/self/exe");
            command.arg0("baton").arg(RECEIVE_COMMAND).process_group(0);
        }
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().context("cannot start the receiving end")?;
        let (to, from) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let (mut from, mut greeting) = (BufReader::with_capacity(BUFFER_LEN, from), Vec::new());
        let (frames, queue) = mpsc::channel();
        let mut link = Self { frames, place: Vec::new(), source: None, child };
        let _ = (&mut from).take(200).read_until(b'\n', &mut greeting);
        if greeting != GREETING.as_bytes() {
            let _ = link.child.kill();
            ensure!(
                !greeting.is_empty(),
                "the receiving end did not start. It needs ssh to work, and this release of \
                 baton there; --remote-baton says where that is"
            );
            bail!(
                "the receiving end said \"{}\" and not {:?}. It has another release of baton, \
                 or its shell prints something at login",
                printable(greeting.trim_ascii_end()),
                GREETING.trim()
            );
        }
        let (awaited, limit) = (Awaited::new(Mutex::new(Some(HashMap::new()))), *limit);
        let also = awaited.clone();
        thread::spawn(move || send_all(&queue, to, &also, Pace::new(limit)));
        thread::spawn(move || hear_all(from, &awaited, Pace::new(limit)));
        let path = destination.path.as_os_str().as_bytes().to_vec().into();
        let found: Found = link.call_and_wait(&Request::Look { path })?;
        link.place = [destination.host.as_deref().unwrap_or("").as_bytes(), &found.path].join(&0);
        link.source = found.source;
        Ok(link)
    }

    pub(crate) async fn call<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        let (sender, answer) = oneshot::channel();
        self.send(request, Box::new(move |bytes| drop(sender.send(bytes))));
        read_answer(&answer.await.or(Err(Broken))?)
    }

    pub(crate) fn call_and_wait<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        let (sender, answer) = mpsc::channel();
        self.send(request, Box::new(move |bytes| drop(sender.send(bytes))));
        read_answer(&answer.recv().or(Err(Broken))?)
    }

    /// The callers bound the queue, by waiting for their answers.
    fn send(&self, request: &Request, answer: Answer) {
        let _ = self.frames.send((protocol::encode(request), answer));
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.frames = mpsc::channel().0;
        let _ = self.child.wait();
    }
}

fn read_answer<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let answer: Result<T, String> = protocol::decode(bytes).context(Broken)?;
    answer.map_err(|why| anyhow!(why))
}

fn send_all(
    queue: &mpsc::Receiver<(Vec<u8>, Answer)>,
    to: impl Write,
    awaited: &Awaited,
    mut pace: Pace,
) -> Option<()> {
    let (mut to, mut number) = (BufWriter::with_capacity(BUFFER_LEN, to), 0_u32);
    loop {
        let next = match queue.try_recv() {
            Err(TryRecvError::Empty) => {
                to.flush().ok()?;
                queue.recv_timeout(PING_EVERY)
            }
            next => next.or(Err(RecvTimeoutError::Disconnected)),
        };
        number = number.wrapping_add(1);
        let body = match next {
            Ok((body, answer)) => {
                awaited.lock().unwrap().as_mut()?.insert(number, answer);
                body
            }
            Err(RecvTimeoutError::Timeout) => protocol::encode(&Request::Ping),
            Err(RecvTimeoutError::Disconnected) => return None,
        };
        pace.spend(body.len());
        protocol::write_frame(&mut to, number, &body).ok()?;
    }
}

fn hear_all(mut from: impl Read, awaited: &Awaited, mut pace: Pace) {
    while let Ok((number, body)) = protocol::read_frame(&mut from) {
        pace.spend(body.len());
        let answer = awaited.lock().unwrap().as_mut().and_then(|it| it.remove(&number));
        answer.into_iter().zip([body]).for_each(|(answer, body)| answer(body));
    }
    awaited.lock().unwrap().take();
}

struct Pace {
    bytes_per_second: Option<u64>,
    paid_until: Instant,
}

impl Pace {
    fn new(bytes_per_second: Option<u64>) -> Self {
        Self { bytes_per_second, paid_until: Instant::now() }
    }

    fn spend(&mut self, bytes: usize) {
        let (Some(rate), now) = (self.bytes_per_second, Instant::now()) else { return };
        let cost = Duration::from_secs_f64(bytes as f64 / rate as f64);
        self.paid_until = self.paid_until.max(now - BURST) + cost;
        thread::sleep(self.paid_until.saturating_duration_since(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_destination_is_taken_as_scp_takes_it_or_refused() {
        let parse = |text: &str| Destination::parse(text.as_ref()).map(|it| (it.host, it.path));
        for (text, host, path) in [
            ("copy", None, "copy"),
            ("./a:b", None, "./a:b"),
            ("me@vault:/it's $here", Some("me@vault"), "/it's $here"),
            ("me@[::1]:~/copy", Some("me@::1"), "copy"),
        ] {
            assert_eq!(parse(text).unwrap(), (host.map(String::from), path.into()));
        }
        for text in ["", ":a", "vault:", "vault:~", "-oX=y:a", " vault:/a", "ssh://vault/a"] {
            assert!(parse(text).is_err(), "{text:?}");
        }
    }
}
