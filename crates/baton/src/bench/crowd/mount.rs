//! One workstation of a crowd. It makes the requests that a mount makes for the same system calls.

use std::{
    mem,
    net::Ipv4Addr,
    rc::Rc,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use baton_client::{Access, Client, Config, Handle};
use baton_os::{Authority, Identity, Machine, Rights};
use baton_wire::{
    Ino, NodeId, Role,
    fs::{Caller, Kind, Name, NewInode, RenameMode},
};
use bytes::Bytes;
use tokio::{
    sync::{OnceCell, watch},
    time::{Instant, sleep_until},
};

use super::{Args, Load, kernel::Walker};
use crate::dev::Cluster;

/// Above the numbers that `baton dev` gives out.
const FIRST_NODE: u32 = 5000;
const WRITING: Access = Access { read: false, write: true, sync: false };
const LOG: &str = "manifest";
const FRAMES: &str = "frames";
/// How many frames each mount keeps under `render`.
const FRAMES_KEPT: u64 = 2;
const LIST_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Phase {
    Joining,
    Warming,
    Measuring,
    Stopping,
    Auditing,
    Leaving,
}

/// What the mounts share.
pub struct Crowd {
    pub args: Args,
    seeds: Vec<(NodeId, String)>,
    phase: watch::Sender<Phase>,
    /// Each mount reports here as it finishes joining, working, auditing and leaving.
    reports: mpsc::Sender<Result<()>>,
    dir: OnceCell<Ino>,
    /// The tasks that have ended, measured or not.
    saved: AtomicUsize,
    tally: Mutex<Tally>,
}

#[derive(Default)]
pub struct Tally {
    pub times: Vec<Duration>,
    pub requests: u64,
    /// With the number of names in it.
    pub slowest_listing: Option<(Duration, usize)>,
}

impl Crowd {
    pub fn new(args: Args, cluster: &Cluster, reports: mpsc::Sender<Result<()>>) -> Self {
        let seeds = cluster.seeds().into_iter().map(|(node, at)| (NodeId(node), at.to_string()));
        let (phase, (dir, saved, tally)) = (watch::Sender::new(Phase::Joining), Default::default());
        Self { args, seeds: seeds.collect(), phase, reports, dir, saved, tally }
    }

    pub fn enter(&self, phase: Phase) {
        self.phase.send_replace(phase);
    }

    pub fn report(&self, outcome: Result<()>) {
        let _another_may_have_failed = self.reports.send(outcome);
    }

    pub fn take_tally(&self) -> Tally {
        mem::take(&mut self.tally())
    }

    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn phase(&self) -> Phase {
        *self.phase.borrow()
    }

    async fn until(&self, phase: Phase) {
        drop(self.phase.subscribe().wait_for(|now| *now >= phase).await);
    }

    /// False if the tasks have stopped first.
    async fn await_turn(&self, due: Instant) -> bool {
        if due > Instant::now() {
            baton_host::race(sleep_until(due), self.until(Phase::Stopping)).await;
        }
        self.phase() < Phase::Stopping
    }
}

pub struct Mount {
    crowd: Arc<Crowd>,
    client: Client,
    kernel: Rc<Walker>,
    index: usize,
}

fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).expect("the names here are short and plain")
}

fn new(kind: Kind) -> NewInode {
    NewInode {
        kind,
        mode: 0o755,
        umask: 0,
        rdev: 0,
        target: Bytes::new(),
        caller: Caller::default(),
    }
}

impl Mount {
    /// It runs on the caller's `LocalSet`.
    pub fn start(crowd: Arc<Crowd>, authority: &Authority, index: usize) -> Result<()> {
        let node = NodeId(FIRST_NODE + index as u32);
        let credentials = authority.issue(Identity { node, rights: Rights::Workstation })?;
        let machine = Machine::without_disk(&credentials)?;
        let listener = machine.listen((Ipv4Addr::LOCALHOST, 0).into())?;
        let mut config = Config::new(crowd.seeds.clone(), listener.address()?.to_string());
        (config.chunks.disk_bytes, config.chunks.prefetch_bytes_per_second) = (0, 0);
        let host = machine.host_here(Role::Mount)?;
        host.spawn(async { drop(listener.serve().await) });
        let kernel = Rc::new(Walker::default());
        let client = Client::start(host.clone(), config, kernel.clone());
        let mount = Self { crowd, client, kernel, index };
        host.spawn(async move { mount.crowd.report(mount.live().await) });
        Ok(())
    }

