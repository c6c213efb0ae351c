//! The paths that differ between two snapshots.
//!
//! Each shard lists the inodes whose old versions it has kept, which are just those that changed. A new
//! file shows as a change of its directory. The trees are then compared only along the ways to those.

use std::{cell::RefCell, collections::BTreeMap};

use baton_host::{Map, Set};
use baton_wire::{
    Errno, Ino, ShardId,
    fs::{Entry, Kind},
    snapshot::{ListChanged, Part},
};
use bytes::Bytes;

use crate::{
    Frozen, Reader,
    walk::{Descent, walk},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listing {
    Differences,
    /// What a tool needs to bring a copy up to date. A directory that is gone, or is no longer one, is
    /// listed without its contents. A file is listed under all its names or none, or they would be split.
    ForMirror,
}

struct Diff<'a> {
    reader: &'a Reader,
    snapshots: [u64; 2],
    listing: Listing,
    changed: Set<Ino>,
    /// The directories that lead to a changed inode in the later snapshot.
    ways: RefCell<Set<Ino>>,
    /// The files to list under every name, with how many each has in the later snapshot.
    links: RefCell<Map<Ino, u32>>,
}

/// A path, and for each snapshot what it means and the way to its directory.
type Pair = (Vec<u8>, ([Option<Entry>; 2], [Descent; 2]));

impl Reader {
    /// Each path that is in only one of them, or whose inode differs in any way. They are in order, and
    /// start from the root, whose own is `.`.
    pub async fn diff(
        &self,
        one: u64,
        other: u64,
        listing: Listing,
    ) -> Result<Vec<Vec<u8>>, Errno> {
        let snapshots = [one.min(other), one.max(other)];
        let (changed, (ways, links)) = (self.changed(snapshots).await?, Default::default());
        let diff = Diff { reader: self, snapshots, listing, changed, ways, links };
        walk(diff.changed.iter().copied().collect(), async |ino| diff.mark_way_to(ino).await)
            .await?;
        // An inode remembers only one of its names.
        let mut paths = match diff.compare(|dir| diff.ways.borrow().contains(&dir)).await? {
            (paths, true) => paths,
            (_, false) => diff.compare(|_| true).await?.0,
        };
        // A deleted snapshot must not pass for one that lacks some inodes.
        self.stat(Frozen::root_of(snapshots[1])).await?;
        paths.sort_unstable();
        Ok(paths)
    }

    /// The inodes that the first snapshot has, and that the second lacks or has otherwise.
    pub async fn changed(&self, [old, new]: [u64; 2]) -> Result<Set<Ino>, Errno> {
        let changed = RefCell::new(Set::default());
        let list = async |(shard, from): (ShardId, Bytes)| {
            let page = self.ask_leader(shard, &ListChanged { shard, old, new, from }).await??;
            changed.borrow_mut().extend(page.inos);
            Ok(Vec::from_iter(page.next.map(|next| (shard, next))))
        };
        let firsts = self.map.get().shards.keys().map(|shard| (*shard, Bytes::new())).collect();
        walk(firsts, list).await?;
        Ok(changed.into_inner())
    }
}

impl Diff<'_> {
    /// Gives its directory, unless the way to that has been marked.
    async fn mark_way_to(&self, ino: Ino) -> Result<Vec<Ino>, Errno> {
        let past =
            match self.reader.ask(Frozen { snapshot: self.snapshots[1], ino }, Part::Nothing).await
            {
                Err(Errno::STALE) => return Ok(Vec::new()),
                past => past?,
            };
        if past.attr.kind != Kind::Dir {
            self.links.borrow_mut().insert(ino, past.attr.nlink);
        }
        Ok(Vec::from_iter(past.last_named_in.filter(|dir| self.ways.borrow_mut().insert(*dir))))
    }

    /// Enters an unchanged directory only if `leads_on`. Also says whether it listed every name in `links`.
    async fn compare(&self, leads_on: impl Fn(Ino) -> bool) -> Result<(Vec<Vec<u8>>, bool), Errno> {
        let (paths, met) = (RefCell::new(Vec::new()), RefCell::<Map<Ino, u32>>::default());
        let visit = async |(path, ([old, new], descents)): Pair| {
            let linked = new.filter(|it| self.links.borrow().contains_key(&it.ino));
            if let Some(file) = linked {
                *met.borrow_mut().entry(file.ino).or_default() += 1;
            }
            let differs = old != new
                || linked.is_some()
                || new.is_some_and(|it| self.changed.contains(&it.ino));
            if differs {
                paths.borrow_mut().push(if path.is_empty() { b".".into() } else { path.clone() });
            }
            let goes_below = match new.filter(|it| it.kind == Kind::Dir) {
                Some(dir) => differs || leads_on(dir.ino),
                None => self.listing == Listing::Differences,
            };
            match goes_below {
                true => self.pair_children(&path, [old, new], descents).await,
                false => Ok(Vec::new()),
            }
        };
        let root = Some(Entry { ino: Ino::ROOT, kind: Kind::Dir });
        walk(vec![(Vec::new(), ([root; 2], Default::default()))], visit).await?;
        Ok((paths.into_inner(), met.into_inner() == *self.links.borrow()))
    }

    async fn pair_children(
        &self,
        path: &[u8],
        entries: [Option<Entry>; 2],
        descents: [Descent; 2],
    ) -> Result<Vec<Pair>, Errno> {
        let mut pairs = BTreeMap::<Vec<u8>, ([_; 2], [_; 2])>::new();
        for (side, (entry, snapshot)) in entries.into_iter().zip(self.snapshots).enumerate() {
            let Some(Entry { ino, kind: Kind::Dir }) = entry else { continue };
            let (dir, descent) = (Frozen { snapshot, ino }, descents[side].enter(ino)?);
            for child in self.reader.children(dir).await? {
                let slash: &[u8] = if path.is_empty() { b"" } else { b"/" };
                let (pair, below) = pairs.entry([path, slash, &child.name.0].concat()).or_default();
                (pair[side], below[side]) = (Some(child.entry), descent);
                let is_new_name = pair[0] != pair[side] && child.entry.kind != Kind::Dir;
                if is_new_name
                    && self.listing == Listing::ForMirror
                    && let names @ 2.. = self.reader.attr_of(dir, &child).await?.nlink
                {
                    self.links.borrow_mut().insert(child.entry.ino, names);
                }
            }
        }
        Ok(pairs.into_iter().collect())
    }
}
