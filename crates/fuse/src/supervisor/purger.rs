//! Purges each file on a thread of its own, since one sticks at a page that is being read.

use std::{
    sync::{Arc, Mutex, PoisonError},
    thread,
    time::Duration,
};

use baton_host::Set;
use baton_wire::Ino;

use super::now;
use crate::kernel::{device::Device, pool::Pool};

pub struct Purger {
    pool: Pool,
    busy: Arc<Mutex<Set<Ino>>>,
}

impl Purger {
    pub fn new(device: Arc<Device>) -> Self {
        Self { pool: Pool::new("purge", device), busy: Arc::default() }
    }

    pub fn purge(&self, files: impl Iterator<Item = Ino>) {
        for ino in files {
            if self.busy.lock().unwrap_or_else(PoisonError::into_inner).insert(ino) {
                let busy = self.busy.clone();
                drop(self.pool.run(move |device| {
                    device.drop_pages(ino, 0, 0);
                    busy.lock().unwrap_or_else(PoisonError::into_inner).remove(&ino);
                }));
            }
        }
    }

    /// True if every purge has finished.
    pub fn wait(&self, limit: Duration) -> bool {
        let end = now() + limit;
        while self.busy.lock().is_ok_and(|busy| !busy.is_empty()) && now() < end {
            thread::sleep(Duration::from_millis(1));
        }
        self.busy.lock().is_ok_and(|busy| busy.is_empty())
    }
}