    async fn live(&self) -> Result<()> {
        let (crowd, args, client) = (&self.crowd, &self.crowd.args, &self.client);
        client.ready().await;
        let dir = *crowd.dir.get_or_try_init(|| self.make_dir()).await?;
        for old in (self.index..args.entries).step_by(args.mounts()) {
            client.make(dir, &name(&format!("old.{old}.exr")), new(Kind::File)).await?;
        }
        let kept = match args.load {
            Load::Hold => Some(client.open_after_writer(self.log(dir).await?, WRITING).await?.1),
            _ => None,
        };
        self.finish_and_await(Phase::Warming).await;
        if self.index < args.active() {
            self.work(dir, kept).await?;
        } else if self.index < args.active() + args.listers {
            self.keep_listing(dir).await?;
        }
        self.finish_and_await(Phase::Auditing).await;
        if self.index == args.mounts() - 1 {
            self.audit(dir).await?;
        }
        self.finish_and_await(Phase::Leaving).await;
        client.stop_caching().await;
        client.leave(true).await;
        Ok(())
    }

    async fn finish_and_await(&self, phase: Phase) {
        self.crowd.report(Ok(()));
        self.crowd.until(phase).await;
    }

    async fn make_dir(&self) -> Result<Ino> {
        let own = name(&format!("crowd.{}", SystemTime::UNIX_EPOCH.elapsed()?.as_micros()));
        let dir = self.client.make(Ino::ROOT, &own, new(Kind::Dir)).await?.ino;
        self.client.make(dir, &name(LOG), new(Kind::File)).await?;
        if self.crowd.args.load == Load::Render {
            self.client.make(dir, &name(FRAMES), new(Kind::Dir)).await?;
        }
        Ok(dir)
    }

    async fn log(&self, dir: Ino) -> Result<Ino> {
        Ok(self.client.lookup(dir, &name(LOG)).await?.context("the manifest is missing")?.ino)
    }

    /// The directory that tasks make their files in.
    async fn frames(&self, dir: Ino) -> Result<Ino> {
        if self.crowd.args.load != Load::Render {
            return Ok(dir);
        }
        Ok(self.client.lookup(dir, &name(FRAMES)).await?.context("the frames are missing")?.ino)
    }

    async fn work(&self, dir: Ino, kept: Option<Handle>) -> Result<()> {
        let (crowd, args) = (&self.crowd, &self.crowd.args);
        let data = Bytes::from(vec![self.index as u8; args.size as usize]);
        let gap = args.rate.map_or(Duration::ZERO, |rate| Duration::from_secs(1) / rate.get());
        let mut due = Instant::now() + gap * self.index as u32;
        let (mut task, frames, log) = (0, self.frames(dir).await?, self.log(dir).await?);
        while crowd.await_turn(due).await {
            let began = if args.rate.is_some() { due } else { Instant::now() };
            let sent = self.client.shard_traffic().requests;
            match kept {
                Some(handle) => self.append(handle, data.clone()).await?,
                None if args.load == Load::Render => {
                    self.render([dir, frames, log], task, data.clone()).await?
                }
                None if args.appends() => self.open_and_append(dir, data.clone()).await?,
                None => self.create(dir, task, data.clone()).await?,
            }
            crowd.saved.fetch_add(1, SeqCst);
            if crowd.phase() == Phase::Measuring {
                let mut tally = crowd.tally();
                tally.times.push(began.elapsed());
                tally.requests += self.client.shard_traffic().requests - sent;
            }
            (task, due) = (task + 1, due + gap * args.active() as u32);
        }
        Ok(())
    }

    async fn append(&self, handle: Handle, data: Bytes) -> Result<()> {
        self.client.append(handle, data).await?;
        Ok(self.client.flush(handle, 0).await?)
    }

    async fn open_and_append(&self, dir: Ino, data: Bytes) -> Result<()> {
        let log = self.log(dir).await?;
        // The kernel asks for the attributes to check permissions.
        self.client.stat(log).await?;
        let (_, handle) = self.client.open_after_writer(log, WRITING).await?;
        self.append(handle, data).await?;
        self.client.release(handle).await;
        Ok(())
    }

