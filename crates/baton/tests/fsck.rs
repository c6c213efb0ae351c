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
use redb::{Database, Key, ReadableTable, TableDefinition, TableHandle, WriteTransaction};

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

/// Replaces bytes in a stopped node's state file. redb does it, so that its own checksums fit too.
fn forge(cluster: &Cluster, node: usize, old: &[u8], new: &[u8]) {
    let (path, bare) = (state_file(cluster, node), cluster.dir().join("bare.redb"));
    let file = fs::read(&path).unwrap();
    let runs = Vec::from_iter(file.chunks((RUN + 1) * PAGE).map(|run| &run[PAGE..]));
    fs::write(&bare, runs.concat()).unwrap();

    let database = Database::open(&bare).unwrap();
    let mut transaction = database.begin_write().unwrap();
    transaction.set_quick_repair(true);
    let names = Vec::from_iter(transaction.list_tables().unwrap().map(|it| it.name().to_owned()));
    let replace_in = |name: &String| match name.as_str() {
        "tables" => 0,
        "manifest" => replace::<u32>(&transaction, name, old, new),
        _ => replace::<&[u8]>(&transaction, name, old, new),
    };
    assert!(names.iter().map(replace_in).sum::<usize>() > 0, "node {node} has no such record");
    transaction.commit().unwrap();
    drop(database);

    let mut file = Vec::new();
    for (run, pages) in fs::read(bare).unwrap().chunks(RUN * PAGE).enumerate() {
        let crc = |(index, page)| crc32c::crc32c_append((run * RUN + index) as u32, page);
        file.extend(pages.chunks(PAGE).enumerate().map(crc).flat_map(u32::to_le_bytes));
        file.resize(file.len().next_multiple_of(PAGE), 0);
        file.extend(pages);
    }
    // In place of the header's CRC.
    let pages = (file.len() / PAGE) as u32;
    file[..size_of::<u32>()].copy_from_slice(&pages.to_le_bytes());
    fs::write(path, file).unwrap();
}

/// Gives the number of the table's values that had those bytes.
fn replace<K: Key + 'static>(
    within: &WriteTransaction,
    name: &str,
    old: &[u8],
    new: &[u8],
) -> usize {
    let mut table = within.open_table(TableDefinition::<K, &[u8]>::new(name)).unwrap();
    let mut forged = Vec::new();
    for (key, value) in table.iter().unwrap().map(Result::unwrap) {
        if let Some(at) = find(value.value(), old) {
            let mut value = value.value().to_vec();
            value[at..][..old.len()].copy_from_slice(new);
            forged.push((K::as_bytes(&key.value()).as_ref().to_vec(), value));
        }
    }
    for (key, value) in &forged {
        table.insert(K::from_bytes(key), &value[..]).unwrap();
    }
    forged.len()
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
        let put = PutChunk { chunk, epoch: info.epoch, may_overdraw: false };
        rpc.call_with(node, &put, image, PATIENCE).await.unwrap().0.unwrap();
    });
    let options = Options { leak_after: Duration::ZERO, quick: true };
    let report = act_as(&cluster, operator, async |rpc, council| {
        baton_fsck::check(&rpc, &council, &options, &|_| {}).await.unwrap()
    });
    assert_eq!(report.problems, [Problem::Leak { node, bytes: LEN.into() }]);
}
