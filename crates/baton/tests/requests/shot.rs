//! The kernel's requests for a tenth of a task of `baton bench shot`, by kind, with default settings.
//!
//! The benchmark runs for a time, beside a publisher, so no two of its runs make the same calls. These are fixed.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    thread,
};

use crate::{OWNER, SETTLE, STRANGER, TRIES, act_as, common::Cluster, give_to_owner};

const STATS: usize = 200;
const TILES: usize = 20;
const COLD_FILES: usize = 2;
const TEXTURES: usize = 20;
const TILE: usize = 64 << 10;
const SCENE_SIZE: usize = 256 << 10;
const COLD_SIZE: usize = 32 << 10;
const FRAME_SIZE: usize = 1 << 20;

/// The most requests of each kind: for the files' owner, and for a user who owns nothing. No other kind may come.
/// One task of `TRIES` must keep to them all. A slow one outlasts lifetimes, which adds `LOOKUP` and `GETATTR`.
const BOUNDS: &[(&str, u64, u64)] = &[
    ("LOOKUP", 8, 8),
    ("GETATTR", 16, 16),
    ("GETXATTR", 2, 16),
    ("OPEN", 24, 24),
    ("CREATE", 1, 1),
    ("READ", 4, 4),
    ("WRITE", 4, 4),
    ("FLUSH", 25, 25),
    ("RELEASE", 25, 25),
    ("RENAME", 1, 1),
    ("FORGET", 4, 4),
];

type Counts = BTreeMap<String, u64>;

fn texture(number: usize) -> PathBuf {
    let number = number % TEXTURES;
    format!("assets/show{}/seq/asset{}/texture{number}.tx", number % 2, number % 4).into()
}

fn cold_file(number: usize) -> PathBuf {
    format!("archive/reel/plate{number}.dat").into()
}

fn populate(top: &Path) {
    let put = |path: &Path, size: usize| {
        let path = top.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let dirs = path.ancestors().skip(1).take_while(|dir| dir.starts_with(top));
        dirs.for_each(|dir| give_to_owner(dir, 0o777));
        fs::write(&path, vec![7; size]).unwrap();
        give_to_owner(&path, 0o666);
    };
    (0..TEXTURES).for_each(|number| put(&texture(number), 2 * TILE));
    (0..TRIES * COLD_FILES).for_each(|number| put(&cold_file(number), COLD_SIZE));
    put("scenes/scene.usd".as_ref(), SCENE_SIZE);
    put("frames/first.exr".as_ref(), 0);
    put("manifest".as_ref(), 0);
}

fn task(top: &Path, serial: usize) {
    for stat in 0..STATS {
        let path = top.join(texture(stat / 10 + stat));
        if stat % 10 < 3 {
            assert!(!path.with_extension("override").try_exists().unwrap());
        } else {
            assert_eq!(fs::metadata(path).unwrap().len(), 2 * TILE as u64);
        }
    }
    assert_eq!(fs::read(top.join("scenes/scene.usd")).unwrap().len(), SCENE_SIZE);
    for tile in 0..TILES {
        let file = File::open(top.join(texture(tile))).unwrap();
        file.read_exact_at(&mut [0; TILE], (tile % 2 * TILE) as u64).unwrap();
    }
    for file in serial * COLD_FILES..(serial + 1) * COLD_FILES {
        assert_eq!(fs::read(top.join(cold_file(file))).unwrap().len(), COLD_SIZE);
    }
    let frame = top.join(format!("frames/{serial}.exr"));
    let draft = frame.with_extension("tmp");
    File::create_new(&draft).unwrap().write_all(&vec![9; FRAME_SIZE]).unwrap();
    fs::rename(draft, frame).unwrap();
    File::options().append(true).open(top.join("manifest")).unwrap().write_all(b"done\n").unwrap();
}

/// `None` if the mount is too slow to answer.
fn totals(cluster: &Cluster) -> Option<Counts> {
    let report = cluster.sh("baton explain --recent --json || true");
    let mut report: serde_json::Value = serde_json::from_str(&report).ok()?;
    Some(serde_json::from_value(report["totals"].take()).unwrap())
}

fn assert_within_bounds(user: u32) {
    let cluster = Cluster::up();
    give_to_owner(&cluster.mount(1), 0o755);
    populate(&cluster.mount(1).join("run"));
    thread::sleep(SETTLE);
    let bound = |kind: &str| {
        let row = BOUNDS.iter().find(|row| row.0 == kind);
        row.map_or(0, |&(_, owner, stranger)| if user == OWNER { owner } else { stranger })
    };
    let mut excesses = Vec::new();
    for serial in 0..TRIES {
        let before = totals(&cluster);
        act_as(user);
        task(&cluster.mount(0).join("run"), serial);
        act_as(0);
        let Some((before, mut cost)) = before.zip(totals(&cluster)) else { continue };
        cost.iter_mut().for_each(|(kind, count)| *count -= before.get(kind).unwrap_or(&0));
        println!("task {serial}: {cost:?}");
        assert!(cost["RENAME"] > 0, "the mount counts its requests");
        cost.retain(|kind, count| *count > bound(kind));
        if cost.is_empty() {
            return;
        }
        excesses.push(cost);
    }
    let closest = excesses.into_iter().min_by_key(|it| (it.len(), it.values().sum::<u64>()));
    let over = closest.expect("the mount never told its totals").into_iter();
    let over =
        over.map(|(kind, count)| format!("\n{count} {kind}, and the bound is {}", bound(&kind)));
    panic!("the best task had{}", over.collect::<String>());
}

#[test]
fn a_task_costs_a_user_who_owns_nothing_no_more_requests_than_their_bounds() {
    assert_within_bounds(STRANGER);
}

#[test]
fn a_task_costs_the_owner_no_more_requests_than_their_bounds() {
    assert_within_bounds(OWNER);
}
