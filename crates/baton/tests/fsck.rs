//! `baton fsck` finds what only a bug could cause: wrong names, replicas that differ, and leaks.
//!
//! No fault makes those, since every page has a checksum. So the test forges pages, checksums and all.

mod common;

use std::{fs, os::unix::fs::MetadataExt, time::Duration};

use baton_fsck::{Options, Problem};
use baton_os::{Credentials, Machine};
use baton_rpc::{CouncilLink, Rpc};
use baton_wire::{
    ChunkId, Ino, NodeId, Role, SessionId,
    admin::GetMap,
    block::make_image,
    encode,
    fs::{ChunkRef, Entry, Kind, Name},
    store::PutChunk,
};
use bytes::Bytes;
use common::{Cluster, within};

const NODES: usize = 5;
const PATIENCE: Duration = Duration::from_secs(90);
/// The layout of `consensus/src/store/pages.rs`: a page of CRCs comes before each run of pages.
const PAGE: usize = 4096;
const RUN: usize = PAGE / size_of::<u32>();

fn state_file(cluster: &Cluster, node: usize) -> std::path::PathBuf {
    cluster.dir().join(format!("data/{node}/shard/state"))
}

fn find(bytes: &[u8], wanted: &[u8]) -> Option<usize> {
    bytes.windows(wanted.len()).position(|window| window == wanted)
}

/// Replaces bytes in a stopped node's state file.
fn forge(cluster: &Cluster, node: usize, old: &[u8], new: &[u8]) {
    let mut file = fs::read(state_file(cluster, node)).unwrap();
    assert!(find(&file, old).is_some(), "node {node} has no such record");
    for (run, bytes) in file.chunks_mut((RUN + 1) * PAGE).enumerate() {
        let (crcs, pages) = bytes.split_at_mut(PAGE);
        for (index, (page, crc)) in pages.chunks_mut(PAGE).zip(crcs.chunks_mut(4)).enumerate() {
            let Some(at) = find(page, old) else { continue };
            page[at..][..old.len()].copy_from_slice(new);
            let sum = crc32c::crc32c_append((run * RUN + index) as u32, page);
            crc.copy_from_slice(&sum.to_le_bytes());
        }
    }
    fs::write(state_file(cluster, node), file).unwrap();
}

/// Writes small files, which go in the log, until every node has moved `last` to its state file.
fn checkpoint(cluster: &Cluster, last: &[u8]) {
    let has_it = |node| find(&fs::read(state_file(cluster, node)).unwrap(), last).is_some();
    within(PATIENCE, || {
        cluster.sh("for node in 0 1 2 3 4; do
              head -c 1600000 /dev/urandom | split -b 16000 - $(mktemp -dp mnt/$node)/ &
            done; wait");
        (0..NODES).all(has_it).then_some(())
    });
}

fn complaints(cluster: &Cluster) -> String {
    cluster.sh("status=0; baton fsck --quick || status=$?; test $status = 1")
}

#[test]
fn fsck_finds_wrong_names_and_a_replica_that_differs() {
    const CONTENT: &[u8] = b"small enough to be kept in a shard";
    // On one shard the two have neighbouring numbers, and neither may be given the other's name.
    const FAR: u64 = 64;
    let cluster = Cluster::up();
    cluster.sh("cd mnt/0 && mkdir -p shot/adrift && echo >shot/astray && ln shot/astray shot/twin");
    fs::write(cluster.mount(0).join("shot/small"), CONTENT).unwrap();
    let [dir, file] = ["adrift", "astray"]
        .map(|name| fs::metadata(cluster.mount(0).join("shot").join(name)).unwrap().ino());
    let record = |name: &str, ino, kind| {
        encode(&(Name::new(name.as_bytes()).unwrap(), Entry { ino: Ino(ino), kind }))
    };
    let records = [
        (record("adrift", dir, Kind::Dir), record("adrift", dir ^ FAR, Kind::Dir)),
        (record("astray", file, Kind::File), record("astray", file, Kind::Symlink)),
        (record("twin", file, Kind::File), record("twin", file ^ FAR, Kind::File)),
    ];
    checkpoint(&cluster, CONTENT);
    cluster.sh("baton fsck");

    cluster.dev("kill", &["4"]);
    forge(&cluster, 4, CONTENT, &CONTENT.to_ascii_uppercase());
    cluster.dev("restart", &["4"]);
    let found = within(PATIENCE, || {
        Some(cluster.sh("baton fsck || true")).filter(|it| it.contains("differ"))
    });
    assert!(found.contains("Problems found: 1;"), "{found}");

    cluster.dev("down", &[]);
    for node in 0..NODES {
        records.iter().for_each(|(old, new)| forge(&cluster, node, old, new));
    }
    cluster.dev("up", &[]);
    let found = complaints(&cluster);
    for expected in [
        "./shot/astray: names inode",
        "./shot/astray: its link count is 2, but should be 1",
        "is detached from the tree",
    ] {
        assert!(found.contains(expected), "no {expected:?} in:\n{found}");
    }
}

/// Acts with a node's certificate.
fn act_as<T>(
    cluster: &Cluster,
    (node, role): (usize, Role),
    act: impl AsyncFnOnce(Rpc, CouncilLink) -> T,
) -> T {
    let endpoint = cluster.status()["nodes"][0]["endpoint"].as_str().unwrap().into();
    let credentials = Credentials::load(&cluster.dir().join(format!("conf/{node}"))).unwrap();
    let done = Machine::without_disk(&credentials).unwrap().run(role, async |host| {
        let rpc = Rpc::new(host);
        act(rpc.clone(), CouncilLink::new(rpc, &[(NodeId(0), endpoint)])).await
    });
    done.unwrap()
}

/// The command waits an hour before it calls garbage a leak, so this asks its library.
#[test]
fn fsck_finds_a_chunk_that_nothing_names() {
    const LEN: u32 = 100_000;
    let (operator, workstation) = ((0, Role::Admin), (NODES, Role::Mount));
    let cluster = Cluster::up_with(&["--mounts", "6"]);
    cluster.dev("kill", &["5"]);
    let map = act_as(&cluster, operator, async |_, council| *council.call(&GetMap).await);
    let (&trio, info) = map.trios.first_key_value().unwrap();
    let node = info.members[0].node;
    act_as(&cluster, workstation, async |rpc, council| {
        council.learn(&map);
        let session = SessionId { node: rpc.host().node(), incarnation: 1 };
        let chunk = ChunkRef { id: ChunkId { session, ino: Ino::ROOT, seq: 0 }, trio, len: LEN };
        let image = make_image(chunk, &[Bytes::from(vec![7; LEN as usize])]);
        let put = PutChunk { chunk, epoch: info.epoch };
        rpc.call_with(node, &put, image, PATIENCE).await.unwrap().0.unwrap();
    });
    let options = Options { leak_after: Duration::ZERO, quick: true };
    let report = act_as(&cluster, operator, async |rpc, council| {
        baton_fsck::check(&rpc, &council, &options, &|_| {}).await.unwrap()
    });
    assert_eq!(report.problems, [Problem::Leak { node, bytes: LEN.into() }]);
}
