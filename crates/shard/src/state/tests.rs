//! The state machine on its own: file contents against a byte array, and rules that need no leader.

mod backlog;
mod bounds;
mod forgetting;
mod fuzz;
mod golden;
mod heirs;
mod owners;
mod serving;
mod snapshots;

use std::collections::BTreeSet;

use baton_wire::{
    Errno, Level, NodeId, SessionId, TrioId, decode, encode,
    fs::{ChunkRef, Data, Extent, Name, NewInode, SetAttr, XattrMode},
    shard::{Change, Detail},
};
use bytes::Bytes;
use proptest::prelude::*;

use super::{change::Evidence, sessions::Expired, *};

const SESSION: SessionId = SessionId { node: NodeId(1), incarnation: 1 };
const CUT_MAX: usize = 2;
const ROOT_USER: Caller = Caller { uid: 0, gid: 0 };

/// A shard whose log commits at once, and whose wall clock stands still.
struct Shard {
    table: Table,
    index: u64,
}

impl Shard {
    fn new() -> Self {
        let mut shard = Self { table: Table::in_memory(), index: 0 };
        shard.apply(Command::MakeRoot { now: Timestamp::default() });
        shard
    }

    fn records(&self) -> Records<'_> {
        Records::of(&self.table)
    }

    fn inode(&self, ino: Ino) -> Inode {
        self.records().inode(ino).unwrap()
    }

    fn apply(&mut self, command: Command) -> Outcome {
        self.index += 1;
        ShardMachine(ShardId(0)).apply(&self.table, self.index, command)
    }

    fn rehearse(&self, change: Change) -> Box<Order> {
        let (now, cleared, evidence) = (
            Default::default(),
            Default::default(),
            Evidence { cut_max: CUT_MAX, ..Evidence::default() },
        );
        let seq = self.index;
        let order = Order {
            premises: Vec::new(),
            user: None,
            session: SESSION,
            seq,
            done_below: 0,
            abandoned_below: 0,
            now,
            change,
            evidence,
            cleared,
            calm: None,
            promises: Default::default(),
        };
        let mut draft = Draft::new(self.records(), ShardId(0), self.index + 1);
        let _apply_decides = change::run(&mut draft, &order);
        Box::new(Order { cleared: draft.footprint, ..order })
    }

    fn change(&mut self, change: Change) -> Result<Detail, Errno> {
        let receipt = self.apply(Command::Change(self.rehearse(change))).receipt;
        self.finish_cuts();
        receipt.unwrap().outcome
    }

    fn finish_cuts(&mut self) {
        while let Some(ino) = self.records().next_cut(Ino::ROOT) {
            self.apply(Command::Cut { ino, limit: CUT_MAX });
        }
    }

    fn make(&mut self, dir: Ino, label: &str, kind: Kind, caller: Caller) -> Ino {
        let inode =
            NewInode { kind, mode: 0o777, umask: 0o022, rdev: 0, target: "t".into(), caller };
        match self.change(Change::Create {
            dir,
            name: name(label),
            inode,
            write: false,
            reserved: None,
        }) {
            Ok(Detail::Made { attr, .. }) => attr.ino,
            other => panic!("{other:?}"),
        }
    }

    fn chmod(&mut self, ino: Ino, mode: u16) {
        let set = SetAttr { mode: Some(mode), ..SetAttr::default() };
        self.change(Change::SetAttr { ino, set }).unwrap();
    }

    /// Reads through layouts. Byte `i` of a chunk is its sequence number plus `i`.
    fn read(&self, ino: Ino) -> Vec<Option<u8>> {
        let inode = self.inode(ino);
        let (mut bytes, mut from) = (vec![None; inode.attr.size as usize], 0);
        while from < inode.attr.size {
            let layout = self.records().layout(&inode, from, 1);
            layout.extents.iter().for_each(|extent| lay(&mut bytes, extent));
            from = layout.to;
        }
        bytes
    }
}

fn name(label: &str) -> Name {
    Name::new(label.as_bytes()).unwrap()
}

