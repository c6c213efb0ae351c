//! The disks of release 0.1.0, as its own daemons left them when all five were killed at once.
//!
//! `scripts/test-upgrade --sample` made them. Four have a checkpoint with part of the tree, and the fifth
//! has only its log, so its replicas equal theirs only if this release applies old entries as that one did.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use baton_host::Disk;
use baton_sim::{Cluster, Mount, Tuning, name, picture};
use baton_snapshot::NotTaken;
use baton_wire::{
    Ino, Level, NodeId,
    admin::FinishUpgrade,
    decode,
    fs::{Attr, Kind, Timestamp},
    quota::Rejected,
    snapshot::Declined,
};
use baton_world::World;
use futures::future::join;
use tempfile::TempDir;

use crate::script::{MILLI, MINUTE, ROOT, SECOND, big};

const NODES: [NodeId; 5] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3), NodeId(4)];
const SLOT_BYTES: usize = 4096;
/// The method by which one shard tells another how a transaction has ended.
const FINISH: u16 = 602;

struct Sample(TempDir);

impl Sample {
    fn unpack() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/format_5.tar.xz");
        let mut tar = Command::new("tar");
        tar.args(["--no-same-owner", "-xf", archive, "-C"]).arg(dir.path());
        assert!(tar.status().unwrap().success());
        Self(dir)
    }

    fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    fn world(&self, seed: u64) -> World {
        let world = World::new(seed);
        for node in NODES {
            copy(&self.path(format!("data/{node}")), &*world.disk(node), "");
        }
        world
    }

    fn start(&self, world: World) -> Cluster {
        let identity = fs::read(self.path("data/0/identity")).unwrap();
        let (_level, _writes, cluster): (u32, u64, u64) = decode(&identity).unwrap();
        let racks = NODES.map(|node| format!("rack-{node}"));
        Cluster::resume(world, cluster, racks.into(), Tuning::Shipped)
    }

    async fn assert_whole(&self, cluster: &Cluster) {
        let mut report = cluster.heal_and_check(MINUTE).await.unwrap();
        while report.shards_compared < report.shards {
            report = cluster.heal_and_check(MINUTE).await.unwrap();
        }
        let mount = cluster.mount(cluster.add(None));
        let expected = fs::read_to_string(self.path("expected/tree")).unwrap();
        let mut expected = BTreeMap::from_iter(expected.lines().flat_map(|it| it.split_once(' ')));
        let mut unvisited = vec![(b".".to_vec(), child(&mount, ROOT, "tree").await)];
        while let Some((path, ino)) = unvisited.pop() {
            let (attr, shown) = (mount.stat(ino).await.unwrap(), path.escape_ascii().to_string());
            let facts = describe(&mount, attr).await;
            assert_eq!(Some(&*facts), expected.remove(&*hex(&path)), "{shown}");
            let content = match attr.kind {
                Kind::File => mount.get(ino).await.unwrap(),
                Kind::Symlink => mount.read_link(ino).await.unwrap().into(),
                _ => Vec::new(),
            };
            assert!(content == fs::read(self.path(format!("expected/{ino}"))).unwrap(), "{shown}");
            if attr.kind == Kind::Dir {
                let prefix = if path == b"." { Vec::new() } else { [&path[..], b"/"].concat() };
                let entries = mount.list(ino).await.unwrap().into_iter();
                unvisited.extend(entries.map(|(it, to)| ([&prefix[..], &it.0].concat(), to.ino)));
            }
        }
        assert_eq!(expected, BTreeMap::new());
        self.assert_each_moved_whole(&mount).await;
        // Had a replica been replaced, it would have been compared with a copy of itself.
        assert!(cluster.map().await.nodes.values().all(|info| info.first_serial == 0));
        assert_eq!(cluster.stops(), []);
        assert_eq!(cluster.map().await.level, Level::SERVED);
    }

    /// Each was being renamed from one number to the next, in another directory.
    async fn assert_each_moved_whole(&self, mount: &Mount) {
        let mut found = BTreeMap::<usize, Vec<u64>>::new();
        let text = |name: &[u8]| String::from_utf8(name.into()).unwrap();
        for (place, dir) in mount.list(child(mount, ROOT, "moves").await).await.unwrap() {
            let mover = text(&place.0).split('-').next().unwrap().parse().unwrap();
            let names = mount.list(dir.ino).await.unwrap().into_iter();
            let numbers = names.map(|(it, _)| text(&it.0).parse::<u64>().unwrap());
            found.entry(mover).or_default().extend(numbers);
        }
        let told = fs::read_to_string(self.path("expected/moves")).unwrap();
        for (mover, told) in told.split(' ').map(|it| it.parse::<u64>().unwrap()).enumerate() {
            let found = &found[&mover];
            assert!(*found == [told] || *found == [told + 1], "{mover}: {told}, {found:?}");
        }
    }
}

