//! The part of `shot` that involves other nodes, on a farm with slow links, leaders that pay for each packet, and
//! machines that lose time to their hosts. Its arguments: mounts, how many are starved, and microseconds for a packet.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    time::Duration,
};

use baton_sim::{Cluster, Mount, name};
use baton_wire::{
    Errno, Ino, NodeId, Role,
    fs::{Kind, RenameMode},
};
use baton_world::{Rng, Verdict, World};
use bytes::Bytes;
use futures::future::{join, join_all};

const MILLI: Duration = Duration::from_millis(1);
const ONE_WAY: Duration = Duration::from_micros(1250);
const STORAGE: u32 = 8;
const TASKS_A_SECOND_ON_EACH: f64 = 0.225;
const WARM_UP: Duration = Duration::from_secs(10);
const END: Duration = Duration::from_secs(30);
/// The shares of the four textures that are rewritten, among 5,000 by Zipf's law.
const POPULARITY: [f64; 4] = [0.11, 0.055, 0.037, 0.027];
const TILE: usize = 64 << 10;
const TILES: usize = 8;
/// What the calls take that concern other files.
const OTHER_STAT: Duration = Duration::from_micros(10);
const OTHER_TILE: Duration = Duration::from_micros(200);

struct Farm {
    world: World,
    start: Duration,
    frames: Ino,
    manifest: Ino,
    textures: Vec<Ino>,
    waits: RefCell<BTreeMap<&'static str, Vec<Duration>>>,
}

/// Each shard role takes its packets one at a time, in and out.
fn slow_down(world: &World, cost: Duration) -> Rc<Cell<u64>> {
    let (clock, busy) = (world.clone(), RefCell::new(BTreeMap::<_, Duration>::new()));
    let to_mounts = Rc::new(Cell::new(0));
    let count = to_mounts.clone();
    world.set_filter(move |packet| {
        let (from, to, mut at) = (packet.from, packet.to, clock.now());
        let queue = |node: NodeId, is_in: bool, at: Duration| {
            let mut busy = busy.borrow_mut();
            let until = busy.entry((node, is_in)).or_default();
            *until = at.max(*until) + cost;
            *until
        };
        if from.node == to.node {
            return Verdict::Pass;
        }
        let is_recall = from.role == Role::Shard && to.role == Role::Mount && !packet.is_reply();
        count.update(|count| count + u64::from(is_recall));
        at = ONE_WAY + if from.role == Role::Shard { queue(from.node, false, at) } else { at };
        at = if to.role == Role::Shard { queue(to.node, true, at) } else { at };
        Verdict::Delay(at - clock.now())
    });
    to_mounts
}

/// A starved machine stands still for half of the time, and any other for a tenth, in shorter spells.
async fn steal(world: World, node: NodeId, is_starved: bool) {
    let mut rng = world.rng();
    let (stop, run) = if is_starved { (550, 550) } else { (30, 270) };
    loop {
        world.sleep(rng.duration(MILLI..run * MILLI)).await;
        world.pause(node);
        world.sleep(rng.duration(MILLI..stop * MILLI)).await;
        world.resume(node);
    }
}

impl Farm {
    fn elapsed(&self) -> Duration {
        self.world.now() - self.start
    }

    async fn time(&self, what: &'static str, work: impl Future<Output = Result<(), Errno>>) {
        let began = self.elapsed();
        work.await.unwrap_or_else(|error| panic!("{what}: {error}"));
        if began >= WARM_UP {
            self.waits.borrow_mut().entry(what).or_default().push(self.elapsed() - began);
        }
    }

    /// The rewritten textures among so many draws.
    fn draw(&self, rng: &mut Rng, draws: usize) -> Vec<Ino> {
        let all = self.textures.iter().zip(POPULARITY).cycle().take(draws * POPULARITY.len());
        all.filter(|(_, share)| rng.chance(*share)).map(|(ino, _)| *ino).collect()
    }

