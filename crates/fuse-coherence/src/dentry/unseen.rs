//! Telling a rename's lookups from others, for callers whose stacks we cannot see.
//!
//! A rename must not find one file under two names (see `aliases`), so a lookup that may be for one gets
//! a spare id, which cannot be opened. The directory's lock tells us more: a rename has it to itself
//! from before its first lookup until it ends.
//!
//! - If a thread of ours can share that lock while a lookup waits for us, the lookup is for no rename.
//! - An `open` with `O_CREAT` has the lock to itself too. It is refused, and the kernel tries once more.
//!   Before we refuse it we wait out any rename that may have found the file under another name.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    rc::Rc,
    sync::{Arc, OnceLock},
    time::Duration,
};

use baton_fuse_proto::request::{Node, Request, UNKNOWN_THREAD};
use baton_host::race;
use baton_wire::{Ino, fs::Attr, fs::Name};

use crate::{Caches, STEP_LIMIT};

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// A thread that is found waiting for a lock this often in a row is taken not to get it.
const LOOKS: usize = 3;

impl Caches {
    /// Whether this lookup could be the second by which a rename finds one file.
    pub fn may_find_twice(&self, request: &Request, name: &Name, attr: &Attr) -> bool {
        let place = (request.node, name);
        match request.pid {
            // They all have this id, so one's lookups say nothing about its last.
            UNKNOWN_THREAD => {
                self.id_depends_on_call(request, name, attr)
                    && self.with_inode(attr.ino, |it| it.aliases.is_cleared(place)) != Some(true)
            }
            _ => self.may_have_twice(request, name, attr),
        }
    }

    /// True only if no call that is waiting for us now has this directory's lock to itself.
    pub async fn is_lock_shared(&self, dir: Node) -> bool {
        let Some(path) = self.path_of(dir) else { return false };
        let status = Arc::<OnceLock<File>>::default();
        let shared = self.door.share_lock(dir, path, status.clone());
        let held_up = async {
            let mut looks = 0;
            while looks < LOOKS {
                self.host.sleep(LOOK_EVERY).await;
                looks = if status.get().is_some_and(waits_for_lock) { looks + 1 } else { 0 };
            }
            false
        };
        let outcome = self.host.timeout(STEP_LIMIT, race(shared, held_up)).await;
        outcome.is_ok_and(|it| it.into_inner())
    }

    /// Lets the next lookup of the name that was last given a spare id have the file's own.
    pub async fn clear_name(self: &Rc<Self>, ino: Ino) {
        let now = self.tick();
        let begun = self.with_inode(ino, |inode| inode.aliases.begin_clearing(now));
        let Some(((dir, name), since)) = begun.flatten() else { return };
        self.expire_name_of(ino);
        let clear = async {
            self.progress.until(|| !self.is_leased_elsewhere(ino, (dir, &name))).await;
            self.name_threads.run(move |device| device.pass_lock(dir)).await
        };
        if self.host.timeout(STEP_LIMIT, clear).await == Ok(Some(true)) {
            self.with_inode(ino, |inode| inode.aliases.end_clearing(since));
        }
    }
}

/// A wait for our reply can be interrupted, and one for a lock cannot.
fn waits_for_lock(status: &File) -> bool {
    let mut text = [0; 128];
    let len = status.read_at(&mut text, 0).unwrap_or(0);
    String::from_utf8_lossy(&text[..len]).contains("\nState:\tD")
}
