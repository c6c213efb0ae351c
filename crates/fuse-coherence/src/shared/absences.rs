//! The ledger's list of [lasting absences](crate::dentry::negative), which a successor must invalidate by name.
//!
//! Names are appended to one of two logs. When that is full the other is started afresh, once all that it
//! lists is over. Nothing else is ever erased: to invalidate a name needlessly costs one lookup.

use std::sync::atomic::{
    AtomicU8, AtomicUsize,
    Ordering::{Acquire, Release},
};

use baton_fuse_proto::request::Node;
use baton_wire::fs::Name;

/// Room for about 17,000 names of 20 bytes. What was never used takes no memory.
const LOG_LEN: usize = 512 << 10;

#[repr(C)]
pub struct Logs([Log; 2]);

/// Each record is a directory's id, the length of a name, and the name.
#[repr(C)]
struct Log {
    len: AtomicUsize,
    bytes: [AtomicU8; LOG_LEN],
}

impl Logs {
    pub fn places(&self) -> Vec<(Node, Name)> {
        let used = self.0.iter().flat_map(|log| log.bytes.iter().take(log.len.load(Acquire)));
        let bytes = Vec::from_iter(used.map(|byte| byte.load(Acquire)));
        let mut rest = &bytes[..];
        Vec::from_iter(std::iter::from_fn(|| {
            let dir = u64::from_le_bytes(rest.split_off(..size_of::<u64>())?.try_into().ok()?);
            let len = usize::from(*rest.split_off_first()?);
            Some((Node(dir), Name::new(rest.split_off(..len)?).ok()?))
        }))
    }
}

#[derive(Default)]
pub struct Writer {
    current: usize,
    /// For each log, how many sweeps are left until all of its absences are over.
    sweeps_left: [u8; 2],
}

impl Writer {
    /// False if there is no room.
    pub fn add(&mut self, logs: &Logs, (dir, name): (Node, &Name), sweeps: u8) -> bool {
        let record = [&dir.0.to_le_bytes()[..], &[name.0.len() as u8], &name.0].concat();
        if logs.0[self.current].len.load(Acquire) + record.len() > LOG_LEN {
            if self.sweeps_left[1 - self.current] > 0 {
                return false;
            }
            self.current = 1 - self.current;
            logs.0[self.current].len.store(0, Release);
        }
        let Log { len, bytes } = &logs.0[self.current];
        bytes[len.load(Acquire)..].iter().zip(&record).for_each(|(to, it)| to.store(*it, Release));
        len.fetch_add(record.len(), Release);
        self.sweeps_left[self.current] = sweeps;
        true
    }

    pub fn sweep(&mut self) {
        self.sweeps_left = self.sweeps_left.map(|left| left.saturating_sub(1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_logs_take_no_more_absences_until_the_older_ones_are_over() {
        // SAFETY: atomics are valid when zeroed.
        let logs = unsafe { Box::<Logs>::new_zeroed().assume_init() };
        let (mut writer, name) = (Writer::default(), Name::new(&[b'n'; 255]).unwrap());
        let count =
            (0..).take_while(|dir| writer.add(&logs, (Node(*dir), &name), 2)).count() as u64;
        let listed =
            |dirs: std::ops::Range<u64>| Vec::from_iter(dirs.map(|it| (Node(it), name.clone())));
        writer.sweep();
        assert!(!writer.add(&logs, (Node(count), &name), 2));
        assert_eq!(logs.places(), listed(0..count));
        writer.sweep();
        assert!(writer.add(&logs, (Node(count), &name), 2));
        assert_eq!(logs.places(), [listed(count..count + 1), listed(count / 2..count)].concat());
    }
}