fn unlink(label: &str, caller: Caller) -> Change {
    Change::Remove { dir: Ino::ROOT, name: name(label), directory: false, victim: None, caller }
}

fn lay(file: &mut Vec<Option<u8>>, extent: &Extent) {
    file.resize(file.len().max(extent.end() as usize), None);
    for (i, byte) in file[extent.offset as usize..extent.end() as usize].iter_mut().enumerate() {
        *byte = Some(match &extent.data {
            Data::Inline(bytes) => bytes[i],
            Data::Chunk { chunk, skip, .. } => (chunk.id.seq as usize + *skip as usize + i) as u8,
        });
    }
}

#[derive(Clone, Debug)]
enum Edit {
    /// Offset, length, and whether it is inline.
    Write(Vec<(u64, u32, bool)>),
    Append(u32, bool),
    Punch(u64, u64),
    Truncate(u64),
}

fn edit() -> impl Strategy<Value = Edit> {
    let (offset, len) = (|| 0..8000u64, || prop_oneof![1..20u32, 1..3000u32]);
    prop_oneof![
        4 => prop::collection::vec((offset(), len(), any::<bool>()), 1..4).prop_map(Edit::Write),
        3 => (len(), any::<bool>()).prop_map(|(len, inline)| Edit::Append(len, inline)),
        1 => (offset(), len()).prop_map(|(from, len)| Edit::Punch(from, from + u64::from(len))),
        1 => offset().prop_map(Edit::Truncate),
    ]
}

/// Applies an edit to the model, and gives the change that does the same.
fn model(file: &mut Vec<Option<u8>>, chunks: &mut Vec<ChunkId>, ino: Ino, edit: Edit) -> Change {
    let mut write = |file: &mut Vec<_>, offset, len: u32, inline| {
        let id = ChunkId { session: SESSION, seq: chunks.len() as u64, ino };
        let data = if inline {
            Data::Inline((0..len).map(|i| (offset + u64::from(i * len)) as u8).collect())
        } else {
            chunks.push(id);
            Data::whole(ChunkRef { id, trio: TrioId(0), len })
        };
        let extent = Extent { offset, data };
        lay(file, &extent);
        extent
    };
    match edit {
        Edit::Write(runs) => {
            let extents = runs.into_iter().map(|(at, len, i)| write(file, at, len, i)).collect();
            Change::Write {
                ino,
                extents,
                mtime: Timestamp::default(),
                times: None,
                token: None,
                release: false,
                strip: Default::default(),
                claim: None,
            }
        }
        Edit::Append(len, inline) => Change::Append {
            ino,
            data: write(file, file.len() as u64, len, inline).data,
            strip: Default::default(),
        },
        Edit::Punch(from, to) => {
            file.iter_mut().take(to as usize).skip(from as usize).for_each(|byte| *byte = None);
            Change::Punch { ino, from, to, strip: Default::default() }
        }
        Edit::Truncate(size) => {
            file.resize(size as usize, None);
            Change::SetAttr { ino, set: SetAttr { size: Some(size), ..SetAttr::default() } }
        }
    }
}

