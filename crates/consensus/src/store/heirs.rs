//! Storing the founders of a group that is [founded anew](crate::Groups::refound).

use std::rc::Rc;

use super::{Store, Stored, state::TableId};
use crate::log::Log;

const PASS_BYTES_MAX: u64 = 1 << 20;

impl Store {
    pub fn get(&self, group: u32) -> Option<Rc<Stored>> {
        self.groups.borrow().get(&group).cloned()
    }

    pub fn begin_hollow(&self, group: u32, log: Log) {
        self.begin_on(group, TableId::NONE, log);
    }

    /// Keeps a pass over a whole table from holding all of it in memory, and the thread for all that time.
    pub async fn limit_backlog(self: &Rc<Self>, stored: &Stored) {
        if stored.table.recent_bytes() > self.config.checkpoint_bytes.min(PASS_BYTES_MAX) {
            self.clone().checkpoint().await;
        }
    }

    /// Gives a stopped replica's table to the replica whose log this is. A checkpoint saves both at
    /// once, and no record may be made for the group before it has.
    pub async fn pass_on(self: &Rc<Self>, stored: &Stored, log: Log) {
        let former = stored.log.replace(log);
        self.erased.borrow_mut().insert(stored.group, former.replica.serial);
        self.clone().checkpoint().await;
    }
}
