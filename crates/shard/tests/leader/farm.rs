//! The cluster under test, and a mount that caches nothing and answers recalls as the test says.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    rc::Rc,
    time::Duration,
};

use baton_council::Founder;
use baton_host::{Either, race};
use baton_rpc::{CouncilLink, MapWatch, Rpc, Seed};
use baton_wire::{
    Call, Errno, Ino, Level, NodeId, Role, SessionId, ShardId,
    council::{Join, Joined, Renew},
    fs::{Attr, Caller, Data, Entry, Extent, Kind, Name, NewInode, RenameMode},
    shard::{Answer, Ask, Change, Detail, Header, Query, Refusal, Submit},
    token::{Census, Progress, Recall, RecallWrite, Token, WriteToken},
};
use baton_world::World;
use bytes::Bytes;

const STORAGE_NODES: u32 = 5;
const ATTEMPT: Duration = Duration::from_secs(1);
/// No script takes this long unless something hangs.
const SCRIPT_LIMIT: Duration = Duration::from_secs(3600);

pub const ROOT: Ino = Ino::ROOT;

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[derive(Clone)]
pub struct Farm {
    world: World,
    seeds: Vec<Seed>,
    mounts: Rc<Cell<u32>>,
    config: baton_shard::Config,
}

impl Deref for Farm {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

pub fn script(body: impl AsyncFnOnce(Farm)) {
    script_with(Default::default(), body);
}

pub fn script_with(config: baton_shard::Config, body: impl AsyncFnOnce(Farm)) {
    let founder =
        |n| Founder { node: NodeId(n), endpoint: format!("n{n}:1"), rack: format!("{n}") };
    let founders: Vec<_> = (0..STORAGE_NODES).map(founder).collect();
    let seeds = founders.iter().map(|f| (f.node, f.endpoint.clone())).collect();
    let farm = Farm { world: World::new(1), seeds, mounts: Rc::default(), config };
    for Founder { node, .. } in &founders {
        baton_council::found(&*farm.disk(*node), 1, &founders).unwrap();
        farm.boot(*node);
    }
    farm.block_on(farm.timeout(SCRIPT_LIMIT, body(farm.clone()))).expect("the script hangs");
    farm.shutdown();
    assert_eq!(farm.leaks(), []);
}

impl Farm {
    pub fn boot(&self, node: NodeId) {
        let (agent, shard) = (self.host(node, Role::Council), self.host(node, Role::Shard));
        let (seeds, endpoint, rack) = (self.seeds.clone(), format!("n{node}:1"), node.to_string());
        let council = baton_council::run(
            agent.clone(),
            baton_council::Config {
                cluster: 1,
                seeds,
                endpoint,
                rack,
                succession: Default::default(),
            },
        );
        agent.spawn(async { council.await.unwrap() });
        let shards = baton_shard::run(shard.clone(), self.config.clone());
        shard.spawn(async { shards.await.unwrap() });
    }

    /// Joins as a new workstation, and waits until every shard has a leader.
    pub async fn mount(&self) -> Mount {
        let node = NodeId(100 + self.mounts.replace(self.mounts.get() + 1));
        let rpc = Rpc::new(self.host(node, Role::Mount));
        let map = MapWatch::new(rpc.clone(), CouncilLink::new(rpc.clone(), &self.seeds));
        let join =
            Join { after: 0, nonce: 1, endpoint: format!("w{node}:1"), level: Level::NEWEST };
        let Joined::Session(session) = map.council().call(&join).await else {
            panic!("no session")
        };
        let mount = Mount(Rc::new(MountState {
            rpc,
            map,
            session,
            renews: Cell::new(true),
            returns_tokens: Cell::new(true),
            catches_up: Cell::new(true),
            recalled: RefCell::default(),
            write_recalls: RefCell::default(),
            open: RefCell::default(),
            numbers: RefCell::default(),
        }));
        mount.start();
        let map = &mount.map;
        let are_led = || map.get().shards.values().all(|s| s.term > 0 && s.leader == s.preferred);
        map.changed().until(|| map.get().version > 0 && are_led()).await;
        mount
    }

    /// Starts a task whose result can be looked at without waiting.
    pub fn background<T: 'static>(&self, task: impl Future<Output = T> + 'static) -> Background<T> {
        let result = Rc::new(RefCell::new(None));
        let slot = result.clone();
        self.spawn(async move { drop(slot.replace(Some(task.await))) });
        Background { world: self.world.clone(), result }
    }

    pub async fn timed<T>(&self, work: impl Future<Output = T>) -> (T, Duration) {
        let start = self.now();
        (work.await, self.now() - start)
    }
}

