//! Making `getcwd` fail in a directory that another node has removed.
//!
//! A recall only ends the name's lifetime, which `getcwd` does not check. So the removal is pushed as a move is,
//! and a thread of ours looks the name up. The kernel then drops it if it still means that directory. To drop
//! it by a notification could hit a new directory of that name.

use std::{ffi::OsStr, future::pending, os::unix::ffi::OsStrExt, time::Duration};

use baton_host::race;
use baton_wire::{Errno, Ino, fs::Attr, timing::WINDOW};
use futures::future::join;

use super::parents::path_along;
use crate::ops::{Filesystem, Result};

/// A lookup that takes longer may be waiting for the parent's lock.
const LOOKUP_PATIENCE: Duration = Duration::from_millis(5);
/// How long a lock may hold up the removal of a directory in which nobody works.
const UNUSED_LIMIT: Duration = Duration::from_millis(200);
/// The name's lifetime is over by then, even if its eviction is still waiting for that lock.
const LIFETIME_OVER: Duration = WINDOW.saturating_mul(2);

impl Filesystem {
    /// A directory's own shard shows its removal only once the remover has given its tokens in the parent back.
    /// That waits 0.4 s for the remover's call to end, unless somebody asks for them.
    pub(in crate::ops) async fn stat_pushed(&self, ino: Ino) -> Result<Attr> {
        let ask_for_tokens = async {
            self.host().sleep(LOOKUP_PATIENCE).await;
            if let Some((parent, name)) = self.caches.place_of(self.caches.own_node(ino)) {
                let parent = self.caches.ino_of(parent);
                let _either_way =
                    join(self.client.lookup(parent, &name), self.client.stat(parent)).await;
            }
            pending().await
        };
        race(self.client.stat(ino), Box::pin(ask_for_tokens)).await.into_inner()
    }

    /// The remover waits long for a lock only for the sake of a program that works in the directory.
    pub(in crate::ops) async fn push_removal(&self, ino: Ino) {
        self.caches.follow_anew(ino);
        if !self.followed(ino, |held_for| held_for >= UNUSED_LIMIT).await
            && self.caches.workplaces().await.contains(&ino)
        {
            self.followed(ino, |_| false).await;
        }
    }

    /// False if the kernel may still have the name of a removed directory. The next survey then tries again.
    pub(in crate::ops) async fn unname_if_removed(&self, ino: Ino) -> bool {
        let caches = &self.caches;
        let Some((parent, name)) = caches.place_of(caches.own_node(ino)) else { return true };
        let has_name = || caches.tenant((parent, &name)) == Some(ino);
        if !has_name() || !caches.unheld(ino, self.is_removed(ino)).await {
            return true;
        }
        let give_up = self.host().now() + LIFETIME_OVER;
        caches.set_held(ino, true);
        while has_name() && self.host().now() < give_up {
            match caches.unheld(ino, self.steps_to(caches.ino_of(parent))).await {
                Ok(Some(steps)) => {
                    let path = path_along(&steps).join(OsStr::from_bytes(&name.0));
                    caches.look_up_removed(ino, path).await;
                }
                Ok(None) => {}
                // No path leads to the parent, so no other directory can have got the name.
                Err(Errno::STALE) => caches.unname(ino, (parent, &name)).await,
                Err(_) => break,
            }
            if has_name() {
                self.host().sleep(LOOKUP_PATIENCE).await;
            }
        }
        !has_name()
    }
}
