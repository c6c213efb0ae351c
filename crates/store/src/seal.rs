//! The promise never again to act on an older map.
//!
//! A running store's map only moves forward, and it acknowledges writes at that map's epochs. To
//! seal it across restarts too, it is enough to record the map's version, and on starting to wait
//! for a map at least as new.

use std::{cell::Cell, io, sync::Arc};

use baton_host::{File, Gate, Host};

use crate::record::{self, RECORD};

const DIR: &str = "store";
const PATH: &str = "store/seal";
/// The version is written to these two pages in turn, so a torn write spares the one before. Both
/// exist from the start, so that a full disk can still be sealed.
const PAGES: [u64; 2] = [0, 4096];
const SIZE: usize = 8192;

pub struct Seal {
    host: Host,
    file: Arc<dyn File>,
    version: Cell<u64>,
    /// Which page has `version`.
    latest: Cell<usize>,
    writing: Gate,
}

impl Seal {
    pub async fn open(host: Host) -> io::Result<Self> {
        let disk = host.disk();
        let load = move || {
            let (file, mut bytes) = (disk.open(PATH, true)?, vec![0; SIZE]);
            if file.size()? < SIZE as u64 {
                file.write_at(&bytes, 0)?;
            }
            disk.reconcile(PATH)?;
            disk.sync_dir(DIR)?;
            file.read_at(&mut bytes, 0)?;
            let read = |at: u64| record::unpack(at, &bytes[at as usize..][..RECORD]).unwrap_or(0);
            io::Result::Ok((file, PAGES.map(read)))
        };
        let (file, versions): (_, [u64; 2]) = host.blocking(load).await?;
        let latest = usize::from(versions[1] > versions[0]);
        let (version, latest) = (Cell::new(versions[latest]), Cell::new(latest));
        Ok(Self { host, file, version, latest, writing: Gate::new(1) })
    }

    pub fn version(&self) -> u64 {
        self.version.get()
    }

    pub async fn raise(&self, version: u64) -> io::Result<()> {
        let _only_writer = self.writing.enter(1).await;
        if version > self.version() {
            let (file, next) = (self.file.clone(), 1 - self.latest.get());
            let write = move || {
                file.write_at(&record::pack(PAGES[next], &version), PAGES[next])?;
                file.sync()
            };
            self.host.blocking(write).await?;
            self.version.set(version);
            self.latest.set(next);
        }
        Ok(())
    }
}
