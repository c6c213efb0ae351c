//! An inode and its parts as a snapshot has them, and the inodes that differ between two.

use baton_wire::{
    Errno, Ino,
    fs::{Data, Entry, Extent, Kind, Name},
    snapshot::{Changed, Child, Part, Past},
};
use bytes::Bytes;

use super::{
    eras::timeless,
    records::{Key, Records, Space},
};

const LIFESPANS_MAX: usize = 512;
const CHILDREN_MAX: usize = 256;
/// Each may carry inline bytes.
const EXTENTS_MAX: usize = 64;
/// A page ends once it has this many of those.
pub(super) const INLINE_MAX: u64 = 1 << 20;

impl Records<'_> {
    /// The shard must have logged the snapshot's number.
    pub fn read_past(self, snapshot: u64, ino: Ino, part: &Part) -> Result<Past, Errno> {
        self.check_kept(snapshot)?;
        let then = self.at(snapshot);
        let inode = then.inode(ino).filter(|it| it.attr.nlink > 0).ok_or(Errno::STALE)?;
        let (xattrs, children, extents, cut, next) = Default::default();
        let last_named_in = inode.place.map(|(dir, _)| dir);
        let mut past = Past {
            attr: timeless(inode.attr),
            last_named_in,
            xattrs,
            children,
            extents,
            cut,
            next,
        };
        let child = |(name, entry): (Name, Entry)| {
            let inode = (entry.ino.shard() == ino.shard()).then(|| then.inode(entry.ino));
            Child { name, entry, attr: inode.flatten().map(|it| timeless(it.attr)) }
        };
        match part {
            Part::Nothing => {}
            Part::Xattrs => past.xattrs = then.xattrs(&inode),
            Part::Child(_) | Part::Children(_) if inode.attr.kind != Kind::Dir => {
                return Err(Errno::NOTDIR);
            }
            Part::Child(name) => {
                past.children.extend(then.entry(ino, name).map(|it| child((name.clone(), it))));
            }
            Part::Children(from) => {
                let (page, next) = self.page_in(snapshot, (Space::Entry, ino), *from, CHILDREN_MAX);
                past.children = page.into_iter().map(|(_, named)| child(named)).collect();
                past.next = next;
            }
            Part::Content(from) => {
                (past.extents, past.next) = self.extents_in(snapshot, ino, *from);
                let (cut, _) = self.page_in(snapshot, (Space::Cut, ino), 0, usize::MAX);
                past.cut = cut.into_iter().map(|(_, piece)| piece).collect();
            }
        }
        Ok(past)
    }

    /// The shard must have logged both numbers.
    pub fn changed_between(self, old: u64, new: u64, from: &[u8]) -> Result<Changed, Errno> {
        self.check_kept(old).and(self.check_kept(new))?;
        let all = Space::Lifespan.key();
        let after = Some(Key::stored(from)).filter(|it| Space::Lifespan.contains(*it));
        let ended =
            self.scan::<()>(after.map_or(all.and(old), Key::next), all.and(new), LIFESPANS_MAX);
        let is_wanted = |key: &Key| key.number(1) < old && key.number(2) == Space::Inode as u64;
        let inos = ended.iter().map(|it| it.0).filter(is_wanted).map(|key| Ino(key.number(3)));
        let next = ended.get(LIFESPANS_MAX - 1).map(|it| Bytes::copy_from_slice(it.0.as_slice()));
        // A late commit, or a step of a cut, makes a new record that programs cannot tell from the old.
        let version =
            |snapshot, ino| self.at(snapshot).inode(ino).map(|it| timeless(it.attr).version);
        let inos = inos.filter(|ino| version(old, *ino) != version(new, *ino));
        Ok(Changed { inos: inos.collect(), next })
    }

    fn check_kept(self, snapshot: u64) -> Result<(), Errno> {
        self.snapshots().binary_search(&snapshot).map(drop).map_err(|_| Errno::STALE)
    }

    fn extents_in(self, snapshot: u64, ino: Ino, from: u64) -> (Vec<Extent>, Option<u64>) {
        let (page, next) = self.page_in::<Data>(snapshot, (Space::Extent, ino), from, EXTENTS_MAX);
        let (mut extents, mut inline) = (Vec::new(), 0);
        for (offset, data) in page {
            if inline >= INLINE_MAX {
                return (extents, Some(offset));
            }
            inline += data.inline_size();
            extents.push(Extent { offset, data });
        }
        (extents, next)
    }
}
