//! The receiver against a model of a tree, which changes at random while the receiver is killed between any two actions.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::fs::{MetadataExt, symlink},
};

use baton_wire::fs::{Kind, Timestamp};
use fastrand::Rng;
use tempfile::TempDir;

use super::*;
use crate::{
    protocol::{Body, Have, Put},
    record::{self, Listing, Record, Run},
};

const BLOCK: u64 = 4096;
const ROOT: Id = Id { ino: 1, ..Id::TOP };

/// A file's bytes are those of its runs' origins.
#[derive(Clone)]
struct Tree {
    inodes: BTreeMap<Id, Record>,
    names: BTreeMap<(Id, &'static str), Id>,
    clock: u64,
}

/// By path: the bytes, the mtime, and the first path of the same inode.
type Picture = BTreeMap<PathBuf, (Vec<u8>, i64, PathBuf)>;

fn bytes_of(record: &Record) -> Vec<u8> {
    let mut bytes = vec![0; record.size as usize];
    for run in &record.runs {
        bytes[run.offset as usize..][..run.len as usize].fill(run.origin as u8 | 1);
    }
    bytes
}

impl Tree {
    fn new() -> Self {
        Self { inodes: [(ROOT, Record::default())].into(), names: BTreeMap::new(), clock: 1 }
    }

    fn paths(&self) -> BTreeMap<PathBuf, Id> {
        let (mut paths, mut waiting) = (BTreeMap::new(), vec![(PathBuf::new(), ROOT)]);
        while let Some((path, id)) = waiting.pop() {
            let entries = self.names.iter().filter(|it| it.0.0 == id);
            waiting.extend(entries.map(|((_, name), child)| (path.join(name), *child)));
            paths.insert(path, id);
        }
        paths
    }

    fn change(&mut self, rng: &mut Rng) {
        self.clock += 2;
        let paths = self.paths();
        let (path, &id) = rng.choice(&paths).unwrap();
        let (above, &dir) =
            rng.choice(Vec::from_iter(paths.iter().filter(|it| it.1.is_dir()))).unwrap();
        let place = (dir, rng.choice(["a", "b", "c", "d"]).unwrap());
        let old = self.names.iter().find(|it| it.1 == &id).map(|it| *it.0);
        match (rng.u8(..12), old) {
            (0..5, _) if rng.u8(..4) == 0 || !self.names.contains_key(&place) => {
                let new = Id::new(self.clock, if rng.bool() { Kind::Dir } else { Kind::File });
                self.inodes.insert(new, Record::default());
                self.names.insert(place, new);
                self.write(new, rng);
            }
            (5..7, Some(old)) if !above.starts_with(path) => {
                self.names.remove(&old);
                let other = self.names.insert(place, id);
                // An exchange.
                if let Some(other) = other.filter(|_| !path.starts_with(above.join(place.1))) {
                    self.names.insert(old, other);
                }
            }
            (7, _) if !id.is_dir() => drop(self.names.insert(place, id)),
            (8, Some(old)) if path.iter().count() > 1 => drop(self.names.remove(&old)),
            _ => self.write(id, rng),
        }
    }

    fn write(&mut self, id: Id, rng: &mut Rng) {
        let record = self.inodes.get_mut(&id).unwrap();
        record.attributes.mode = 0o700;
        record.attributes.mtime = Timestamp { secs: self.clock as i64, nanos: 0 };
        let writes = if record.size == 0 { 12 } else { rng.u8(..3) };
        for _ in (0..writes).filter(|_| !id.is_dir()) {
            let offset = rng.u64(..8) * BLOCK;
            record.runs.retain(|it| it.offset != offset);
            match rng.u8(..8) {
                0 => record.size = offset,
                1 => {}
                _ => {
                    record.runs.push(Run { offset, len: BLOCK as u32, origin: self.clock });
                    record.size = record.size.max(offset + BLOCK);
                }
            }
            record.runs.retain(|it| it.offset < record.size);
            record.runs.sort_by_key(|it| it.offset);
        }
    }

    fn picture(&self) -> Picture {
        let mut firsts = BTreeMap::new();
        let describe = |(path, id): (PathBuf, Id)| {
            let (record, first) = (&self.inodes[&id], firsts.entry(id).or_insert(path.clone()));
            (path, (bytes_of(record), record.attributes.mtime.secs, first.clone()))
        };
        self.paths().into_iter().map(describe).collect()
    }

    /// As a sender does that compares everything.
    fn stage(&self, vault: &Vault, snapshot: u64, keeps: bool) {
        self.stage_but(vault, pass(snapshot, keeps), &[]);
    }