proptest! {
    #[test]
    fn contents_match_a_byte_array_and_garbage_is_exact(edits in prop::collection::vec(edit(), 1..60)) {
        let mut shard = Shard::new();
        let ino = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
        let (mut file, mut chunks) = (Vec::new(), Vec::new());
        for edit in edits {
            let before = shard.inode(ino).attr;
            shard.change(model(&mut file, &mut chunks, ino, edit)).unwrap();
            let after = shard.inode(ino).attr;
            prop_assert!(after.mtime > before.mtime);
            prop_assert_eq!(after.content_version, before.content_version + 1);
            prop_assert_eq!(after.allocated as usize, file.iter().flatten().count());
        }
        prop_assert!(shard.read(ino) == file);

        let extents = shard.records().extents(ino, 0, u64::MAX, usize::MAX);
        prop_assert_eq!(shard.inode(ino).parts as usize, extents.len());
        let mut unnamed: BTreeSet<_> = chunks.into_iter().collect();
        for extent in extents {
            if let Data::Chunk { chunk, .. } = extent.data {
                unnamed.remove(&chunk.id);
            }
        }
        let garbage = shard.records().garbage(u64::MAX, usize::MAX);
        prop_assert_eq!(garbage.iter().map(|g| g.chunk).collect::<BTreeSet<_>>(), unnamed);
    }

    /// Damages well-formed changes a few bytes at a time, which reaches further than noise would.
    #[test]
    fn no_request_makes_apply_panic(
        requests in prop::collection::vec((edit(), prop::collection::vec(any::<(usize, u8)>(), 1..4)), 1..60),
    ) {
        let mut shard = Shard::new();
        let ino = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
        for (edit, damage) in requests {
            let mut bytes = encode(&model(&mut Vec::new(), &mut Vec::new(), ino, edit));
            bytes.resize(bytes.len().max(64), 1);
            damage.into_iter().for_each(|(at, byte)| bytes[at % 24] = byte >> (at % 5));
            if let Ok(change) = decode(&bytes) {
                shard.apply(Command::Change(shard.rehearse(change)));
            }
        }
        prop_assert!(!shard.table.is_poisoned());
    }
}

/// Replicas apply an entry at different times, and so perhaps with different releases.
#[test]
fn a_buffered_write_in_a_log_of_format_4_still_gets_the_leaders_ctime() {
    let mut shard = Shard::new();
    let ino = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
    let Ok(Detail::Acquired(Some(token))) = shard.change(Change::Acquire { ino }) else { panic!() };
    let [mtime, now] = [5, 7].map(|secs| Timestamp { secs, nanos: 0 });
    let extents = vec![Extent { offset: 0, data: Data::Inline("x".into()) }];
    let logged = encode(&(9u8, ino, extents, mtime, None::<()>, Some(token.number), true, 0u8));
    let order = Order { now, ..*shard.rehearse(Level::decode(&logged).unwrap()) };
    shard.apply(Command::Change(Box::new(order)));
    let attr = shard.inode(ino).attr;
    assert_eq!((attr.size, attr.mtime, attr.ctime, attr.content_version), (1, mtime, now, 2));
}

#[test]
fn a_change_that_touches_more_than_was_recalled_has_no_effect() {
    let mut shard = Shard::new();
    shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
    let early = Order { seq: 1000, ..*shard.rehearse(unlink("f", ROOT_USER)) };
    shard.change(unlink("f", ROOT_USER)).unwrap();
    let second = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
    assert!(shard.apply(Command::Change(Box::new(early))).receipt.is_none());
    assert_eq!(shard.inode(second).attr.nlink, 1);
}

#[test]
fn a_change_that_reaches_the_log_after_its_fence_has_no_effect() {
    let mut shard = Shard::new();
    let ino = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
    let order = shard.rehearse(unlink("f", ROOT_USER));
    shard.apply(Command::fence(1, vec![Expired { session: SESSION, number: 1 }], Vec::new()));
    assert!(shard.apply(Command::Change(order)).receipt.is_none());
    assert_eq!(shard.inode(ino).attr.nlink, 1);
}

#[test]
fn a_directory_other_than_the_expected_victim_is_not_removed() {
    let mut shard = Shard::new();
    let [x, y] = ["x", "y"].map(|label| shard.make(Ino::ROOT, label, Kind::Dir, ROOT_USER));
    let (dir, caller, mode) = (Ino::ROOT, ROOT_USER, baton_wire::fs::RenameMode::Replace);
    let rmdir = |victim| Change::Remove { dir, name: name("y"), directory: true, victim, caller };
    let rename_x = |to, victim| {
        let (name, to_name, cached) = (name("x"), name(to), [None; 2]);
        Change::Rename { dir, name, to_dir: dir, to_name, to_seq: 0, mode, victim, cached, caller }
    };
    assert_eq!(shard.change(rmdir(Some(x))), Err(Errno::STALE));
    for target in ["x", "y", "absent"] {
        assert_eq!(shard.change(rename_x(target, Some(x))), Err(Errno::STALE), "{target}");
    }
    assert!(shard.change(rename_x("y", Some(y))).is_ok());
    assert_eq!(shard.change(rmdir(Some(x))), Ok(Detail::Done));
}

