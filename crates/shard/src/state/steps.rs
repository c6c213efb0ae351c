//! The steps that every change to the namespace is made of. Each concerns one inode, and so one
//! shard. A change within a shard and a transaction between several run the very same steps.

use baton_wire::{
    Errno, Ino, ProjectId, ShardId, Since,
    fs::{Attr, Caller, Data, Entry, Kind, Name},
    premise::Premise,
    token::Token,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    attributes, clones,
    draft::{Draft, Halt, Stall, verdict},
    events::{Event, Note},
    inode::Inode,
    links::{self, Link},
    reclaim,
    records::{Space, Xattrs},
};

/// Stands for the lock on directory moves where an inode is expected. No inode has this number.
pub const MOVE_LOCK: Ino = Ino(0);

const LINK_MAX: u32 = i32::MAX as u32;

/// `owner`, where there is one, is the user that the inode must belong to: the sticky bit's rule.
/// `project` is that of what is in the directory which has, or gets, the name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Makes an inode with one link.
    Bear { shard: ShardId, seed: Seed },
    /// Changes what a name means. If `was` equals `to`, it only checks.
    Bind {
        dir: Ino,
        name: Name,
        was: Option<Entry>,
        to: Option<Entry>,
        #[serde(with = "Since::<7>")]
        project: ProjectId,
    },
    /// Counts one more name.
    Link {
        ino: Ino,
        #[serde(with = "Since::<7>")]
        project: ProjectId,
        #[serde(with = "Since::<8>")]
        link: Link,
    },
    /// Counts one name fewer. A directory must be empty.
    Unlink {
        ino: Ino,
        owner: Option<u32>,
        #[serde(with = "Since::<8>")]
        link: Link,
    },
    /// Notes that the inode is now named in that directory, at that cookie.
    Move {
        ino: Ino,
        to: (Ino, u64),
        owner: Option<u32>,
        #[serde(with = "Since::<7>")]
        project: ProjectId,
        #[serde(with = "Since::<8>")]
        from: Link,
    },
    /// Does nothing, but only one transaction in the cluster can have it prepared.
    LockMoves,
    /// Counts one more name of a whole clone, which has had `links` and no other change.
    Adopt {
        ino: Ino,
        links: u32,
        place: (Ino, u64),
        #[serde(with = "Since::<7>")]
        project: ProjectId,
    },
    /// Only checks. It goes with a change to a name in that directory, whose claim holds off any `chmod`.
    Require(Premise),
    /// From level 9: puts an event in the feed of its directory's shard.
    Tell(Box<Event>),
}

/// A new inode, after it has inherited from its directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed {
    pub kind: Kind,
    pub mode: u16,
    pub owner: Caller,
    pub rdev: u32,
    /// Its directory, and its name's cookie.
    pub place: (Ino, u64),
    pub target: Bytes,
    pub xattrs: Xattrs,
    #[serde(with = "Since::<6>")]
    pub project: ProjectId,
}

impl Step {
    pub fn shard(&self) -> ShardId {
        match self {
            Self::Bear { shard, .. } => *shard,
            Self::Bind { dir: ino, .. }
            | Self::Link { ino, .. }
            | Self::Unlink { ino, .. }
            | Self::Adopt { ino, .. }
            | Self::Move { ino, .. } => ino.shard(),
            Self::Require(premise) => premise.ino.shard(),
            Self::Tell(event) => event.shard(),
            Self::LockMoves => MOVE_LOCK.shard(),
        }
    }

    /// What the step holds while it is prepared: an inode, or in it the name with that cookie.
    pub fn claim(&self) -> Option<(Ino, Option<u64>)> {
        match self {
            Self::Bear { .. } | Self::Require(_) | Self::Tell(_) => None,
            Self::Bind { dir, name, .. } => Some((*dir, Some(name.cookie()))),
            Self::Link { ino, .. }
            | Self::Unlink { ino, .. }
            | Self::Adopt { ino, .. }
            | Self::Move { ino, .. } => Some((*ino, None)),
            Self::LockMoves => Some((MOVE_LOCK, None)),
        }
    }
}

/// Runs steps in order. Gives the attributes of the inode that they made or linked, if any.
pub fn run(draft: &mut Draft, steps: &[Step]) -> Result<Result<Option<Attr>, Errno>, Stall> {
    // A failure counts only if everything that the plan assumed is true, so all is checked first.
    for step in steps {
        let _fails_again_below = verdict(check(draft, step))?;
    }
    verdict(steps.iter().try_fold(None, |made, step| Ok(perform(draft, step)?.or(made))))
}

fn check(draft: &mut Draft, step: &Step) -> Result<(), Halt> {
    match step {
        Step::Bind { dir, name, was, .. } if draft.entry(*dir, name)? != *was => {
            Err(Stall::Stale.into())
        }
        Step::Bind { dir, project, .. } if draft.load(*dir)?.inner_project() != *project => {
            Err(Stall::Stale.into())
        }
        Step::Link { ino, .. }
        | Step::Unlink { ino, .. }
        | Step::Adopt { ino, .. }
        | Step::Move { ino, .. } => draft.inode(*ino).map(drop),
        Step::LockMoves if draft.records.has(Space::MoveLock.key()) => {
            Err(Stall::Claimed(MOVE_LOCK).into())
        }
        _ => Ok(()),
    }
}