    /// These files cannot be copied.
    fn stage_but(&self, vault: &Vault, pass: Pass, failed: &[(Id, String)]) {
        vault.begin(pass).unwrap();
        vault.list(Id::TOP, Record::default(), vec![(Name(TREE.into()), ROOT)]).unwrap();
        for id in BTreeSet::from_iter(self.paths().into_values()) {
            let record = self.inodes[&id].clone();
            if id.is_dir() {
                let entries = self.names.iter().filter(|it| it.0.0 == id);
                let listing: Listing = entries.map(|(it, id)| (Name(it.1.into()), *id)).collect();
                vault.list(id, record, listing).unwrap();
                continue;
            }
            let (body, ranges) = match vault.compare(id).unwrap() {
                _ if failed.iter().any(|it| it.0 == id) => continue,
                Have::Staged => continue,
                Have::Older(old) if old == record => continue,
                Have::Older(old) => {
                    (Body::Changes, record::without(&record.data(), &record.shared_with(&old)))
                }
                _ => (Body::Whole, record.data()),
            };
            let bytes = Bytes::from(bytes_of(&record));
            let writes =
                ranges.iter().map(|it| (it.start, bytes.slice(it.start as usize..it.end as usize)));
            vault
                .put(Put {
                    id,
                    is_first: true,
                    writes: writes.collect(),
                    last: Some((record, body)),
                })
                .unwrap();
        }
    }
}

fn pass(snapshot: u64, keeps: bool) -> Pass {
    Pass { snapshot, name: String::new(), time: snapshot.to_string(), history: 0, keeps }
}

fn picture_of(root: &Path) -> Picture {
    let (mut picture, mut firsts) = (Picture::new(), BTreeMap::new());
    let mut waiting = BTreeSet::from_iter(root.exists().then(PathBuf::new));
    while let Some(path) = waiting.pop_first() {
        let (real, found) = (root.join(&path), root.join(&path).symlink_metadata().unwrap());
        if found.is_dir() {
            waiting.extend(real.read_dir().unwrap().map(|it| path.join(it.unwrap().file_name())));
        }
        let first = firsts.entry(found.ino()).or_insert(path.clone()).clone();
        picture.insert(path, (fs::read(real).unwrap_or_default(), found.mtime(), first));
    }
    picture
}

/// In memory, since each pass syncs the whole file system.
fn destination() -> TempDir {
    TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap()
}

fn source(path: &str) -> Source {
    Source { cluster: "one".into(), path: path.into() }
}

fn open(dir: &TempDir) -> Vault {
    Vault::open(dir.path(), Some(&source("/"))).unwrap()
}

fn contents(picture: Picture) -> BTreeSet<Vec<u8>> {
    picture.into_values().map(|it| it.0).chain([Vec::new()]).collect()
}

#[test]
fn the_copy_follows_any_changes_and_shows_no_torn_file_wherever_it_is_killed() {
    for seed in 0..12 {
        let (mut rng, dir, mut tree) = (Rng::with_seed(seed), destination(), Tree::new());
        let (mut vault, copy) = (open(&dir), dir.path().join(TREE));
        for snapshot in 0..25 {
            let (before, keeps) = (tree.clone(), snapshot % 5 == 4);
            (0..rng.u8(1..30)).for_each(|_| tree.change(&mut rng));
            let mut versions = contents(before.picture());
            versions.extend(contents(tree.picture()));
            tree.stage(&vault, snapshot, keeps);
            if rng.bool() {
                // What no checkpoint has noted is staged again.
                let _ = rng.bool().then(|| vault.checkpoint().unwrap());
                drop(vault);
                vault = open(&dir);
                tree.stage(&vault, snapshot, keeps);
            }
            vault.fuse.store(rng.i64(0..20), Ordering::Relaxed);
            let (mut outcome, mut fuse) = (vault.commit(&[], false), 0);
            while let Err(error) = outcome {
                assert_eq!(error.to_string(), "killed", "{error:#}");
                assert!(contents(picture_of(&copy)).is_subset(&versions), "{seed}, {snapshot}");
                drop(vault);
                (vault, fuse) = (open(&dir), fuse + rng.i64(1..9));
                vault.fuse.store(fuse, Ordering::Relaxed);
                outcome = vault.apply();
            }
            vault.fuse.store(i64::MAX, Ordering::Relaxed);
            assert_eq!(outcome.unwrap().faults.first, [""; 0], "{seed}, {snapshot}");
            assert!(picture_of(&copy) == tree.picture(), "{seed}, {snapshot}");
            let kept = dir.path().join(KEPT);
            if keeps {
                let mut all = contents(picture_of(&kept));
                all.extend(contents(tree.picture()));
                assert!(contents(before.picture()).is_subset(&all), "{seed}, {snapshot}");
                let _ = fs::remove_dir_all(&kept);
            }
            assert!(!kept.exists(), "{seed}, {snapshot}");
        }
    }
}

#[test]
fn what_others_put_in_the_copy_is_kept_and_their_links_are_not_followed() {
    for seed in 0..40 {
        let (mut rng, dir, mut tree) = (Rng::with_seed(seed), destination(), Tree::new());
        let (vault, outside, copy) = (open(&dir), destination(), dir.path().join(TREE));
        ["a", "b", "c", "d"].iter().for_each(|it| fs::write(outside.path().join(it), it).unwrap());
        let untouched = picture_of(outside.path());
        (0..60).for_each(|_| tree.change(&mut rng));
        tree.stage(&vault, 1, false);
        vault.commit(&[], false).unwrap();

        let mut paths = Vec::from_iter(tree.paths().into_keys().skip(1).map(|it| copy.join(it)));
        rng.shuffle(&mut paths);
        paths.truncate(2);
        // The deeper one first.
        paths.sort_by(|one, other| other.cmp(one));
        for (number, path) in paths.iter().enumerate() {
            fs::remove_file(path).or_else(|_| fs::remove_dir_all(path)).unwrap();
            if number == 0 { symlink(outside.path(), path) } else { fs::write(path, "theirs") }
                .unwrap();
        }
        (0..30).for_each(|_| tree.change(&mut rng));
        tree.stage(&vault, 2, false);
        vault.commit(&[], false).unwrap();
        assert_eq!(vault.audit().unwrap().faults.first, [""; 0], "{seed}");
        tree.stage(&vault, 3, false);
        assert_eq!(vault.commit(&[], false).unwrap().faults.first, [""; 0], "{seed}");

        assert!(picture_of(&copy) == tree.picture(), "{seed}");
        assert!(picture_of(outside.path()) == untouched, "{seed}");
        let kept = contents(picture_of(&dir.path().join(KEPT)));
        assert!(paths.len() < 2 || kept.contains(&b"theirs"[..]), "{seed}");
    }
}

#[test]
fn a_reason_to_keep_that_comes_with_the_commit_keeps_what_would_be_patched() {
    for seed in 0..20 {
        let (mut rng, dir, mut tree) = (Rng::with_seed(seed), destination(), Tree::new());
        let vault = open(&dir);
        (0..40).for_each(|_| tree.change(&mut rng));
        tree.stage(&vault, 1, false);
        vault.commit(&[], false).unwrap();
        let before = contents(tree.picture());
        (0..30).for_each(|_| tree.change(&mut rng));
        tree.stage(&vault, 2, false);
        assert_eq!(vault.commit(&[], true).unwrap().faults.first, [""; 0], "{seed}");
        assert!(picture_of(&dir.path().join(TREE)) == tree.picture(), "{seed}");
        assert!(before.is_subset(&contents(picture_of(dir.path()))), "{seed}");
    }
}

/// A tree, and a vault that has it.
fn mirrored(rng: &mut Rng) -> (Tree, TempDir, Vault) {
    let (dir, mut tree) = (destination(), Tree::new());
    let vault = open(&dir);
    (0..60).for_each(|_| tree.change(rng));
    tree.stage(&vault, 1, false);
    vault.commit(&[], false).unwrap();
    (tree, dir, vault)
}

/// What an operator can find.
fn contents_of_vault(dir: &TempDir) -> BTreeSet<Vec<u8>> {
    let [copy, kept] = [TREE, KEPT].map(|it| contents(picture_of(&dir.path().join(it))));
    &copy | &kept
}

#[test]
fn a_file_outlives_any_step_that_the_vault_refuses_wherever_it_is_killed() {
    use plan::Action;
    let refusals: [fn(&Action) -> bool; 3] = [
        |it| matches!(it, Action::Hold(_)),
        |it| matches!(it, Action::Place { .. }),
        |it| matches!(it, Action::Hold(id) | Action::Place { id, .. } if id.ino % 4 == 1),
    ];
    for (seed, refuses) in (0..90).zip(refusals.into_iter().cycle()) {
        let mut rng = Rng::with_seed(seed);
        let (mut tree, dir, mut vault) = mirrored(&mut rng);
        let before = tree.clone();
        (0..30).for_each(|_| tree.change(&mut rng));
        tree.stage(&vault, 2, false);
        let mut fuse = rng.i64(0..40);
        vault.refuses.set(refuses).unwrap();
        vault.fuse.store(fuse, Ordering::Relaxed);
        let mut outcome = vault.commit(&[], false);
        while let Err(error) = outcome {
            assert_eq!(error.to_string(), "killed", "{error:#}");
            drop(vault);
            (vault, fuse) = (open(&dir), fuse + 5);
            vault.refuses.set(refuses).unwrap();
            vault.fuse.store(fuse, Ordering::Relaxed);
            outcome = vault.apply();
        }
        let (found, had) =
            (contents_of_vault(&dir), BTreeSet::from_iter(before.paths().into_values()));
        for id in tree.paths().into_values().filter(|it| had.contains(it)) {
            let versions = [&before, &tree].map(|it| bytes_of(&it.inodes[&id]));
            assert!(versions.iter().any(|it| found.contains(it)), "{seed}, {id:?}");
        }
    }
}

#[test]
fn what_the_tree_may_have_lost_is_kept_however_many_passes_it_takes_to_replace_it() {
    for seed in 0..40 {
        let mut rng = Rng::with_seed(seed);
        let (mut tree, dir, vault) = mirrored(&mut rng);
        let before = contents(tree.picture());
        (0..40).for_each(|_| tree.change(&mut rng));
        let files = BTreeSet::from_iter(tree.paths().into_values().filter(|it| !it.is_dir()));
        let was_changed = |id: &Id| {
            vault
                .index
                .view()
                .unwrap()
                .held(*id)
                .unwrap()
                .is_none_or(|it| it.record != tree.inodes[id])
        };
        let mut failed =
            Vec::from_iter(files.into_iter().filter(was_changed).map(|it| (it, String::new())));
        for snapshot in 2..6 {
            failed.retain(|_| snapshot < 5 && rng.u8(..4) > 0);
            tree.stage_but(&vault, pass(snapshot, snapshot == 2), &failed);
            vault.commit(&failed, false).unwrap();
        }
        assert!(picture_of(&dir.path().join(TREE)) == tree.picture(), "{seed}");
        assert!(before.is_subset(&contents_of_vault(&dir)), "{seed}");
        assert_eq!(vault.index.view().unwrap().doubted().unwrap(), [].into());
    }
}

#[test]
fn a_pass_takes_over_from_one_that_was_cut_short_only_the_files_that_are_still_so() {
    let mut carried = 0;
    for seed in 0..40 {
        let mut rng = Rng::with_seed(seed);
        let (mut tree, dir, mut vault) = mirrored(&mut rng);
        for snapshot in 2..5 {
            let mut earlier = tree.clone();
            (0..20).for_each(|_| earlier.change(&mut rng));
            earlier.stage(&vault, snapshot, false);
            let _ = rng.bool().then(|| vault.checkpoint().unwrap());
            drop(vault);
            // The tree goes on from there, or all of that is undone.
            tree = if rng.u8(..4) == 0 {
                Tree { clock: earlier.clock, ..tree }
            } else {
                earlier.clone()
            };
            (0..10).for_each(|_| tree.change(&mut rng));
            vault = open(&dir);
            let (bucket, slot) =
                vault.staging.slot(*rng.choice(earlier.inodes.keys()).unwrap(), "");
            bucket.remove(&slot).unwrap();
            let changed = earlier.inodes.iter().filter(|it| tree.inodes.get(it.0) != Some(it.1));
            vault
                .carry_over(pass(snapshot + 1, false), changed.map(|it| it.0.ino).collect())
                .unwrap();
            carried += tree
                .inodes
                .keys()
                .filter(|it| vault.index.view().unwrap().is_staged(**it).unwrap())
                .count();
            tree.stage(&vault, snapshot + 1, false);
            assert_eq!(vault.commit(&[], false).unwrap().faults.first, [""; 0], "{seed}");
            assert!(picture_of(&dir.path().join(TREE)) == tree.picture(), "{seed}");
        }
    }
    assert!(carried > 100, "{carried}");
}

#[test]
fn a_copy_whose_steps_have_stopped_is_read_right() {
    let mut waiting = 0;
    for seed in 0..20 {
        let (mut rng, dir, mut tree) = (Rng::with_seed(seed), destination(), Tree::new());
        let vault = open(&dir);
        (0..40).for_each(|_| tree.change(&mut rng));
        tree.stage(&vault, 1, false);
        vault.commit(&[], false).unwrap();
        let before = tree.clone();
        (0..30).for_each(|_| tree.change(&mut rng));
        tree.stage(&vault, 2, false);
        let mut fuse = 0;
        vault.fuse.store(fuse, Ordering::Relaxed);
        let mut outcome = vault.commit(&[], false);
        while outcome.is_err() {
            let files = tree.paths().into_iter().filter(|it| !it.1.is_dir());
            for (path, id) in files.filter(|_| vault.is_giving().unwrap()) {
                let record = &tree.inodes[&id];
                match vault.read(id, 0, record.size as u32) {
                    Ok(bytes) => {
                        assert!(bytes == bytes_of(record), "{seed}");
                        waiting += u32::from(!dir.path().join(TREE).join(path).exists());
                    }
                    // Only one that is changed in place may fail.
                    Err(_) => assert_ne!(&before.inodes[&id], record, "{seed}"),
                }
            }
            fuse += 2;
            vault.fuse.store(fuse, Ordering::Relaxed);
            outcome = vault.apply();
        }
    }
    assert!(waiting > 0);
}

#[test]
fn a_receiver_waits_for_the_index_of_one_that_is_dying() {
    let dir = destination();
    let Vault { claim, index, .. } = open(&dir);
    drop(claim);
    thread::scope(|threads| {
        let next = threads.spawn(|| open(&dir));
        // Time for it to give up, if it does not wait. A slow start cannot fail the test.
        thread::sleep(Duration::from_millis(300));
        drop(index);
        next.join().unwrap();
    });
}

#[test]
fn only_an_empty_directory_or_the_same_trees_mirror_is_taken() {
    let dir = destination();
    let refusal = |path: &Path, source: Option<&Source>| {
        format!("{:#}", claim::resolve(path).and_then(|it| Vault::open(&it, source)).err().unwrap())
    };
    let (ours, theirs) = (source("/"), Source { cluster: "other".into(), ..source("/") });
    assert!(refusal(dir.path(), None).contains("no mirror there"));
    assert!(refusal(&dir.path().join("disk/farm"), Some(&ours)).contains("is its disk mounted"));
    fs::write(dir.path().join("thesis"), "mine").unwrap();
    assert!(refusal(dir.path(), Some(&ours)).contains("not empty"));
    assert_eq!(dir.path().read_dir().unwrap().count(), 1);

    fs::remove_file(dir.path().join("thesis")).unwrap();
    fs::create_dir(dir.path().join("lost+found")).unwrap();
    drop(open(&dir));
    assert!(refusal(dir.path(), Some(&theirs)).contains("of / in another cluster"));
    assert!(refusal(dir.path(), Some(&source("/show"))).contains("of / in this cluster"));
}

/// A mirror outlives releases. If this fails, raise `FORMAT`, and go on reading the old one.
#[test]
fn what_the_index_stores_keeps_its_layout() {
    let (time, xattrs) = (|secs| Timestamp { secs, nanos: 9 }, vec![("k".into(), "v".into())]);
    let attributes =
        record::Attributes { mode: 1, uid: 2, gid: 3, atime: time(4), mtime: time(5), xattrs };
    let runs = vec![Run { offset: 6, len: 7, origin: 8 }];
    let record = Record { attributes, rdev: 10, target: "t".into(), size: 11, runs };
    let stamp = Stamp { file_type: 12, size: 13, mtime: (14, 15) };
    let held = Held { record, stamp, packed: Some("p".into()) };
    let listing: Listing = vec![(Name("n".into()), Id::new(16, Kind::Symlink))];
    assert_eq!(
        protocol::encode(&(held, listing)),
        b"\x01\x02\x03\x08\x09\x0a\x09\x01\x01k\x01v\x0a\x01t\x0b\x01\x06\x07\x08\
          \x0c\x0d\x1c\x0f\x01\x01p\x01\x01n\x10\x02"
    );
}

#[test]
fn fuzz_frames_of_a_mirror() {
    let mut example = Vec::new();
    let listing = vec![(Name(TREE.into()), ROOT)];
    let request = Request::List { id: ROOT, record: Record::default(), listing };
    protocol::write_frame(&mut example, 1, &protocol::encode(&request)).unwrap();
    baton_fuzz::fuzz(&[example], 5_000, |mut bytes| {
        if let Ok((_, body)) = protocol::read_frame(&mut bytes) {
            baton_fuzz::values!(&body => Request, Found, Opened, Have, Outcome, Held);
        }
    });
}
