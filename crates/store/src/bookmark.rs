//! The scrub's place, which outlives the process, and what that says about rot.
//!
//! A pass goes through the chunks in order. Once it has ended, every chunk has been verified or
//! written since it began. A record that is old or lost can only make the chunks seem older.

use std::{cell::Cell, io, time::Duration};

use baton_host::Host;
use baton_wire::{ChunkId, TrioId, council::Unverified, fs::ChunkRef};
use serde::{Deserialize, Serialize};

use crate::record::{self, RECORD};

const DIR: &str = "store";
const PATH: &str = "store/scrub";

pub struct Bookmark {
    host: Host,
    place: Cell<Place>,
}

/// Times are in seconds by the wall clock, since rot does not stop while the node is off.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Place {
    /// Every chunk has been verified or written since. `None` if the store has chunks of unknown age.
    verified_since: Option<u32>,
    /// `None` between passes.
    pass: Option<Pass>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Pass {
    began: u32,
    trio: TrioId,
    after: Option<ChunkId>,
}

impl Bookmark {
    pub async fn open(host: Host, has_chunks: bool) -> Self {
        let (disk, mut bytes) = (host.disk(), [0; RECORD]);
        let load = move || {
            disk.open(PATH, false).and_then(|file| file.read_at(&mut bytes, 0)).ok()?;
            record::unpack(0, &bytes)
        };
        let place = match has_chunks {
            true => host.blocking(load).await.unwrap_or_default(),
            false => Place { verified_since: Some(seconds(&host)), pass: None },
        };
        Self { host, place: Cell::new(place) }
    }

    pub fn unverified(&self) -> Unverified {
        let (Place { verified_since, pass }, now) = (self.place.get(), seconds(&self.host));
        let since = verified_since.or(pass.map(|pass| pass.began)).unwrap_or(now);
        // Both times have been rounded down.
        let age = Duration::from_secs(u64::from(now.saturating_sub(since)) + 1);
        Unverified { age, may_be_older: verified_since.is_none() }
    }

    /// Where to go on: in which trio, and after which of its chunks.
    pub fn resume_pass(&self) -> (TrioId, Option<ChunkId>) {
        let mut place = self.place.get();
        let fresh = Pass { began: seconds(&self.host), trio: TrioId(0), after: None };
        let Pass { trio, after, .. } = *place.pass.get_or_insert(fresh);
        self.place.set(place);
        (trio, after)
    }

    pub fn advance(&self, ChunkRef { trio, id, .. }: ChunkRef) {
        let advance = |pass| Pass { trio, after: Some(id), ..pass };
        self.place.update(|place| Place { pass: place.pass.map(advance), ..place });
    }

    pub fn end_pass(&self) {
        self.place.update(|it| Place { verified_since: it.pass.map(|it| it.began), pass: None });
    }

    /// If this fails, the next start only does some of the work again.
    pub async fn save(&self) {
        let (disk, record) = (self.host.disk(), record::pack(0, &self.place.get()));
        let write = move || -> io::Result<()> {
            let file = disk.open(PATH, true)?;
            let is_new = file.size()? == 0;
            file.write_at(&record, 0)?;
            file.sync()?;
            if is_new { disk.sync_dir(DIR) } else { Ok(()) }
        };
        if let Err(error) = self.host.blocking(write).await {
            tracing::warn!(%error, "cannot save the scrub's place");
        }
    }
}

fn seconds(host: &Host) -> u32 {
    host.wall_clock().secs.clamp(0, u32::MAX.into()) as u32
}
