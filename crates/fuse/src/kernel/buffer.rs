//! Looking at the memory into which a thread is reading.
//!
//! These files take the lock on the thread's address space, whose holder may be waiting for one of
//! our replies. So never read them on the mount's thread.

use std::{fs::File, ops::Range, os::unix::fs::FileExt};

use baton_wire::Ino;

/// In an entry of `pagemap`.
const IS_PRESENT: u64 = 1 << 63;

#[derive(Clone, Copy)]
pub struct Buffer {
    pub thread: u32,
    pub address: u64,
    pub len: u64,
}

impl Buffer {
    /// Whether every page of it is in the thread's page table.
    pub fn is_mapped(self) -> Option<bool> {
        let page = rustix::param::page_size() as u64;
        let pages = self.address / page..(self.address + self.len).div_ceil(page);
        let mut entries = vec![0; (pages.end - pages.start) as usize * size_of::<u64>()];
        let table = File::open(format!("/proc/{}/pagemap", self.thread)).ok()?;
        table.read_exact_at(&mut entries, pages.start * size_of::<u64>() as u64).ok()?;
        Some(entries.as_chunks().0.iter().all(|it| u64::from_ne_bytes(*it) & IS_PRESENT != 0))
    }

    /// The inode numbers of the files whose shared mappings it lies in.
    pub fn files(self) -> Option<Vec<Ino>> {
        let maps = std::fs::read(format!("/proc/{}/maps", self.thread)).ok()?;
        let maps = String::from_utf8_lossy(&maps);
        let overlaps =
            |it: &Range<u64>| it.start < self.address + self.len && self.address < it.end;
        let within = maps.lines().filter_map(shared_mapping).filter(|(range, _)| overlaps(range));
        Some(within.map(|(_, ino)| ino).collect())
    }
}

/// A line of `maps` has addresses, permissions, an offset, a device and an inode number.
fn shared_mapping(line: &str) -> Option<(Range<u64>, Ino)> {
    let mut words = line.split_whitespace();
    let (start, end) = words.next()?.split_once('-')?;
    words.next().filter(|permissions| permissions.ends_with('s'))?;
    let hex = |word| u64::from_str_radix(word, 16).ok();
    Some((hex(start)?..hex(end)?, Ino(words.nth(2)?.parse().ok()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_shared_mappings_count() {
        let line = |mode| format!("7f00-8f00 rw-{mode} 00000000 00:2f 77    /farm/a b");
        assert_eq!(shared_mapping(&line('s')), Some((0x7f00..0x8f00, Ino(77))));
        assert_eq!(shared_mapping(&line('p')), None);
    }
}