#[test]
fn a_rename_that_expects_no_directory_moves_any_file_and_no_directory() {
    let mut shard = Shard::new();
    let (dir, caller, mode) = (Ino::ROOT, ROOT_USER, baton_wire::fs::RenameMode::Replace);
    let (victim, cached) = (None, [Some(baton_wire::shard::NO_DIRECTORY), None]);
    for (label, kind, error) in [("d", Kind::Dir, Some(Errno::STALE)), ("f", Kind::File, None)] {
        shard.make(dir, label, kind, caller);
        let (name, to_name, to_dir, to_seq) = (name(label), name("new"), dir, 0);
        let rename =
            Change::Rename { dir, name, to_dir, to_name, to_seq, mode, victim, cached, caller };
        assert_eq!(shard.change(rename).err(), error);
    }
}

#[test]
fn sticky_and_setgid_directories() {
    let mut shard = Shard::new();
    shard.chmod(Ino::ROOT, 0o3777);
    let (alice, bob) = (Caller { uid: 1, gid: 1 }, Caller { uid: 2, gid: 2 });
    let dir = shard.make(Ino::ROOT, "d", Kind::Dir, alice);
    assert_eq!((shard.inode(dir).attr.gid, shard.inode(dir).attr.mode), (0, 0o2755));
    shard.make(Ino::ROOT, "f", Kind::File, alice);
    assert_eq!(shard.change(unlink("f", bob)), Err(Errno::PERM));
    assert_eq!(shard.change(unlink("f", alice)), Ok(Detail::Done));
}

#[test]
fn a_bar_on_lists_is_lifted_only_by_a_later_map() {
    use baton_wire::{
        acl::{Acls, Stage},
        map::ClusterMap,
    };

    let mut shard = Shard::new();
    let rules = [1, 2, 4, 0x10, 0x20].into_iter().flat_map(|tag| [tag, 0, 7, 0, 9, 0, 0, 0]);
    let (name, value) = (acl::ACCESS.into(), Some([2, 0, 0, 0].into_iter().chain(rules).collect()));
    let set = Change::SetXattr { ino: Ino::ROOT, name, value, mode: XattrMode::Any, owner: None };
    let barred = Some(Errno::AGAIN);
    for (stage, epoch, error) in
        [(Stage::Barring, 2, barred), (Stage::Present, 1, barred), (Stage::Present, 3, None)]
    {
        let map =
            ClusterMap { acls: Acls { stage, epoch, ..Acls::default() }, ..Default::default() };
        shard.apply(Command::BarAcls(acl::Bar::of(&map)));
        assert_eq!(shard.change(set.clone()).err(), error);
    }
}

#[test]
fn a_default_acl_replaces_the_umask_and_its_mask_follows_chmod() {
    let acl = |owner, mask, other| -> Bytes {
        let rules = [(1, owner), (2, 7), (4, 5), (0x10, mask), (0x20, other)];
        let rules = rules.into_iter().flat_map(|(tag, bits)| [tag, 0, bits, 0, 9, 0, 0, 0]);
        [2, 0, 0, 0].into_iter().chain(rules).collect()
    };
    let mut shard = Shard::new();
    let (name, value) = ("system.posix_acl_default".into(), Some(acl(7, 7, 0)));
    shard
        .change(Change::SetXattr { ino: Ino::ROOT, name, value, mode: XattrMode::Any, owner: None })
        .unwrap();
    let ino = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
    assert_eq!(shard.inode(ino).attr.mode, 0o770);
    shard.chmod(ino, 0o644);
    let xattrs = shard.records().xattrs(&shard.inode(ino));
    assert_eq!(xattrs, [("system.posix_acl_access".into(), acl(6, 4, 4))]);
}

