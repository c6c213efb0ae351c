//! The receiving end, which alone touches the destination:
//!
//! | Name | What it is |
//! |---|---|
//! | `tree` | The copy |
//! | `kept/TIME` | What a pass has put aside, since it may be a last copy or is not the mirror's |
//! | `.baton-mirror` | Whose mirror it is, its index, what is staged, and files that are too long for the disk |

mod apply;
mod audit;
mod claim;
mod index;
mod plan;
mod room;
mod stage;
#[cfg(test)]
mod tests;

use std::{
    ffi::OsStr,
    io::{self, BufReader, BufWriter, Read, Write},
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::{Path, PathBuf},
    sync::{
        Mutex, OnceLock,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use baton_wire::fs::Name;
use bytes::Bytes;
use rustix::fs::OFlags;
use serde::Serialize;

use self::{
    claim::Claim,
    index::{Held, Index, Stamp},
    plan::GIVING,
    room::{Full, Room},
    stage::{PATCH, Staging},
};
use crate::{
    dir::Dir,
    protocol::{self, Found, GREETING, Opened, Outcome, Pass, Request, Source},
    record::Id,
};

pub const TREE: &str = "tree";
const KEPT: &str = "kept";
const PACKED: &[u8] = b"packed";
/// Enough for a file system whose every call is a round trip.
const THREADS: usize = 16;
/// A sender that has been cut off must not keep the lock from its next attempt.
const SILENCE_MAX: Duration = Duration::from_secs(120);
const READ_MAX: u32 = 16 << 20;

/// Serves one sender, until it has gone. With a directory, it refuses every destination outside that.
pub fn receive(
    from: impl Read + Send + 'static,
    mut to: impl Write + Send,
    within: Option<&Path>,
) -> Result<()> {
    to.write_all(GREETING.as_bytes()).and_then(|()| to.flush())?;
    let receiver = Receiver { within, path: OnceLock::new(), vault: OnceLock::new() };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(THREADS).build()?;
    // The sender bounds both queues, by waiting for its answers.
    let ((heard, requests), (answered, answers)) = (mpsc::channel(), mpsc::channel());
    thread::spawn(move || {
        let mut from = BufReader::with_capacity(128 << 10, from);
        while protocol::read_frame(&mut from).is_ok_and(|frame| heard.send(frame).is_ok()) {}
    });
    thread::scope(|threads| {
        threads.spawn(move || answer_all(&answers, to));
        pool.in_place_scope_fifo(|pool| {
            while let Ok((number, request)) = requests.recv_timeout(SILENCE_MAX) {
                let (receiver, answered) = (&receiver, answered.clone());
                pool.spawn_fifo(move |_| {
                    let answer = protocol::decode(&request).and_then(|it| receiver.serve(it));
                    let refusal = |error| protocol::encode(&Err::<(), _>(format!("{error:#}")));
                    let _ = answered.send((number, answer.unwrap_or_else(refusal)));
                });
            }
        });
        drop(answered);
    });
    receiver.vault.get().map_or(Ok(()), Vault::checkpoint)
}

fn answer_all(answers: &mpsc::Receiver<(u32, Vec<u8>)>, to: impl Write) -> io::Result<()> {
    let mut to = BufWriter::new(to);
    while let Ok(first) = answers.recv() {
        for (number, body) in [first].into_iter().chain(answers.try_iter()) {
            protocol::write_frame(&mut to, number, &body)?;
        }
        to.flush()?;
    }
    Ok(())
}

struct Receiver<'a> {
    within: Option<&'a Path>,
    path: OnceLock<PathBuf>,
    vault: OnceLock<Vault>,
}

impl Receiver<'_> {
    #[allow(clippy::unit_arg, reason = "some answers are empty")]
    fn serve(&self, request: Request) -> Result<Vec<u8>> {
        fn ok(value: impl Serialize) -> Vec<u8> {
            protocol::encode(&Ok::<_, String>(value))
        }
        let vault = || self.vault.get().context("the mirror has not been opened");
        Ok(match request {
            Request::Look { path } => ok(self.look(OsStr::from_bytes(&path).as_ref())?),
            Request::Open(source) => ok(self.open(source.as_ref())?),
            Request::Audit => ok(vault()?.audit()?),
            Request::Begin(pass) => ok(vault()?.begin(pass)?),
            Request::CarryOver { pass, changed } => ok(vault()?.carry_over(pass, changed)?),
            Request::Known(inos) => ok(vault()?.index.view()?.known(inos)?),
            Request::Compare(id) => ok(vault()?.compare(id)?),
            Request::List { id, record, listing } => ok(vault()?.list(id, record, listing)?),
            Request::Put(put) => ok(vault()?.put(put)?),
            Request::Abandon(id) => ok(vault()?.abandon(id)?),
            Request::Commit { failed, keeps } => ok(vault()?.commit(&failed, keeps)?),
            Request::Describe(id) => {
                let view = vault()?.index.view()?;
                ok((view.held(id)?.map(|it| it.record), view.listing(id)?))
            }
            Request::Linked(dir) => ok(vault()?.index.view()?.linked(dir)?),
            Request::Read { id, offset, len } => ok(vault()?.read(id, offset, len)?),
            Request::Ping => ok(()),
        })
    }

    fn look(&self, path: &Path) -> Result<Found> {
        let path = claim::resolve(path)?;
        if let Some(within) = self.within {
            let is_allowed = path.starts_with(claim::resolve(within)?);
            ensure!(is_allowed, "this receiver serves only {}", within.display());
        }
        let path = self.path.get_or_init(|| path);
        let source = claim::look(path)?.map(|it| it.source);
        Ok(Found { path: path.as_os_str().as_bytes().to_vec().into(), source })
    }

    fn open(&self, source: Option<&Source>) -> Result<Opened> {
        let vault = match self.vault.get() {
            Some(vault) => vault,
            None => {
                let path = self.path.get().context("no destination has been named")?;
                let vault = Vault::open(path, source)?;
                self.vault.get_or_init(|| vault)
            }
        };
        match vault.apply() {
            Ok(outcome) => outcome.faults.first.iter().for_each(|it| eprintln!("baton: {it}")),
            // A restore needs no room here.
            Err(error) if source.is_none() && vault.is_giving()? => eprintln!("baton: {error:#}"),
            Err(error) => return Err(error),
        }
        let mut state = vault.index.view()?.progress()?.state;
        // A pass with no changes would not come upon that.
        state.needs_audit |=
            state.base.is_some() && vault.claim.top.enter(TREE.as_bytes()).is_err();
        Ok(Opened {
            id: vault.claim.id,
            state,
            size_max: vault.claim.size_max()?,
            landmark: vault.claim.landmark()?,
        })
    }
}