pub struct Background<T> {
    world: World,
    result: Rc<RefCell<Option<T>>>,
}

impl<T> Background<T> {
    pub fn is_done(&self) -> bool {
        self.result.borrow().is_some()
    }

    pub async fn result(self) -> T {
        while !self.is_done() {
            self.world.sleep(ms(1)).await;
        }
        self.result.take().unwrap()
    }
}

#[derive(Clone)]
pub struct Mount(Rc<MountState>);

pub struct MountState {
    pub rpc: Rpc,
    pub map: MapWatch,
    pub session: SessionId,
    pub renews: Cell<bool>,
    /// If false, it says that it is working on every recall.
    pub returns_tokens: Cell<bool>,
    /// If false, its headers never say that its caches show its own changes.
    pub catches_up: Cell<bool>,
    pub recalled: RefCell<Vec<Token>>,
    pub write_recalls: RefCell<Vec<WriteToken>>,
    pub open: RefCell<Vec<Ino>>,
    /// For each shard, the last number drawn and those not yet answered.
    numbers: RefCell<BTreeMap<ShardId, (u64, BTreeSet<u64>)>>,
}

impl Deref for Mount {
    type Target = MountState;

    fn deref(&self) -> &MountState {
        &self.0
    }
}

impl Mount {
    fn start(&self) {
        let mount = self.clone();
        self.rpc.serve(move |_, recall: Recall| {
            mount.recalled.borrow_mut().extend(recall.tokens);
            let done = mount.returns_tokens.get();
            async move { if done { Progress::Done { expiry: 0 } } else { Progress::Working(0) } }
        });
        let mount = self.clone();
        self.rpc.serve(move |_, recall: RecallWrite| {
            mount.write_recalls.borrow_mut().push(recall.token);
            async { Progress::Working(0) }
        });
        let mount = self.clone();
        self.rpc.serve(move |_, _: Census| std::future::ready(Some(mount.open.borrow().clone())));
        let mount = self.clone();
        self.rpc.host().spawn(async move {
            loop {
                let have = mount.map.get().version;
                let renew = Renew {
                    session: mount.session,
                    have,
                    acknowledged: have,
                    lag: Default::default(),
                };
                if mount.renews.get() {
                    mount.map.update(mount.map.council().call(&renew).await.update);
                }
                mount.rpc.host().sleep(ms(100)).await;
            }
        });
    }

    pub fn leader(&self, shard: ShardId) -> NodeId {
        self.map.get().shards[&shard].leader.unwrap()
    }

    pub fn header(&self, shard: ShardId) -> Header {
        let mut numbers = self.numbers.borrow_mut();
        let (last, unanswered) = numbers.entry(shard).or_default();
        let done_below = unanswered.first().copied().unwrap_or(*last + 1);
        let seen_below = if self.catches_up.get() { done_below } else { 0 };
        let expiry = self.map.get().expiry;
        Header { session: self.session, shard, expiry, done_below, abandoned_below: 0, seen_below }
    }

    pub fn draw(&self, shard: ShardId) -> u64 {
        let mut numbers = self.numbers.borrow_mut();
        let (last, unanswered) = numbers.entry(shard).or_default();
        *last += 1;
        unanswered.insert(*last);
        *last
    }

    pub fn forget(&self, shard: ShardId, seq: u64) {
        self.numbers.borrow_mut().entry(shard).or_default().1.remove(&seq);
    }

    /// Repeats the request until it is answered or the session is fenced.
    pub async fn call<C>(&self, shard: ShardId, request: &C) -> Result<Answer, Refusal>
    where
        C: Call<Reply = Result<Answer, Refusal>>,
    {
        loop {
            let leader = self.leader(shard);
            let replaced = self.map.changed().until(|| self.leader(shard) != leader);
            match race(self.rpc.call(leader, request, ATTEMPT), replaced).await {
                Either::Left(Ok(reply @ (Ok(_) | Err(Refusal::Fenced)))) => return reply,
                Either::Left(Ok(Err(Refusal::Working | Refusal::Advancing)))
                | Either::Right(()) => {}
                _ => self.rpc.host().sleep(ms(20)).await,
            }
        }
    }

    pub async fn ask(&self, about: Ino, query: Query) -> Answer {
        let ask = Ask { header: self.header(about.shard()), confirm: false, query };
        self.call(about.shard(), &ask).await.unwrap()
    }

    pub async fn try_submit(&self, about: Ino, change: Change) -> Result<Answer, Refusal> {
        let (shard, seq) = (about.shard(), self.draw(about.shard()));
        let answer = self
            .call(
                shard,
                &Submit {
                    header: self.header(shard),
                    seq,
                    change,
                    premises: Vec::new(),
                    user: None,
                },
            )
            .await;
        self.forget(shard, seq);
        answer
    }

