//! Giving back early the tokens of files that are looked at only once. This affects speed, never answers.
//!
//! Lookups all over a large tree would fill every mount's cache with files that it never uses again. They would push
//! out what is in use, and each change would have to recall them. So, as in a segmented LRU, a file that a lookup brings
//! alone is on probation. It goes when enough others are, unless it has been read or used again.

use std::{collections::VecDeque, mem::take, time::Duration};

use baton_host::{Map, Time};
use baton_wire::{Ino, ShardId, fs::Name, timing::WINDOW, token::Token};

use crate::Client;

/// The part of the cache that is for files on probation.
const CACHE_DIVISOR: usize = 8;
/// A file has this long to be used again.
const PROBATION_MIN: Duration = Duration::from_secs(5);
/// If more than this part of the lookups are repeats, a larger cache pays, and all on probation are kept.
const REPEATS_DIVISOR: usize = 16;
const FINGERPRINTS: usize = 1 << 17;
/// How many files the kernel is asked to let go of at a time.
const BATCH: usize = 8192;

struct Found {
    dir: Ino,
    name: Name,
    ino: Ino,
}

#[derive(Default)]
pub(crate) struct Probation {
    /// Each with the time by which it had come, oldest first.
    waiting: VecDeque<(Time, Found)>,
    /// What has come since the last sweep, and how many lookups have brought a file again.
    newest: Vec<Found>,
    repeats: usize,
    fingerprints: Vec<u16>,
}

impl Probation {
    /// A file that has been here before is spared.
    pub(crate) fn admit(&mut self, dir: Ino, name: &Name, ino: Ino) {
        self.fingerprints.resize(FINGERPRINTS, 0);
        let hash = name.cookie().wrapping_add(ino.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let (slot, fingerprint) = ((hash >> 40) as usize % FINGERPRINTS, (hash >> 24) as u16 | 1);
        match std::mem::replace(&mut self.fingerprints[slot], fingerprint) == fingerprint {
            true => self.repeats += 1,
            false => self.newest.push(Found { dir, name: name.clone(), ino }),
        }
    }

    /// Gives those whose time is up, once there are more than `room`. Each shard is sent a request, so they go together.
    fn sweep(&mut self, now: Time, room: usize) -> Vec<(Time, Found)> {
        let newest = take(&mut self.newest);
        if take(&mut self.repeats) > newest.len() / REPEATS_DIVISOR + 1 {
            self.waiting.clear();
        } else {
            self.waiting.extend(newest.into_iter().map(|found| (now, found)));
        }
        let due = self.waiting.partition_point(|(at, _)| now - *at >= PROBATION_MIN);
        self.waiting.drain(..if due > room { due } else { 0 }).collect()
    }
}

impl Client {
    /// Call it about once a second. The tokens go as any unused ones do: their lifetimes are ended first.
    pub(crate) async fn end_probation(&self) {
        let room = self.files_max() / CACHE_DIVISOR;
        let mut due = self.0.probation.borrow_mut().sweep(self.0.host.now(), room);
        // A use is dated by the end of the window that it fell in.
        due.retain(|(at, it)| self.0.cache.borrow().is_unread_since(it.ino, *at + WINDOW));
        let Some(unused_since) = due.last().map(|(at, _)| *at + WINDOW) else { return };
        for batch in due.chunks(BATCH) {
            // That frees our records of them, and spares the search for their path descriptors.
            self.0.kernel.let_go(batch.iter().map(|(_, it)| it.ino).collect()).await;
        }
        let mut tokens = Map::<ShardId, Vec<Token>>::default();
        for (_, Found { dir, name, ino }) in due {
            tokens.entry(dir.shard()).or_default().push(Token::Name(dir, name));
            tokens.entry(ino.shard()).or_default().push(Token::Inode(ino));
        }
        self.return_unused(tokens, unused_since).await;
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const ROOM: usize = 10;

    fn look_up(probation: &mut Probation, files: Range<u64>) {
        for file in files {
            probation.admit(Ino::ROOT, &Name::new(file.to_string().as_bytes()).unwrap(), Ino(file));
        }
    }

    fn sweep(probation: &mut Probation, round: u32) -> Vec<u64> {
        let due = probation.sweep(Time(0) + PROBATION_MIN * round, ROOM);
        due.iter().map(|(_, found)| found.ino.0).collect()
    }

    #[test]
    fn files_go_once_more_have_had_their_time_than_there_is_room_for() {
        let mut probation = Probation::default();
        look_up(&mut probation, 0..10);
        assert!(sweep(&mut probation, 0).is_empty());
        look_up(&mut probation, 10..20);
        assert!(sweep(&mut probation, 1).is_empty());
        look_up(&mut probation, 20..30);
        assert_eq!(sweep(&mut probation, 2), Vec::from_iter(0..20));
    }

    #[test]
    fn a_file_that_comes_again_is_spared_and_many_such_spare_all() {
        let mut probation = Probation::default();
        look_up(&mut probation, 0..20);
        sweep(&mut probation, 0);
        look_up(&mut probation, 19..40);
        assert_eq!(sweep(&mut probation, 1), Vec::from_iter(0..20));
        look_up(&mut probation, 40..60);
        assert_eq!(sweep(&mut probation, 2), Vec::from_iter(20..40));
        look_up(&mut probation, 0..20);
        assert!(sweep(&mut probation, 3).is_empty());
    }
}