    async fn task(&self, mount: &Mount, rng: &mut Rng, serial: u64) -> Result<(), Errno> {
        let stats = async {
            for ino in self.draw(rng, 1400) {
                mount.stat(ino).await?;
                self.world.sleep(5 * OTHER_STAT).await;
            }
            Ok(())
        };
        self.time("1 stats", stats).await;
        let tiles = async {
            for ino in self.draw(rng, 200) {
                mount.permissions(ino).await?;
                mount.xattrs(ino).await?;
                let handle = mount.open(ino, false).await?;
                mount.read(handle, 0, 4096).await?;
                mount.close(handle).await?;
                self.world.sleep(4 * OTHER_TILE).await;
            }
            Ok(())
        };
        self.time("2 tiles", tiles).await;
        let [draft, frame] = ["tmp", "exr"].map(|it| name(&format!("{serial}.{it}")));
        let (dir, log) = (self.frames, self.manifest);
        let put = async { mount.put(dir, &draft, 0, vec![1; 20_000].into()).await.map(drop) };
        self.time("3 frame", put).await;
        let rename = mount.rename((dir, &draft), (dir, &frame), RenameMode::Replace);
        self.time("4 rename", async { rename.await.map(drop) }).await;
        let record = async {
            mount.permissions(log).await?;
            let handle = mount.open(log, true).await?;
            mount.append_at_end(log, handle, vec![1; 128].into()).await?;
            mount.sync(handle).await?;
            mount.close(handle).await
        };
        self.time("5 record", record).await;
        self.time("6 unlink", mount.remove(dir, &frame, false)).await;
        Ok(())
    }

    async fn publish(&self, mount: &Mount) {
        for (round, ino) in (0..).zip(self.textures.iter().cycle()) {
            let due = self.world.sleep(1000 * MILLI);
            let rewrite = async {
                let handle = mount.open(*ino, true).await?;
                for offset in (0..TILES * TILE).step_by(TILE) {
                    mount.write(*ino, handle, offset as u64, vec![round; TILE].into()).await?;
                    self.world.sleep(OTHER_TILE).await;
                }
                mount.sync(handle).await?;
                mount.close(handle).await
            };
            self.time("publisher", rewrite).await;
            due.await;
            if self.elapsed() > END {
                return;
            }
        }
    }
}

fn main() {
    let number = |at| std::env::args().nth(at).unwrap().parse::<u32>().unwrap();
    let (count, starved, cost) = (number(1), number(2), Duration::from_micros(number(3).into()));
    let cluster = Cluster::new(1, STORAGE);
    let nodes = Vec::from_iter((0..count).map(|_| cluster.add(None)));
    let mounts = Vec::from_iter(nodes.iter().map(|it| cluster.mount(*it)));
    let (world, first) = (&cluster.world, &mounts[0]);
    world.run_for(8000 * MILLI);
    world.block_on(async {
        let mut dirs = Vec::new();
        for dir in ["assets", "frames", "logs"] {
            dirs.push(first.make(Ino::ROOT, &name(dir), Kind::Dir, 0).await.unwrap());
        }
        let mut textures = Vec::new();
        for rank in 0..POPULARITY.len() {
            let (file, bytes) = (name(&rank.to_string()), vec![0; TILES * TILE].into());
            textures.push(first.put(dirs[0], &file, 0, bytes).await.unwrap());
        }
        let manifest = first.put(dirs[2], &name("manifest"), 0, Bytes::new()).await.unwrap();
        let to_mounts = slow_down(world, cost);
        for (place, node) in nodes.iter().rev().enumerate() {
            world.spawn(steal(world.clone(), *node, place < starved as usize));
        }
        let (start, waits) = (world.now(), RefCell::default());
        let farm = Farm { world: world.clone(), start, frames: dirs[1], manifest, textures, waits };
        let period = Duration::from_secs_f64(1.0 / TASKS_A_SECOND_ON_EACH);
        let serials = Cell::new(0);
        let work = mounts.iter().enumerate().map(async |(place, mount)| {
            let mount = &mount.as_user();
            let (mut rng, mut due) = (world.rng(), period * place as u32 / count);
            while due < END {
                world.sleep(due.saturating_sub(farm.elapsed())).await;
                let task = farm.task(mount, &mut rng, serials.replace(serials.get() + 1));
                let is_healthy = place + (starved as usize) < mounts.len();
                farm.time(if is_healthy { "task" } else { "task, starved" }, task).await;
                due += period;
            }
        });
        join(join_all(work), farm.publish(first)).await;
        for (what, mut waits) in farm.waits.take() {
            waits.sort();
            let at = |percent: usize| waits[(waits.len() - 1) * percent / 100].as_secs_f64() * 1e3;
            let [median, p90, p99, max] = [50, 90, 99, 100].map(at);
            println!(
                "{what:14} median {median:6.1}  p90 {p90:6.1}  p99 {p99:6.1}  longest {max:6.1} ms"
            );
        }
        let requests: u64 = mounts.iter().map(|it| it.client().shard_traffic().requests).sum();
        let [requests, recalls] = [requests, to_mounts.get()].map(|it| it / serials.get());
        println!("for each task: {requests} requests to shards, and {recalls} from them");
    });
    std::process::exit(0);
}