#[test]
fn one_appender_is_asked_to_compact_and_a_rewrite_voids_that() {
    let mut shard = Shard::new();
    let ino = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
    let append =
        Change::Append { ino, data: Data::Inline(vec![1; 1024].into()), strip: Default::default() };
    let asked: Vec<_> = (0..300)
        .filter_map(|_| match shard.change(append.clone()) {
            Ok(Detail::Appended { compact, .. }) => compact,
            other => panic!("{other:?}"),
        })
        .collect();
    assert_eq!(asked, [(0, 256 * 1024)]);

    let content_version = shard.inode(ino).attr.content_version;
    let compact = |seq| {
        let id = ChunkId { session: SESSION, seq, ino };
        let data = Data::whole(ChunkRef { id, trio: TrioId(0), len: 256 * 1024 });
        Change::Compact { ino, content_version, extent: Extent { offset: 0, data } }
    };
    shard.change(append).unwrap();
    shard.change(compact(1)).unwrap();
    assert_eq!(shard.inode(ino).inline, 45 * 1024);
    shard.change(Change::Punch { ino, from: 0, to: 1, strip: Default::default() }).unwrap();
    assert_eq!(shard.change(compact(2)), Err(Errno::AGAIN));
}

#[test]
fn a_compaction_does_not_keep_a_prepared_link_from_being_counted() {
    let mut shard = Shard::new();
    let ino = shard.make(Ino::ROOT, "log", Kind::File, ROOT_USER);
    for _ in 0..10 {
        let data = Data::Inline(vec![1; 2048].into());
        shard.change(Change::Append { ino, data, strip: Default::default() }).unwrap();
    }
    let txn = intents::TxnId { coordinator: ShardId(1), term: 1, number: 1 };
    let (project, link, now, cleared) = Default::default();
    let steps = vec![steps::Step::Link { ino, project, link }];
    let mut prepare = intents::Prepare { txn, session: SESSION, now, steps, cleared };
    let mut draft = Draft::new(shard.records(), ShardId(0), shard.index + 1);
    intents::weigh(&mut draft, &prepare).unwrap().unwrap();
    prepare.cleared = draft.footprint;
    let (id, len) = (ChunkId { session: SESSION, seq: 1, ino }, 10 * 2048);
    let extent = Extent { offset: 0, data: Data::whole(ChunkRef { id, trio: TrioId(0), len }) };
    let content_version = shard.inode(ino).attr.content_version;
    shard.apply(Command::Prepare(Box::new(prepare)));
    let commit = Some(shard.index);
    shard.apply(Command::Change(shard.rehearse(Change::Compact { ino, content_version, extent })));
    shard.apply(Command::Finish { txn, commit, expiry: 0 });
    assert_eq!(shard.inode(ino).attr.nlink, 2);
}

#[test]
fn deleting_everything_leaves_only_the_root_and_the_session() {
    let mut shard = Shard::new();
    let ino = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
    let mut chunks = Vec::new();
    for _ in 0..1000 {
        shard.change(model(&mut Vec::new(), &mut chunks, ino, Edit::Append(1, false))).unwrap();
    }
    shard.change(unlink("f", ROOT_USER)).unwrap();
    shard.apply(Command::Discard { inos: vec![ino] });
    while !shard.records().orphans((0, Ino(0)), 0, 1).is_empty() {
        shard.apply(Command::Reap { through: 0 });
    }
    let garbage = shard.records().garbage(u64::MAX, usize::MAX);
    assert_eq!(garbage.len(), 1000);
    shard.apply(Command::Collected { index: garbage[999].index, chunk: garbage[999].chunk });
    sessions::retire(shard.records(), SESSION, u64::MAX, 0);
    let mut keys = shard.table.range(&[], &[u8::MAX], usize::MAX);
    keys.retain(|(key, _)| key[..] != *records::Space::FeedHead.key().as_slice());
    assert_eq!(keys.len(), 2);
}