    async fn render(&self, [dir, frames, log]: [Ino; 3], task: u64, data: Bytes) -> Result<()> {
        let client = &self.client;
        let named = |task, extension| name(&format!("{}.{task}.{extension}", self.index));
        let (draft, frame) = (named(task, "tmp"), named(task, "exr"));
        let (_, handle) = client.create(frames, &draft, new(Kind::File), WRITING).await?;
        client.write(handle, 0, data.clone()).await?;
        self.sync_and_close(handle, false).await?;
        self.find_absent(frames, &frame).await?;
        let (mode, (expected, caller)) = (RenameMode::Replace, Default::default());
        client.rename((frames, &draft), (frames, &frame), mode, expected, caller).await?;

        let appender = client.is_shared_log(log).then(|| client.expect_appender(log));
        self.log(dir).await?;
        self.kernel.opening.set(Some(log));
        client.stat(log).await?;
        drop(appender);
        let (_, handle) = client.open_after_writer(log, WRITING).await?;
        self.kernel.opening.take();
        client.append(handle, data).await?;
        if client.has_appender_elsewhere(log) {
            client.sync_own(handle).await?;
        }
        self.sync_and_close(handle, true).await?;

        if let Some(old) = task.checked_sub(FRAMES_KEPT).map(|old| named(old, "exr")) {
            let victim = client.lookup(frames, &old).await?.context("a frame is missing")?.ino;
            client.remove(frames, &old, false, Some(victim), caller).await?;
        }
        Ok(())
    }

    async fn sync_and_close(&self, handle: Handle, appends: bool) -> Result<()> {
        self.client.sync(handle, appends).await?;
        self.client.flush(handle, 0).await?;
        self.client.release(handle).await;
        Ok(())
    }

    async fn create(&self, dir: Ino, task: u64, data: Bytes) -> Result<()> {
        let (client, args) = (&self.client, &self.crowd.args);
        let named = |extension| name(&format!("{}.{task}.{extension}", self.index));
        let (frame, draft) = (named("exr"), named(if args.rename { "tmp" } else { "exr" }));
        if args.load == Load::Create {
            self.find_absent(dir, &draft).await?;
        }
        let (_, handle) = client.create(dir, &draft, new(Kind::File), WRITING).await?;
        client.write(handle, 0, data).await?;
        client.flush(handle, 0).await?;
        client.release(handle).await;
        if args.rename {
            self.find_absent(dir, &frame).await?;
            let (mode, (expected, caller)) = (RenameMode::Replace, Default::default());
            client.rename((dir, &draft), (dir, &frame), mode, expected, caller).await?;
        }
        Ok(())
    }

    async fn find_absent(&self, dir: Ino, name: &Name) -> Result<()> {
        let found = self.client.lookup(dir, name).await?;
        ensure!(found.is_none(), "{name:?} exists, though nobody has made it");
        Ok(())
    }

    /// The names that the tasks so far have left for good.
    fn saved_names(&self) -> usize {
        let (args, saved) = (&self.crowd.args, self.crowd.saved.load(SeqCst));
        1 + usize::from(args.load == Load::Render)
            + args.entries
            + if args.appends() { 0 } else { saved }
    }

    async fn keep_listing(&self, dir: Ino) -> Result<()> {
        let (mut due, frames) = (Instant::now(), self.frames(dir).await?);
        while self.crowd.await_turn(due).await {
            // Frames come and go.
            let least = if frames == dir { self.saved_names() } else { 0 };
            let began = Instant::now();
            let count = self.count_names(frames).await?;
            ensure!(
                count >= least,
                "a listing has {count} names, but {least} were saved before it"
            );
            let slowest = &mut self.crowd.tally().slowest_listing;
            *slowest = Some((began.elapsed(), count)).max(*slowest);
            due = began + LIST_EVERY;
        }
        Ok(())
    }

    async fn count_names(&self, dir: Ino) -> Result<usize> {
        let (mut after, mut count) = (0, 0);
        loop {
            let page = self.client.list(dir, after).await?;
            count += page.entries.len();
            match page.entries.last() {
                Some((name, _)) if !page.last => after = name.cookie(),
                _ => return Ok(count),
            }
        }
    }

    /// Checks the number of names and the manifest's size, but no contents.
    async fn audit(&self, dir: Ino) -> Result<()> {
        let (count, saved) = (self.count_names(dir).await?, self.saved_names());
        ensure!(count == saved, "the directory has {count} names, but {saved} were saved");
        let args = &self.crowd.args;
        let appends = if args.appends() { self.crowd.saved.load(SeqCst) as u64 } else { 0 };
        let size = self.client.stat(self.log(dir).await?).await?.size;
        let saved = appends * u64::from(args.size);
        ensure!(size == saved, "the manifest has {size} bytes, but {saved} were saved");
        Ok(())
    }
}
