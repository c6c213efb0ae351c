//! The processes of a run that spans machines, and how they keep in step.
//!
//! Machine 0 is the chair, and the others connect to it. They pass only counts and times, and never
//! through the file system under test. A run on one machine is a chair with nobody else.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream, ToSocketAddrs};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::Args;
use crate::content::Versions;
use crate::farm::lock;
use crate::flaw::{Checked, Flaw};

/// How many files a workload may keep publishing.
const PUBLISHED_FILES: usize = 8;
/// How long the machines wait for one another to be started.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY: Duration = Duration::from_millis(100);

type Shelf = Arc<[Versions; PUBLISHED_FILES]>;

pub struct Crew {
    machine: usize,
    seat: Seat,
    versions: Shelf,
}

enum Seat {
    /// The other machines, in order.
    Chair(Vec<Mutex<BufReader<TcpStream>>>),
    Member {
        chair: TcpStream,
        answers: Mutex<mpsc::Receiver<Value>>,
    },
}

#[derive(Serialize, Deserialize)]
enum FromChair {
    Answer(Value),
    Published { file: usize, version: u64 },
}

impl Crew {
    pub fn meet(args: &Args) -> anyhow::Result<Self> {
        let (machine, versions) = (args.machine, Shelf::default());
        ensure!(machine < args.machines, "--machine must be below --machines");
        let seat = match &args.meet {
            None => Ok(Seat::Chair(Vec::new())),
            Some(address) if machine == 0 => take_the_chair(address, args.machines),
            Some(address) => join(address, machine, versions.clone()),
        };
        Ok(Self { machine, seat: seat.context("meeting the other machines")?, versions })
    }

    pub fn machine(&self) -> usize {
        self.machine
    }

    /// Waits for every machine. The chair decides, from what each says, what each is answered.
    pub fn confer<T: Serialize + DeserializeOwned, U: Serialize + DeserializeOwned>(
        &self,
        mine: T,
        decide: impl FnOnce(Vec<T>) -> Vec<U>,
    ) -> Checked<U> {
        let talk = || match &self.seat {
            Seat::Chair(members) => {
                let theirs = members.iter().map(|member| receive(&mut *lock(member)));
                let said = [Ok(mine)].into_iter().chain(theirs).collect::<io::Result<_>>()?;
                let mut answers = decide(said);
                for (member, answer) in members.iter().zip(answers.drain(1..)) {
                    send(
                        lock(member).get_ref(),
                        &FromChair::Answer(serde_json::to_value(answer)?),
                    )?;
                }
                Ok(answers.remove(0))
            }
            Seat::Member { chair, answers } => {
                send(chair, &mine)?;
                let answer = lock(answers).recv().map_err(|_| io::ErrorKind::UnexpectedEof)?;
                Ok(serde_json::from_value(answer)?)
            }
        };
        talk().map_err(|error: io::Error| Flaw::failed("another machine has gone", error))
    }

    /// Gives the chair what every machine says, and each of the others only what it said itself.
    pub fn gather<T: Serialize + DeserializeOwned + Clone>(&self, mine: T) -> Checked<Vec<T>> {
        let mut all = vec![mine.clone()];
        self.confer(mine, |said| {
            all = said;
            vec![(); all.len()]
        })?;
        Ok(all)
    }

    pub fn wait_for_all(&self) -> Checked {
        self.gather(()).map(drop)
    }

    /// What this machine knows of a file that the chair publishes.
    pub fn versions(&self, file: usize) -> &Versions {
        &self.versions[file]
    }

    /// Publishes a version and then tells the others. A read that starts after a machine has been
    /// told started after the write returned, so freshness is checked with no trust in clocks.
    pub fn publish(&self, file: usize, write: impl FnOnce(u64) -> Checked) -> Checked {
        self.versions[file].publish(write)?;
        let news = FromChair::Published { file, version: self.versions[file].published() };
        if let Seat::Chair(members) = &self.seat {
            // One that has gone is missed when the machines next confer.
            members.iter().for_each(|member| drop(send(lock(member).get_ref(), &news)));
        }
        Ok(())
    }

    /// Marks the files that will be published, before any is read.
    pub fn expect_versions(&self, files: usize) {
        if self.machine != 0 {
            self.versions[..files].iter().for_each(|versions| versions.hear(0));
        }
    }
}

fn take_the_chair(address: &str, machines: usize) -> anyhow::Result<Seat> {
    let address = address.to_socket_addrs()?.next().context("--meet has no address")?;
    // A machine's own name often stands for its loopback address, which the others cannot reach.
    let everywhere = if address.is_ipv4() { "0.0.0.0" } else { "::" };
    let listener = TcpListener::bind((everywhere, address.port()))?;
    listener.set_nonblocking(true)?;
    let (deadline, mut members) = (Instant::now() + PATIENCE, Vec::new());
    while members.len() + 1 < machines {
        let Ok((stream, _)) = listener.accept() else {
            ensure!(Instant::now() < deadline, "only {} other machines came", members.len());
            thread::sleep(RETRY / 10);
            continue;
        };
        stream.set_nodelay(true)?;
        members.push(BufReader::new(stream));
    }
    let number = |mut member| Ok((receive::<usize>(&mut member)?, Mutex::new(member)));
    let mut members = members.into_iter().map(number).collect::<io::Result<Vec<_>>>()?;
    members.sort_by_key(|member| member.0);
    ensure!(members.iter().map(|member| member.0).eq(1..machines), "two have the same --machine");
    Ok(Seat::Chair(members.into_iter().map(|member| member.1).collect()))
}

fn join(address: &str, machine: usize, versions: Shelf) -> anyhow::Result<Seat> {
    let deadline = Instant::now() + PATIENCE;
    let chair = loop {
        match TcpStream::connect(address) {
            Err(_) if Instant::now() < deadline => thread::sleep(RETRY),
            result => break result?,
        }
    };
    chair.set_nodelay(true)?;
    send(&chair, &machine)?;
    let (mut from_chair, (answer, answers)) = (BufReader::new(chair.try_clone()?), mpsc::channel());
    thread::spawn(move || {
        while let Ok(message) = receive(&mut from_chair) {
            match message {
                FromChair::Answer(value) => drop(answer.send(value)),
                FromChair::Published { file, version } => {
                    versions.get(file).inspect(|versions| versions.hear(version));
                }
            }
        }
    });
    Ok(Seat::Member { chair, answers: Mutex::new(answers) })
}

fn send(mut to: &TcpStream, message: &impl Serialize) -> io::Result<()> {
    to.write_all((serde_json::to_string(message)? + "\n").as_bytes())
}

fn receive<T: DeserializeOwned>(from: &mut impl BufRead) -> io::Result<T> {
    let mut line = String::new();
    from.read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}
