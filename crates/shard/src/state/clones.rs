//! Clones of a snapshot's inodes, and grafting them into the tree.
//!
//! Until it has a name, a clone is an orphan whose `tail` says how far it has been filled.

use baton_wire::{
    Errno, Ino,
    feed::Action,
    fs::{Attr, Caller, Kind, Piece, Timestamp},
    restore::{FIRST_VERSION, Graft, Source},
    shard::Detail,
    snapshot::Part,
};
use serde::{Deserialize, Serialize};

use super::{
    change::{Evidence, Receipt},
    draft::{Draft, Footprint, Halt},
    extents::Splice,
    inode::Inode,
    namespace, reclaim,
    records::Space,
    steps::Step,
};

const WHOLE: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cloning {
    pub snapshot: u64,
    pub original: Ino,
    pub clone: Option<Ino>,
    pub now: Timestamp,
    pub cut_max: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grafting {
    pub graft: Graft,
    pub now: Timestamp,
    pub evidence: Evidence,
    /// What the leader recalled for.
    pub cleared: Footprint,
}

impl Inode {
    pub fn lacks_extents(&self) -> bool {
        self.attr.is_unnamed_clone() && self.tail != WHOLE
    }
}

/// The receipt has the clone.
pub fn make(draft: &mut Draft, cloning: Cloning) {
    let outcome = cloning.clone.map_or_else(|| begin(draft, cloning), Ok);
    let outcome = outcome.and_then(|ino| fill(draft, cloning, ino));
    if outcome.is_err() {
        draft.discard();
    }
    draft.outcome.receipt =
        Some(Receipt::bare(outcome.map(|attr| Detail::Made { attr, write: None })));
}

fn begin(
    draft: &mut Draft,
    Cloning { snapshot, original, now, .. }: Cloning,
) -> Result<Ino, Errno> {
    let (past, ino) =
        (draft.records.read_past(snapshot, original, &Part::Xattrs)?, draft.new_ino());
    let Attr { kind, mode, uid, gid, rdev, size, atime, mtime, has_xattrs, .. } = past.attr;
    let mut inode = Inode::new(ino, kind, mode, Caller { uid, gid }, now);
    inode.attr = Attr { nlink: 0, rdev, size, atime, mtime, has_xattrs, ..inode.attr };
    if has_xattrs {
        draft.put(Space::Xattrs.of(ino), &past.xattrs);
    }
    draft.add(inode);
    Ok(ino)
}

/// The snapshot names each of these chunks as this entry is applied, so none can be garbage (I7).
fn fill(draft: &mut Draft, cloning: Cloning, ino: Ino) -> Result<Attr, Errno> {
    let (records, inode) = (draft.records, draft.load(ino)?);
    let attr = inode.attr;
    if inode.lacks_extents() {
        let page =
            records.read_past(cloning.snapshot, cloning.original, &Part::Content(inode.tail))?;
        let cut = if page.next.is_none() { page.cut } else { Vec::new() };
        // Only a snapshot's cut may leave one: the next page would not wait for it.
        draft.cut_max = if cut.is_empty() { usize::MAX } else { cloning.cut_max };
        let pieces = page.extents.into_iter().map(Piece::Data).chain(cut).collect();
        draft.amend(ino)?.tail = page.next.unwrap_or(WHOLE);
        draft.splice(Splice { ino, size: u64::MAX, pieces });
        reclaim::enqueue_orphan(draft, ino)?;
    }
    Ok(attr)
}

/// See [`Step::Adopt`].
pub fn adopt(draft: &mut Draft, ino: Ino, links: u32, place: (Ino, u64)) -> Result<(), Errno> {
    let inode = draft.load(ino)?;
    let is_dir = inode.attr.kind == Kind::Dir;
    let is_as_expected =
        inode.attr.version == FIRST_VERSION + u64::from(links) && inode.attr.nlink == links;
    if !is_as_expected || inode.lacks_extents() || is_dir && links > 0 {
        return Err(Errno::STALE);
    }
    let inode = draft.modify(ino)?;
    (inode.attr.nlink, inode.place, inode.tail) = (links + 1, Some(place), inode.attr.size);
    if is_dir {
        (inode.attr.nlink, inode.attr.parent) = (2, place.0);
    }
    reclaim::dequeue_orphan(draft, ino)
}

pub fn apply_graft(draft: &mut Draft, Grafting { graft, now, evidence, cleared }: &Grafting) {
    draft.now = *now;
    if run_graft(draft, graft, evidence).is_err() || !cleared.covers(&draft.footprint) {
        return draft.discard();
    }
    draft.outcome.receipt = Some(Receipt::bare(Ok(Detail::Done)));
}

/// It changes nothing if it has been done already.
pub fn run_graft(draft: &mut Draft, graft: &Graft, evidence: &Evidence) -> Result<(), Halt> {
    let Graft { dir, name, entry, source, dir_mtime } = graft.clone();
    if let Some(mtime) = dir_mtime
        && draft.load(dir)?.attr.mtime != mtime
    {
        return Err(Errno::STALE.into());
    }
    match draft.entry(dir, &name)? {
        Some(found) if found == entry => return Ok(()),
        Some(_) => return Err(Errno::EXIST.into()),
        None => {}
    }
    let (ino, place) = (entry.ino, (dir, name.cookie()));
    let project = draft.load(dir)?.inner_project();
    match &source {
        Source::Links(_) => draft.note_name(Action::Restore, (dir, &name), entry),
        Source::Name(old) => draft.note_rename(dir, old, &name, entry),
    }
    let mut steps = match source {
        Source::Links(links) => vec![Step::Adopt { ino, links, place, project }],
        Source::Name(old) if draft.entry(dir, &old)? != Some(entry) => {
            return Err(Errno::NOENT.into());
        }
        Source::Name(old) => vec![
            Step::Move {
                ino,
                to: place,
                owner: None,
                project,
                from: draft.records.link(dir, old.cookie()),
            },
            Step::Bind { dir, name: old, was: Some(entry), to: None, project },
        ],
    };
    steps.push(Step::Bind { dir, name, was: None, to: Some(entry), project });
    namespace::carry_out(draft, evidence, steps)?;
    if let Some(mtime) = dir_mtime {
        draft.modify(dir)?.attr.mtime = mtime;
    }
    Ok(())
}