    pub async fn submit(&self, about: Ino, change: Change) -> Result<Detail, Errno> {
        self.try_submit(about, change).await.unwrap().outcome
    }

    pub async fn make(&self, dir: Ino, name: &str, kind: Kind) -> Result<Ino, Errno> {
        self.submit(dir, create(dir, name, kind, false)).await.map(|made| attr_in(&made).ino)
    }

    /// Makes a file, and keeps its write token.
    pub async fn open_new(&self, dir: Ino, name: &str) -> WriteToken {
        match self.submit(dir, create(dir, name, Kind::File, true)).await {
            Ok(Detail::Made { write: Some(token), .. }) => token,
            other => panic!("{other:?}"),
        }
    }

    /// Makes a directory on a shard other than these.
    pub async fn mkdir_off(&self, parent: Ino, label: &str, avoid: &[Ino]) -> Ino {
        loop {
            let dir = self.make(parent, label, Kind::Dir).await.unwrap();
            if avoid.iter().all(|other| other.shard() != dir.shard()) {
                return dir;
            }
            self.remove(parent, label, true).await.unwrap();
        }
    }

    pub async fn remove(&self, dir: Ino, label: &str, directory: bool) -> Result<(), Errno> {
        let (name, caller) = (name(label), Caller::default());
        self.submit(dir, Change::Remove { dir, name, directory, victim: None, caller })
            .await
            .map(drop)
    }

    pub async fn rename(
        &self,
        (dir, from): (Ino, &str),
        (to_dir, to): (Ino, &str),
        mode: RenameMode,
    ) -> Result<(), Errno> {
        let to_seq = if dir.shard() == to_dir.shard() { 0 } else { self.draw(to_dir.shard()) };
        let (name, to_name, caller) = (name(from), name(to), Caller::default());
        let rename = Change::Rename {
            dir,
            name,
            to_dir,
            to_name,
            to_seq,
            mode,
            victim: None,
            cached: [None; 2],
            caller,
        };
        let outcome = self.submit(dir, rename).await;
        self.forget(to_dir.shard(), to_seq);
        outcome.map(drop)
    }

    pub async fn look_up(&self, dir: Ino, label: &str) -> Option<Ino> {
        let answer = self
            .ask(dir, Query::Lookup { dir, name: name(label), whole: false, omit_layout: false })
            .await;
        answer.facts.names[0].entry.map(|entry| entry.ino)
    }

    pub async fn stat(&self, ino: Ino) -> Result<Attr, Errno> {
        let answer = self.ask(ino, Query::Stat { ino }).await;
        answer.outcome.map(|_| answer.facts.views[0].attr)
    }

    /// Whether a `stat` now comes with a token.
    pub async fn is_granted(&self, ino: Ino) -> bool {
        self.ask(ino, Query::Stat { ino }).await.facts.views[0].granted
    }

    pub async fn list(&self, dir: Ino) -> BTreeMap<Name, Entry> {
        let (mut entries, mut after) = (BTreeMap::new(), 0);
        loop {
            let page = self
                .ask(dir, Query::List { dir, after, names_only: false })
                .await
                .facts
                .page
                .unwrap();
            after = page.entries.last().map_or(after, |listed| listed.name.cookie());
            entries.extend(page.entries.into_iter().map(|listed| (listed.name, listed.entry)));
            if page.last {
                return entries;
            }
        }
    }

    pub async fn append(&self, ino: Ino, text: &'static str) -> Result<Detail, Errno> {
        self.submit(
            ino,
            Change::Append { ino, data: Data::Inline(text.into()), strip: Default::default() },
        )
        .await
    }
}

pub fn name(label: &str) -> Name {
    Name::new(label.as_bytes()).unwrap()
}

pub fn create(dir: Ino, label: &str, kind: Kind, write: bool) -> Change {
    let (target, caller) = (Bytes::new(), Caller::default());
    let inode = NewInode { kind, mode: 0o755, umask: 0, rdev: 0, target, caller };
    Change::Create { dir, name: name(label), inode, write, reserved: None }
}

pub fn buffered_write(token: WriteToken, text: &'static str, release: bool) -> Change {
    let extents = vec![Extent { offset: 0, data: Data::Inline(text.into()) }];
    let (ino, mtime) = (token.ino, Default::default());
    Change::Write {
        ino,
        extents,
        mtime,
        times: None,
        token: Some(token.number),
        release,
        strip: Default::default(),
        claim: None,
    }
}

pub fn attr_in(detail: &Detail) -> Attr {
    let Detail::Made { attr, .. } = detail else { panic!("{detail:?}") };
    *attr
}