/// A mirror that this process has locked.
struct Vault {
    claim: Claim,
    index: Index,
    staging: Staging,
    packed: Dir,
    /// Of the pass that has been begun.
    pass: Mutex<Option<Pass>>,
    /// A sync has failed, so what has been staged since the last checkpoint cannot be trusted.
    is_spoilt: AtomicBool,
    /// How many more changes to the copy a test allows.
    #[cfg(test)]
    fuse: std::sync::atomic::AtomicI64,
    /// Which of them a test has fail.
    #[cfg(test)]
    refuses: OnceLock<fn(&plan::Action) -> bool>,
}

impl Vault {
    fn open(path: &Path, source: Option<&Source>) -> Result<Self> {
        let claim = Claim::take(path, source)?;
        Ok(Self {
            index: Index::open(&claim.own).context("cannot open the mirror's index")?,
            staging: Staging::open(&claim.own)?,
            packed: claim.own.make(PACKED)?,
            claim,
            pass: Mutex::default(),
            is_spoilt: AtomicBool::default(),
            #[cfg(test)]
            fuse: i64::MAX.into(),
            #[cfg(test)]
            refuses: OnceLock::new(),
        })
    }

    /// Puts all that has been written to the destination on its disk.
    fn sync(&self) -> Result<()> {
        if let Err(error) = rustix::fs::syncfs(&self.claim.own.0) {
            self.is_spoilt.store(true, Ordering::Relaxed);
            bail!("cannot sync the destination's disk: {error}");
        }
        ensure!(!self.is_spoilt.load(Ordering::Relaxed), "the destination's disk has lost writes");
        Ok(())
    }