fn perform(draft: &mut Draft, step: &Step) -> Result<Option<Attr>, Halt> {
    match step {
        Step::Bear { seed, .. } => return Ok(Some(bear(draft, seed))),
        Step::Link { ino, project, link: new } => {
            let attr = link(draft, *ino)?;
            links::put(draft, *ino, *new, *new, *project)?;
            draft.note_link(*ino, *new, true)?;
            return Ok(Some(attr));
        }
        Step::Bind { dir, name, was, to, .. } => bind(draft, *dir, name, *was, *to)?,
        Step::Unlink { ino, owner, link } => {
            unlink(draft, *ino, *owner)?;
            draft.note_if_directory(*ino);
            links::remove(draft, *ino, *link)?;
            draft.note_link(*ino, *link, false)?;
        }
        Step::Move { ino, to, owner, project, from } => {
            check_owner(draft.load(*ino)?, *owner)?;
            links::put(draft, *ino, *from, Some(*to), *project)?;
            draft.note_if_directory(*ino);
            let inode = draft.modify(*ino)?;
            inode.links.lost += u64::from(from.is_some());
            inode.place = Some(*to);
            if inode.attr.kind == Kind::Dir {
                inode.attr.parent = to.0;
            }
        }
        Step::Adopt { ino, links, place, project } => {
            clones::adopt(draft, *ino, *links, *place)?;
            let link = draft.records.link(place.0, place.1);
            links::put(draft, *ino, link, link, *project)?;
        }
        Step::Require(premise) => attributes::check_premise(draft, premise)?,
        Step::Tell(event) => draft.note(Note::Event((**event).clone())),
        Step::LockMoves => {}
    }
    Ok(None)
}

fn bear(draft: &mut Draft, seed: &Seed) -> Attr {
    let ino = draft.new_ino();
    let mut inode = Inode::new(ino, seed.kind, seed.mode, seed.owner, draft.now);
    (inode.place, inode.project) = (Some(seed.place), seed.project);
    match seed.kind {
        Kind::Dir => inode.attr.parent = seed.place.0,
        Kind::CharDevice | Kind::BlockDevice => inode.attr.rdev = seed.rdev,
        Kind::Symlink => {
            let len = seed.target.len() as u64;
            (inode.attr.size, inode.attr.allocated, inode.inline, inode.parts) = (len, len, len, 1);
            draft.put(Space::Extent.of(ino).and(0), &Data::Inline(seed.target.clone()));
        }
        Kind::File | Kind::Fifo | Kind::Socket => {}
    }
    if !seed.xattrs.is_empty() {
        inode.attr.has_xattrs = true;
        draft.put(Space::Xattrs.of(ino), &seed.xattrs);
    }
    let attr = inode.attr;
    draft.add(inode);
    attr
}

fn bind(
    draft: &mut Draft,
    dir: Ino,
    name: &Name,
    was: Option<Entry>,
    to: Option<Entry>,
) -> Result<(), Errno> {
    name.check()?;
    let attr = draft.load(dir)?.attr;
    if attr.kind != Kind::Dir {
        return Err(Errno::NOTDIR);
    }
    if attr.nlink == 0 {
        return Err(Errno::NOENT);
    }
    // A rename between two names of one file changes nothing. But its sender's kernel still moves one
    // name's lifetime to the other, so it must come to hold both as after any rename.
    draft.footprint.change(Token::Name(dir, name.clone()));
    if was == to {
        draft.amend(dir)?.promise = None;
        return Ok(());
    }
    // Two names with one cookie would make listings skip one. The odds are 2^-63 a pair.
    if was.is_none() && draft.records.slot(dir, name).is_some() {
        return Err(Errno::NOSPC);
    }
    let is_dir = |entry: Option<Entry>| u32::from(entry.is_some_and(|e| e.kind == Kind::Dir));
    let inode = draft.modify_content(dir, draft.now)?;
    inode.parts = (inode.parts + u64::from(to.is_some())).saturating_sub(was.is_some().into());
    inode.attr.nlink = inode.attr.nlink.saturating_add(is_dir(to)) - is_dir(was);
    was.inspect(|was| draft.note_unbinding(dir, name, *was));
    let key = Space::Entry.of(dir).and(name.cookie());
    match to {
        Some(entry) => draft.put(key, &(name, entry)),
        None => draft.delete(key),
    }
    Ok(())
}

fn link(draft: &mut Draft, ino: Ino) -> Result<Attr, Errno> {
    let attr = &mut draft.modify(ino)?.attr;
    match attr.nlink {
        _ if attr.kind == Kind::Dir => return Err(Errno::PERM),
        0 => return Err(Errno::NOENT),
        LINK_MAX.. => return Err(Errno::MLINK),
        _ => attr.nlink += 1,
    }
    let attr = *attr;
    draft.footprint.relinked.push(ino);
    Ok(attr)
}

fn unlink(draft: &mut Draft, ino: Ino, owner: Option<u32>) -> Result<(), Errno> {
    let inode = draft.modify(ino)?;
    check_owner(inode, owner)?;
    inode.attr.nlink = match inode.attr.kind {
        Kind::Dir if inode.parts > 0 => return Err(Errno::NOTEMPTY),
        Kind::Dir => 0,
        _ => inode.attr.nlink.saturating_sub(1),
    };
    if inode.attr.nlink == 0 {
        reclaim::enqueue_orphan(draft, ino)?;
    }
    draft.footprint.relinked.push(ino);
    Ok(())
}

fn check_owner(inode: &Inode, owner: Option<u32>) -> Result<(), Errno> {
    if owner.is_some_and(|uid| uid != inode.attr.uid) { Err(Errno::PERM) } else { Ok(()) }
}