#[test]
fn a_file_takes_only_a_number_that_is_reserved_and_free() {
    let mut shard = Shard::new();
    let mut create = |label, reserved| {
        let (target, caller) = Default::default();
        let inode = NewInode { kind: Kind::File, mode: 0o644, umask: 0, rdev: 0, target, caller };
        let (dir, name) = (Ino::ROOT, name(label));
        shard.change(Change::Create { dir, name, inode, write: true, reserved }).map(|made| {
            let Detail::Made { write: Some(token), .. } = made else { panic!("{made:?}") };
            token
        })
    };
    let first = create("a", None).unwrap();
    let reserved = Ino::reserved_at(first.ino.shard(), first.number);
    assert_eq!(create("b", Some(reserved)).unwrap().ino, reserved);
    let unmade = Ino::made_at(first.ino.shard(), first.number + 1);
    let [future, foreign] =
        [(0, 1000), (1, 1)].map(|(shard, index)| Ino::reserved_at(ShardId(shard), index));
    for wrong in [reserved, first.ino, unmade, Ino::ROOT, future, foreign] {
        assert_eq!(create("c", Some(wrong)), Err(Errno::INVAL), "{wrong}");
    }
}

#[test]
fn a_session_is_released_although_its_node_has_expired_again() {
    let mut shard = Shard::new();
    let life = |incarnation| SessionId { incarnation, ..SESSION };
    // Each expiry settles only after the next has been logged.
    for incarnation in 1..=6 {
        let number = u64::from(incarnation);
        let sessions = vec![Expired { session: life(incarnation), number }];
        shard.apply(Command::fence(number, sessions, Vec::new()));
        shard.apply(Command::Settle { through: number - 1 });
        assert!(!shard.records().is_released(life(incarnation)), "released before it settled");
        assert!(shard.records().is_released(life(incarnation.saturating_sub(1))));
    }
}

#[test]
fn one_entry_overwrites_only_so_many_extents_and_the_rest_keep_their_chunks() {
    let mut shard = Shard::new();
    let ino = shard.make(Ino::ROOT, "f", Kind::File, ROOT_USER);
    let (mut file, mut chunks) = (Vec::new(), Vec::new());
    let riddle = Edit::Write((0..100).map(|n| (2 * n, 1, true)).collect());
    shard.change(model(&mut file, &mut chunks, ino, riddle)).unwrap();
    let write =
        model(&mut file, &mut chunks, ino, Edit::Write(vec![(0, 90, false), (80, 120, false)]));
    shard.apply(Command::Change(shard.rehearse(write)));
    assert!(shard.inode(ino).parts >= 100 - CUT_MAX as u64);
    assert!(chunks.iter().all(|chunk| shard.records().is_named(*chunk)));

    // If the file goes before the write is whole, so do they.
    shard.table.delete(records::Space::Inode.of(ino).as_slice());
    extents::shed(shard.records(), shard.index, ino, usize::MAX);
    shard.finish_cuts();
    assert_eq!(shard.records().garbage(u64::MAX, usize::MAX).len(), chunks.len());
}

#[test]
fn a_record_has_the_level_of_the_entry_that_wrote_it_and_from_6_on_a_birth() {
    let shard = Shard::new();
    let (key, index) = (records::Space::Calm.key(), shard.index + 1);
    let stored_after = |level: Level, command: Command| {
        shard.table.apply(&ShardMachine(ShardId(0)), index, &level.encode(&command)).unwrap();
        shard.table.get(key.as_slice()).unwrap_or_default()
    };
    stored_after(Level(5), Command::fence(3, Vec::new(), Vec::new()));
    assert_eq!(stored_after(Level(5), Command::Calm { through: 9 }), [9][..]);
    assert_eq!(Records::of(&shard.table).birth(key), Some(0));
    assert_eq!(stored_after(Level(6), Command::Calm { through: 9 }), [0x86, 0, 3, 9][..]);
    assert_eq!(Records::of(&shard.table).birth(key), Some(3));
}