    fn commit(&self, failed: &[(Id, String)], keeps: bool) -> Result<Outcome> {
        self.checkpoint()?;
        let pass = self.pass.lock().unwrap().take().context("no pass has been begun")?;
        let (keeps, mut failed) = (keeps || pass.keeps, failed.to_vec());
        let doubted = self.index.view()?.doubted()?;
        if keeps || !doubted.is_empty() {
            failed.extend(self.unpatch(|id| keeps || doubted.contains(&id))?);
        }
        let (free, _) = Room::on(&self.claim.own)?;
        let mut faults = match plan::commit(&self.index, Some(&pass), &failed, keeps, free) {
            Err(error) if error.is::<Full>() => {
                // A later snapshot may need less.
                self.restart(None)?;
                bail!("{error}, and has no room for the new directories; the copy is as it was");
            }
            faults => faults?,
        };
        let outcome = self.apply()?;
        faults.add(outcome.faults);
        let undressed = outcome.undressed + self.staging.undressed.swap(0, Ordering::Relaxed);
        Ok(Outcome { faults, undressed, ..outcome })
    }

    /// The file's first name in the copy, unless somebody has changed it there.
    fn intact(&self, id: Id, held: &Held) -> Result<Option<(Dir, Name)>> {
        let mut way = self.index.view()?.way_to(id)?;
        let name = way.pop().context("it is no file")?;
        let Ok(dir) = self.claim.top.descend(&way) else { return Ok(None) };
        let is_intact = dir.stat(&name.0)?.is_some_and(|it| Stamp::of(&it) == held.stamp);
        Ok(is_intact.then_some((dir, name)))
    }

    /// Whether the steps have stopped in their second phase.
    fn is_giving(&self) -> Result<bool> {
        Ok(matches!(self.index.view()?.progress()?.applying, Some((GIVING, _))))
    }

    /// The same as `intact`, in the second phase. What has yet to get its name is in its slot, or below a directory
    /// that is.
    fn intact_or_waiting(&self, id: Id, held: &Held) -> Result<Option<(Dir, Name)>> {
        let (bucket, patch) = self.staging.slot(id, PATCH);
        let is_torn = bucket.stat(&patch)?.is_some_and(|it| it.st_size > 0);
        let (view, mut way, mut at) = (self.index.view()?, Vec::new(), id);
        // That refuses a way that leads in a circle.
        view.way_to(id)?;
        let mut start = &self.claim.top;
        while at != Id::TOP {
            let (bucket, slot) = self.staging.slot(at, "");
            if bucket.stat(&slot)?.is_some() {
                way.insert(0, Name(slot.into()));
                start = bucket;
                break;
            }
            let (dir, name) = view.places(at, 1)?.pop().context("it has no name in the mirror")?;
            way.insert(0, name);
            at = dir;
        }
        let name = way.pop().context("it is no file")?;
        let Ok(dir) = start.descend(&way) else { return Ok(None) };
        let is_intact = dir.stat(&name.0)?.is_some_and(|it| Stamp::of(&it) == held.stamp);
        Ok((is_intact && !is_torn).then_some((dir, name)))
    }

    fn read(&self, id: Id, mut offset: u64, len: u32) -> Result<Bytes> {
        let held = self.index.view()?.held(id)?.context("the mirror has no such file")?;
        let file = if let Some(name) = &held.packed {
            let before = held.record.data().into_iter().filter(|it| it.start < offset);
            offset = before.map(|it| it.end.min(offset) - it.start).sum();
            self.packed.file(name.as_bytes(), OFlags::RDONLY)?
        } else if self.is_giving()? {
            let found = self.intact_or_waiting(id, &held)?;
            let (dir, name) = found.context("the mirror has yet to finish updating it")?;
            dir.file(&name.0, OFlags::RDONLY)?
        } else {
            let found = self.intact(id, &held)?;
            let (dir, name) = found.context("somebody has changed or removed it in the mirror")?;
            dir.file(&name.0, OFlags::RDONLY)?
        };
        let mut bytes = vec![0; len.min(READ_MAX) as usize];
        file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes.into())
    }
}