fn copy(from: &Path, disk: &dyn Disk, dir: &str) {
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let path = Path::new(dir).join(entry.file_name()).into_os_string().into_string().unwrap();
        if entry.path().is_dir() {
            disk.create_dir(&path).unwrap();
            copy(&entry.path(), disk, &path);
        } else {
            let file = disk.open(&path, true).unwrap();
            file.write_at(&fs::read(entry.path()).unwrap(), 0).and_then(|()| file.sync()).unwrap();
        }
    }
    disk.sync_dir(dir).unwrap();
}

async fn child(mount: &Mount, dir: Ino, child: &str) -> Ino {
    mount.lookup(dir, &name(child)).await.unwrap().unwrap()
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// As the script put it, from `lstat` and `getxattr`.
async fn describe(mount: &Mount, attr: Attr) -> String {
    let Attr { ino, uid, gid, nlink, rdev, size, .. } = attr;
    let mode = u32::from(attr.mode)
        | match attr.kind {
            Kind::File => libc::S_IFREG,
            Kind::Dir => libc::S_IFDIR,
            Kind::Symlink => libc::S_IFLNK,
            Kind::Fifo => libc::S_IFIFO,
            Kind::Socket => libc::S_IFSOCK,
            Kind::CharDevice => libc::S_IFCHR,
            Kind::BlockDevice => libc::S_IFBLK,
        };
    let [mtime, ctime] = [attr.mtime, attr.ctime]
        .map(|Timestamp { secs, nanos }| secs * 1_000_000_000 + i64::from(nanos));
    let mut xattrs = mount.xattrs(ino).await.unwrap();
    xattrs.sort();
    let xattrs =
        xattrs.iter().map(|(key, value)| format!(" {}={}", key.escape_ascii(), hex(value)));
    format!("{ino} {mode} {uid} {gid} {nlink} {rdev} {size} {mtime} {ctime}")
        + &xattrs.collect::<String>()
}

pub fn contents(world: &World, node: NodeId) -> BTreeMap<String, Vec<u8>> {
    let read = |(path, size): (String, u64)| {
        let mut bytes = vec![0; size as usize];
        world.disk(node).open(&path, false).unwrap().read_at(&mut bytes, 0).unwrap();
        (path, bytes)
    };
    world.files(node).into_iter().map(read).collect()
}

/// Release 0.1.0 refuses a disk if either slot is sound, and names a later format than its own.
fn shuts_the_old_release_out(identity: &[u8]) -> bool {
    identity.chunks(SLOT_BYTES).any(|slot| {
        let (body, sum) = slot.split_last_chunk().unwrap();
        crc32c::crc32c(body).to_le_bytes() == *sum && Level(body[0]) > Level::UNMARKED
    })
}

#[test]
fn crashed_disks_of_format_5_open_whole_with_equal_replicas() {
    let sample = Sample::unpack();
    let cluster = sample.start(sample.world(0));
    cluster.world.block_on(async {
        sample.assert_whole(&cluster).await;
        assert!(cluster.world.counters().requests.contains_key(&FINISH), "no transaction was open");

        // Now each log and table has both levels in it.
        let mount = cluster.mount(NODES[0]);
        let ino = mount.put(ROOT, &name("new"), 0, big(1)).await.unwrap();
        for pause in [SECOND, 2 * MINUTE] {
            cluster.world.sleep(pause).await;
            NODES.into_iter().for_each(|node| cluster.world.power_cut(node));
            NODES.into_iter().for_each(|node| cluster.start(node));
            sample.assert_whole(&cluster).await;
            assert!(cluster.mount(NODES[1]).get(ino).await.unwrap() == big(1));
        }
    });
    cluster.world.shutdown();
}

#[test]
fn nothing_else_is_written_to_a_disk_of_format_5_until_its_release_is_shut_out() {
    let sample = Sample::unpack();
    let world = sample.world(0);
    let mut open_to_it = Vec::from(NODES.map(|node| (node, contents(&world, node))));
    let cluster = sample.start(world);
    while !open_to_it.is_empty() {
        assert!(cluster.world.now() < 10 * SECOND, "the old release is never shut out");
        cluster.world.run_for(MILLI);
        open_to_it.retain(|(node, before)| {
            let now = contents(&cluster.world, *node);
            let is_open = !shuts_the_old_release_out(&now["identity"]);
            assert!(!is_open || now == *before, "node {node} has written something");
            is_open
        });
    }
    cluster.world.shutdown();
}

#[test]
fn power_cuts_while_disks_of_format_5_are_first_opened_lose_nothing() {
    const ROUNDS: u64 = 8;
    let sample = Sample::unpack();
    for round in 0..ROUNDS {
        let world = sample.world(round);
        for node in NODES {
            world.power_cut_after(node, round + ROUNDS * u64::from(node.0));
        }
        let cluster = sample.start(world);
        cluster.world.run_for(5 * SECOND);
        for node in NODES {
            cluster.world.power_cut(node);
            cluster.start(node);
        }
        cluster.world.block_on(sample.assert_whole(&cluster));
        cluster.world.shutdown();
    }
}

#[test]
fn an_old_format_is_raised_without_absent_nodes_through_power_cuts() {
    let sample = Sample::unpack();
    // The cut follows so many entries: each absent node's level has one, and then the cluster's.
    for (missing, entries) in [(1, 0), (1, 1), (1, 2), (2, 0), (2, 1), (2, 2), (2, 3)] {
        let (present, absent) = NODES.split_at(NODES.len() - missing);
        let cluster = sample.start(sample.world(entries as u64));
        absent.iter().for_each(|node| cluster.world.kill(*node));
        let logged = async || {
            let map = cluster.map().await;
            let levels = absent.iter().map(|node| map.nodes[node].level).chain([map.level]);
            levels.filter(|it| *it == Level::SERVED).count()
        };
        // As after any blackout, only an operator can go on without two.
        let carry_on = async || {
            if missing == 2 {
                cluster.carry_on(absent).await;
            }
        };
        let trial = async {
            join(carry_on(), async { while logged().await < entries {} }).await;
            present.iter().for_each(|node| cluster.world.power_cut(*node));
            present.iter().for_each(|node| cluster.start(*node));
            carry_on().await;
            cluster.until(|status| status.level == Level::SERVED && status.ready).await;
            sample.assert_each_moved_whole(&cluster.mount(present[0])).await;
            absent.iter().for_each(|node| cluster.start(*node));
            sample.assert_whole(&cluster).await;
        };
        let ended = cluster.world.block_on(cluster.world.timeout(10 * MINUTE, trial));
        assert!(ended.is_some(), "stuck without {missing} nodes, after {entries} entries");
        cluster.world.shutdown();
    }
}

#[test]
fn nothing_is_served_or_raised_while_an_older_release_is_in_touch() {
    let (sample, old) = (Sample::unpack(), NODES[4]);
    let world = sample.world(0);
    let replicas = |world: &World| {
        let files = NODES.map(|node| contents(world, node)).into_iter().flatten();
        Vec::from_iter(files.filter(|(path, _)| path.starts_with("shard/")))
    };
    let before = replicas(&world);
    assert!(!before.is_empty());
    world.install(old, Level::SERVED);
    let cluster = sample.start(world);
    cluster.world.block_on(async {
        cluster.world.sleep(2 * MINUTE).await;
        let (map, reader) = (cluster.map().await, cluster.snapshots().await);
        assert_eq!(map.level, Level::FIRST);
        assert!(map.sessions.values().all(|it| it.incarnation == it.expired_through));
        assert!(replicas(&cluster.world) == before);
        assert_eq!(reader.take("early").await, Err(NotTaken::Declined(Declined::OldLevel)));
        assert_eq!(cluster.accountant().set(ROOT, |_| ()).await, Err(Rejected::OldLevel.into()));

        cluster.world.install(old, Level::NEWEST);
        cluster.restart(old);
        sample.assert_whole(&cluster).await;
        let mount = cluster.mount(NODES[1]);
        let ino = child(&mount, child(&mount, ROOT, "tree").await, "patched").await;
        let (bytes, snapshot) =
            (mount.get(ino).await.unwrap(), reader.take("first").await.unwrap());
        cluster.ask(FinishUpgrade(Level::NEWEST)).await.unwrap();
        mount.truncate(ino, 0).await.unwrap();
        assert!(picture(&reader, snapshot).await.unwrap()["/tree/patched"].bytes == bytes);
    });
    cluster.world.shutdown();
}
