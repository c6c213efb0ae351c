//! What the kernel still knows once all its lifetimes have been taken back: ids, sizes and pages.

use std::{rc::Rc, time::Duration};

use baton_host::{Map, Time};
use baton_wire::Ino;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::{Caches, Inode, nodes::Nodes, victims::Victims};

/// A purge sticks at a page whose read will now never be answered.
const LAST_PURGE_LIMIT: Duration = Duration::from_millis(200);

/// A call may have made its lookups before the handover and make its change after it, so what was
/// noted of threads goes along too.
#[derive(Serialize, Deserialize)]
pub struct Handover {
    door: u64,
    inodes: Map<Ino, Inode>,
    nodes: Nodes,
    victims: Victims,
}

impl Caches {
    /// Whether a thread of ours is inside the kernel, or is about to be. It may be waiting there
    /// for some request to be answered, and until then the process can neither end nor `exec`.
    pub fn has_helpers_at_work(&self) -> bool {
        self.is_purging()
            || self.name_threads.is_busy()
            || self.door.is_busy()
            || self.renewer.is_busy()
            || self.names.borrow().directories.values().any(|directory| directory.evictions > 0)
    }

    pub fn is_purging(&self) -> bool {
        self.page_threads.is_busy()
    }

    pub fn hand_over(&self) -> Handover {
        Handover {
            door: self.door.number(),
            inodes: self.inodes.borrow().clone(),
            nodes: self.nodes.borrow().clone(),
            victims: self.victims.borrow().clone(),
        }
    }

    pub fn take_over(&mut self, Handover { door, mut inodes, mut nodes, victims }: Handover) {
        self.door.rename(door);
        nodes.take_over(self.host.now());
        for (ino, inode) in &mut inodes {
            // No token covers whatever list the kernel may have.
            inode.uncovered_acl = Some(Time::default());
            if inode.readers > 0 {
                inode.watch_slot = self.watch.get_mut().add(*ino);
            }
        }
        (self.inodes, self.nodes, self.victims) = (inodes.into(), nodes.into(), victims.into());
    }

    /// Starts dropping the pages that can be reached: no token covers them, and nobody polls.
    pub fn purge_open_files(self: &Rc<Self>) -> Vec<Ino> {
        let open = |(ino, inode): (&Ino, &Inode)| (inode.readers > 0).then_some(*ino);
        let inos: Vec<_> = self.inodes.borrow().iter().filter_map(open).collect();
        inos.iter().for_each(|ino| self.start_purge(*ino));
        inos
    }

    /// Mapped pages would stay readable after the unmount.
    pub async fn purge_last_pages(self: &Rc<Self>) {
        let purges = self.purge_open_files().into_iter().map(|ino| self.purged(ino));
        let _ = self.host.timeout(LAST_PURGE_LIMIT, join_all(purges)).await;
    }
}
