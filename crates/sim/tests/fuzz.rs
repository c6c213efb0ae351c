//! A whole cluster, given mangled packets by a workstation or mangled files by a disk.

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_fuzz::{fuzz, join, parts};
use baton_host::Packet;
use baton_sim::{Cluster, Mount, Tuning, name};
use baton_wire::{
    Address, Ino, NodeId, Role,
    fs::{Kind, Lock, LockFamily, LockMode},
};
use baton_world::{Envelope, Verdict};
use bytes::Bytes;

const SECOND: Duration = Duration::from_secs(1);
const ROLES: [Role; 4] = [Role::Council, Role::Shard, Role::Store, Role::Mount];
const STORAGE_NODES: u8 = 5;
const WORKSTATION: Address = Address { node: NodeId(STORAGE_NODES as u32), role: Role::Mount };
const PARTS_MAX: usize = 64;

/// The same in every run, so sessions, inodes and files are where the examples say.
fn cluster() -> (Cluster, Mount) {
    let racks = (0..STORAGE_NODES).map(|rack| rack.to_string()).collect();
    let cluster = Cluster::found(0, racks, Tuning::Cramped);
    let mount = cluster.mount(cluster.add(None));
    cluster.world.block_on(mount.stat(Ino::ROOT)).unwrap();
    (cluster, mount)
}

fn content() -> Bytes {
    (0..40_000).map(|index| (index % 251) as u8).collect()
}

/// A little of everything. Gives a file that has [`content`].
async fn work(mount: &Mount) -> Ino {
    let dir = mount.make(Ino::ROOT, &name("d"), Kind::Dir, 0).await.unwrap();
    let (ino, handle) = mount.create(dir, &name("a"), 0).await.unwrap();
    let (family, mode) = (LockFamily::Range, LockMode::Exclusive);
    let lock = Lock { family, owner: 1, pid: 1, mode, start: 0, end: 9 };
    mount.lock(handle, lock, SECOND).await.unwrap();
    mount.append(ino, handle, "line".into()).await.unwrap();
    mount.punch(ino, handle, 1, 2).await.unwrap();
    mount.close(handle).await.unwrap();
    mount.truncate(ino, 3).await.unwrap();
    mount.set_xattr(ino, "value".into()).await.unwrap();
    mount.link(ino, Ino::ROOT, &name("b")).await.unwrap();
    mount.remove(dir, &name("a"), false).await.unwrap();
    mount.list(Ino::ROOT).await.unwrap();
    mount.put(dir, &name("kept"), 0, content()).await.unwrap()
}

/// A part is a node, a role and the head of a packet. The example is what an honest mount sent.
#[test]
fn fuzz_packets_from_a_workstation() {
    let ((honest, mount), sent) = (cluster(), Rc::new(RefCell::new(Vec::new())));
    let record = sent.clone();
    honest.world.set_filter(move |Envelope { from, to, packet }| {
        if *from == WORKSTATION {
            record
                .borrow_mut()
                .push([&[to.node.0 as u8, to.role as u8], &packet.head[..]].concat());
        }
        Verdict::Pass
    });
    honest.world.block_on(work(&mount));
    honest.world.shutdown();

    fuzz(&[join(sent.take())], 30, |input| {
        let (cluster, _) = cluster();
        cluster.world.pause(WORKSTATION.node);
        for part in parts(input).take(PARTS_MAX) {
            let [node, role, head @ ..] = part else { continue };
            let (node, role) =
                (NodeId((node % STORAGE_NODES).into()), ROLES[usize::from(role % 4)]);
            let packet = Packet { head: Bytes::copy_from_slice(head), bulk: Bytes::new() };
            cluster.world.inject(Envelope {
                from: WORKSTATION,
                to: Address { node, role },
                packet,
            });
            cluster.world.run_for(Duration::from_millis(30));
        }
        cluster.world.run_for(SECOND);
        assert_eq!(cluster.stops(), []);
        cluster.world.shutdown();
    });
}

/// A part is a file, a place in it, and what is written there. The node may stop storing, but its
/// mount must go on giving the right bytes.
#[test]
fn fuzz_files_on_a_disk() {
    const NODE: NodeId = NodeId(0);
    let patch = |file, page| vec![file, page, 0, 16, 0, 1, 2, 3];
    let examples: Vec<_> = (0..8).map(|file| join((0..5).map(|page| patch(file, page)))).collect();
    fuzz(&examples, 20, |input| {
        let (cluster, mount) = cluster();
        let (world, ino) = (&cluster.world, cluster.world.block_on(work(&mount)));
        world.kill(NODE);
        let files = world.files(NODE);
        for part in parts(input).take(PARTS_MAX) {
            let [file, page, pages, low, high, bytes @ ..] = part else { continue };
            let (path, size) = &files[usize::from(*file) % files.len()];
            let number = |low: &u8, high: &u8| u64::from(u16::from_le_bytes([*low, *high]));
            let place = (number(page, pages) * 4096 + number(low, high) % 4096) % (size + 1);
            world.disk(NODE).open(path, false).unwrap().write_at(bytes, place).unwrap();
        }
        cluster.start(NODE);
        world.run_for(3 * SECOND);
        assert!(world.block_on(cluster.mount(NODE).get(ino)).unwrap() == content());
        world.shutdown();
    });
}
