//! Making the kernel rename an open file, as another node has. Its links in `/proc` show the kernel's name.
//!
//! A lookup would only give the file a second name. So a thread of ours makes the rename, as for `exchanges`.

use std::rc::Rc;

use baton_fuse_proto::request::{Node, Request};
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Entry, Kind, Name},
    token::FileRename,
};
use rustix::fs::RenameFlags;

use crate::{Caches, node_id::nodes::Place};

/// One of the two names in such a rename.
pub struct Side {
    place: Place,
    /// What our thread is to find there.
    meaning: Option<Ino>,
    is_shown: bool,
}

impl Side {
    fn is_at(&self, place: (Node, &Name)) -> bool {
        (self.place.0, &self.place.1) == place
    }
}

impl Caches {
    /// Whether a program may have the file open by this name.
    pub fn is_open_as(&self, ino: Ino, (dir, name): &(Ino, Name)) -> bool {
        let place = (self.own_node(*dir), name);
        self.with_inode(ino, |it| it.handles > 0 && it.aliases.may_have(place)) == Some(true)
    }

    /// It must be run to its end, and for one rename of a file at a time.
    pub async fn repeat_rename(&self, ino: Ino, FileRename { names, swapped, .. }: FileRename) {
        let [from, to] = names.map(|(dir, name)| (self.own_node(dir), name));
        let way = |(dir, name): &Place| Some((self.path_of(*dir)?, name.clone()));
        let (Some(old), Some(new)) = (way(&from), way(&to)) else { return };
        // The rename would take the new name from whoever has found it already.
        if self.with_inode(ino, |it| it.aliases.has((to.0, &to.1))) != Some(false)
            || [&from, &to].iter().any(|(dir, name)| self.tenant((*dir, name)).is_some())
        {
            return;
        }
        let side = |(place, meaning)| Side { place, meaning, is_shown: false };
        self.file_renames.borrow_mut().insert(ino, [(from, Some(ino)), (to, swapped)].map(side));
        // No program may leave a whiteout, so a daemon that takes over from us refuses that.
        let how = swapped.map_or(RenameFlags::WHITEOUT, |_| RenameFlags::EXCHANGE);
        self.door.rename_alone(ino.into(), [old, new], how).1.await;
        self.file_renames.borrow_mut().remove(&ino);
    }

    /// A program is told of this name, which none of these renames may then take from it.
    pub(crate) fn call_off_renames_of(&self, place: (Node, &Name)) {
        self.file_renames.borrow_mut().retain(|_, sides| !sides.iter().any(|it| it.is_at(place)));
    }

    fn with_sides<T>(&self, thread: u32, action: impl FnOnce(&mut [Side; 2]) -> T) -> Option<T> {
        let file = self.ino_of(self.door.renamed_by(thread)?);
        self.file_renames.borrow_mut().get_mut(&file).map(action)
    }

    pub fn repeats_rename(&self, thread: u32) -> bool {
        self.with_sides(thread, |_| ()).is_some()
    }

    /// What that thread's lookup is to find. The error is one for which the kernel drops no name.
    pub fn show_file(&self, request: &Request, name: &Name) -> Result<Option<Ino>, Errno> {
        let show = |sides: &mut [Side; 2]| {
            let side = sides.iter_mut().find(|it| it.is_at((request.node, name)))?;
            side.is_shown = true;
            Some(side.meaning)
        };
        self.with_sides(request.pid, show).flatten().ok_or(Errno::NOMEM)
    }

    /// What to answer that lookup with, so that no shard need be asked. The kernel discards these attributes,
    /// as it does a peek's. It counts the reference. `None` if no handle keeps the kernel's inode.
    pub fn peek_at_open_file(&self, ino: Ino) -> Option<Attr> {
        let attr = self.with_inode(ino, |it| {
            (it.handles > 0).then(|| Attr { size: it.size_for_knock(), ..*it.told() })
        })??;
        self.device.drop_attr(ino.into());
        self.looked_up(ino.into(), &attr);
        Some(self.as_counted(&attr))
    }

    /// Serves that thread's rename. Await nothing between this and the reply.
    pub fn rename_file(
        self: &Rc<Self>,
        request: &Request,
        places: [(Node, &Name); 2],
    ) -> Result<(), Errno> {
        let entry = |ino| Entry { ino, kind: Kind::File };
        let shown =
            |sides: &mut [Side; 2]| sides.each_ref().map(|it| it.is_shown.then_some(it.meaning));
        // If a name had a lifetime, we cannot tell what was found. The second try asks about both.
        let Some([Some(Some(moved)), Some(swapped)]) = self.with_sides(request.pid, shown) else {
            return Err(Errno::STALE);
        };
        self.rename_aliases(
            swapped.into_iter().chain([moved]).collect(),
            places,
            swapped.is_some(),
        );
        self.renamed(request, places, entry(moved), swapped.map(entry));
        Ok(())
    }
}
