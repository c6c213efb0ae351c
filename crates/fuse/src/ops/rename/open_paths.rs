//! Keeping an open file's links in `/proc` right when another node renames it.
//!
//! The renamer pushes both names to the mounts that may have the file open, and each has its kernel repeat the rename.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_client::{Client, Renamed};
use baton_fuse_coherence::Need;
use baton_fuse_proto::{
    abi,
    request::{Node, Op, Request},
};
use baton_host::Map;
use baton_wire::{
    Errno, Ino,
    fs::{Entry, Kind, Name},
    timing::PUSH_LIMIT,
    token::{FileRename, Lasting},
};
use futures::{
    FutureExt,
    channel::oneshot,
    future::{Shared, join_all},
};

use super::parents::path_along;
use crate::ops::{Filesystem, Result};

/// After this, a mount that is itself waiting for others with a directory's lock lets the renamer go.
const GIVE_WAY_AFTER: Duration = Duration::from_millis(10);

type Followed = Shared<oneshot::Receiver<()>>;

#[derive(Default)]
pub(in crate::ops) struct OpenPaths {
    /// The number of each open file's last rename, and what ends when the kernel has followed that.
    last: RefCell<Map<Ino, (u64, Followed)>>,
    /// How many changes of ours are waiting for other mounts.
    announcing: Cell<usize>,
}

/// `None` if no other mount needs to hear of it as a rename of files.
pub fn pushes_for_rename<'a>(
    client: &'a Client,
    names: [(Ino, &Name); 2],
    Renamed { moved, other, is_watched }: Renamed,
    swapped: Option<Entry>,
) -> Option<impl Future + use<'a>> {
    if !is_watched && swapped.is_none()
        || other == Some(moved)
        || swapped.iter().chain([&moved]).any(|it| it.kind != Kind::File)
    {
        return None;
    }
    let [from, to] = names.map(|(dir, name)| (dir, name.clone()));
    let (number, swapped) = (client.rpc().host().random(), swapped.map(|it| it.ino));
    let push = |ino, names, swapped| {
        client.push(ino, Lasting::Renamed(Box::new(FileRename { number, names, swapped })))
    };
    let back = swapped.map(|ino| push(ino, [to.clone(), from.clone()], Some(moved.ino)));
    Some(join_all(back.into_iter().chain([push(moved.ino, [from, to], swapped)])))
}

impl Filesystem {
    /// Has other mounts follow our own rename of files, before it is answered.
    pub(in crate::ops) async fn announce_rename(
        &self,
        places: [(Node, &Name); 2],
        renamed: Renamed,
        swapped: Option<Entry>,
    ) {
        let names = places.map(|(dir, name)| (self.caches.ino_of(dir), name));
        let Some(pushes) = pushes_for_rename(&self.client, names, renamed, swapped) else { return };
        // Until the reply, the kernel has the old names.
        let _closure = self.caches.close(&places.map(|(dir, _)| dir));
        self.announcing(pushes).await;
    }

    /// Waits for other mounts, with a directory's lock. They may be waiting for us likewise, so meanwhile we keep
    /// no file's renamer waiting.
    pub(in crate::ops) async fn announcing(&self, pushes: impl Future) {
        self.open_paths.announcing.update(|it| it + 1);
        pushes.await;
        self.open_paths.announcing.update(|it| it - 1);
    }

    /// Another mount has renamed this file. The kernel follows whenever it gets its locks.
    pub async fn push_name(self: Rc<Self>, ino: Ino, rename: FileRename) {
        let Some(mut followed) = self.follow_rename(ino, rename) else { return };
        let give_up = self.host().now() + PUSH_LIMIT;
        while self.host().timeout(GIVE_WAY_AFTER, &mut followed).await.is_err()
            && self.open_paths.announcing.get() == 0
            && self.host().now() < give_up
        {}
    }

    fn follow_rename(self: &Rc<Self>, ino: Ino, rename: FileRename) -> Option<Followed> {
        let mut last = self.open_paths.last.borrow_mut();
        match last.get(&ino) {
            Some((number, followed)) if *number == rename.number => return Some(followed.clone()),
            None if !self.caches.is_open_as(ino, &rename.names[0]) => return None,
            _ => {}
        }
        let (this, (done, followed)) = (self.clone(), oneshot::channel());
        let (files, followed) =
            (Vec::from_iter(rename.swapped.into_iter().chain([ino])), followed.shared());
        let queue = |ino: &Ino| Some(last.insert(*ino, (rename.number, followed.clone()))?.1);
        let earlier = join_all(files.iter().filter_map(queue));
        self.host().spawn(async move {
            earlier.await;
            for file in files.into_iter().filter(|it| this.may_wait_for_writer(*it)) {
                // Our thread would wait for the file's lock with the directory's, behind a write that waits for a dead node.
                let _either_way = this.client.await_rivals(file).await;
            }
            let mut sides = [Some(ino), rename.swapped].into_iter().flatten().zip(&rename.names);
            if sides.any(|(file, name)| this.caches.is_open_as(file, name)) {
                this.show_directory(rename.names[1].0).await;
                this.caches.repeat_rename(ino, rename).await;
            }
            let _nobody_waits = done.send(());
        });
        Some(followed)
    }

    /// Has the kernel look a directory up that it does not have.
    async fn show_directory(&self, dir: Ino) {
        if self.caches.place_of(self.caches.own_node(dir)).is_none()
            && let Ok(Some(steps)) = self.steps_to(dir).await
        {
            self.caches.door.look_up(path_along(&steps)).1.await;
        }
    }

    pub(in crate::ops) fn forget_closed_paths(&self) {
        let is_open = |ino| self.caches.with_inode(ino, |it| it.handles > 0) == Some(true);
        self.open_paths.last.borrow_mut().retain(|ino, _| is_open(*ino));
    }

    pub(in crate::ops) async fn serve_file_rename(&self, request: &Request, op: Op) -> Result {
        match op {
            Op::Lookup(name) => {
                let Some(ino) = self.caches.show_file(request, &name)? else {
                    return self.answer(request, &abi::EntryOut::default());
                };
                if let Some(attr) = self.caches.peek_at_open_file(ino) {
                    return self.answer_with_id(request, ino.into(), &attr);
                }
                let since = self.caches.now();
                let tellable =
                    async { self.tellable(self.client.stat(ino).await?, since, Need::Reply).await };
                // For this error the kernel drops no name.
                let attr = tellable.await.map_err(|_| Errno::NOMEM)?;
                self.caches.show_file(request, &name)?;
                self.caches.looked_up(ino.into(), &attr);
                self.caches.telling_attr(ino.into(), &attr);
                self.answer_with_id(request, ino.into(), &self.caches.as_counted(&attr))
            }
            Op::Rename(args, from, to) => {
                self.caches
                    .rename_file(request, [(request.node, &from), (Node(args.to_dir), &to)])?;
                self.done(request)
            }
            _ => Err(Errno::INVAL),
        }
    }
}
