//! POSIX access control lists, as far as they change with the mode and pass to new inodes.
//! Enforcing them is the kernel's business. The shard only [bars the first](baton_wire::acl).
//!
//! A list is stored as Linux presents it: a version, then eight bytes for each rule.

use baton_wire::{
    Errno,
    acl::{DEFAULT_LIST as DEFAULT, is_extended},
    fs::{Attr, Kind},
    map::ClusterMap,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    past::Version,
    records::{Key, Records, Space, Xattrs},
    steps::Seed,
};

pub const ACCESS: &[u8] = baton_wire::premise::ACCESS_LIST;

const VERSION: [u8; 4] = 2u32.to_le_bytes();
const RULE_SIZE: usize = 8;
const PERMISSIONS_AT: usize = 2;

const TAG_OWNER: u8 = 0x01;
const TAG_GROUP: u8 = 0x04;
const TAG_MASK: u8 = 0x10;
const TAG_OTHER: u8 = 0x20;

const RWX_BITS: u16 = 0o777;
/// How many records one step of a search reads.
const SEARCH_STEP: usize = 256;

struct Acl {
    bytes: Vec<u8>,
    /// Where the permissions are that the mode shows for owner, group and others.
    classes: [usize; 3],
}

impl Acl {
    fn parse(bytes: &[u8]) -> Option<Self> {
        let rules = bytes.strip_prefix(&VERSION).filter(|rules| rules.len() % RULE_SIZE == 0)?;
        let find = |tag| {
            let rule = rules.chunks(RULE_SIZE).position(|rule| rule[..2] == [tag, 0])?;
            Some(VERSION.len() + rule * RULE_SIZE + PERMISSIONS_AT)
        };
        let classes = [find(TAG_OWNER)?, find(TAG_MASK).or(find(TAG_GROUP))?, find(TAG_OTHER)?];
        Some(Self { bytes: bytes.to_vec(), classes })
    }

    fn mode(&self) -> u16 {
        self.classes.iter().fold(0, |mode, at| mode << 3 | u16::from(self.bytes[*at] & 7))
    }

    fn with_mode(mut self, mode: u16) -> Bytes {
        for (at, shift) in self.classes.into_iter().zip([6, 3, 0]) {
            self.bytes[at] = (mode >> shift & 7) as u8;
        }
        self.bytes.into()
    }

    /// It says nothing that the mode does not.
    fn is_plain(&self) -> bool {
        self.bytes.len() == VERSION.len() + self.classes.len() * RULE_SIZE
    }
}

pub fn is_acl(name: &[u8]) -> bool {
    name == ACCESS || name == DEFAULT
}

/// Limits a new inode's mode by its directory's default list if there is one, or else by the umask.
pub fn inherit(parent: &Xattrs, umask: u16, seed: &mut Seed) {
    let default = parent.iter().find(|(name, _)| name == DEFAULT);
    let Some((default, acl)) = default.and_then(|xattr| Some((xattr, Acl::parse(&xattr.1)?)))
    else {
        seed.mode &= !(umask & RWX_BITS);
        return;
    };
    seed.mode &= acl.mode() | !RWX_BITS;
    if !acl.is_plain() {
        seed.xattrs.push((Bytes::from_static(ACCESS), acl.with_mode(seed.mode)));
    }
    if seed.kind == Kind::Dir {
        seed.xattrs.push(default.clone());
    }
}

/// Brings the access list into line with a new mode.
pub fn follow_mode(xattrs: &mut Xattrs, mode: u16) {
    if let Some((_, value)) = xattrs.iter_mut().find(|(name, _)| name == ACCESS)
        && let Some(acl) = Acl::parse(value)
    {
        *value = acl.with_mode(mode);
    }
}

/// Brings the mode into line with a new list. Gives what is left to store.
pub fn set<'a>(
    attr: &mut Attr,
    name: &[u8],
    value: Option<&'a Bytes>,
) -> Result<Option<&'a Bytes>, Errno> {
    let Some(value) = value.filter(|value| !value.is_empty() && **value != VERSION[..]) else {
        return Ok(None);
    };
    let acl = Acl::parse(value).ok_or(Errno::INVAL)?;
    if name == DEFAULT {
        return if attr.kind == Kind::Dir { Ok(Some(value)) } else { Err(Errno::ACCES) };
    }
    attr.mode = attr.mode & !RWX_BITS | acl.mode();
    Ok((!acl.is_plain()).then_some(value))
}

/// Whether an inode may gain a list, as some map had it. A later map's is greater, so that a leader with an
/// old one cannot undo what its predecessor has logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bar {
    epoch: u64,
    is_lifted: bool,
}

impl Bar {
    pub fn of(map: &ClusterMap) -> Self {
        Self { epoch: map.acls.epoch, is_lifted: map.allows_acls() }
    }

    pub fn is_up(self) -> bool {
        !self.is_lifted
    }
}

impl Records<'_> {
    pub fn acl_bar(self) -> Bar {
        self.get(Space::AclBar.key()).unwrap_or(Bar { epoch: 0, is_lifted: true })
    }

    pub fn advance_acl_bar(self, bar: Bar) {
        if bar > self.acl_bar() {
            self.put(Space::AclBar.key(), &bar);
        }
    }
}

/// Looks through the extended attributes for a list, and then through their old versions, which is the way
/// that they move.
#[derive(Default)]
pub struct Search {
    next: Option<Key>,
    /// Where the last one was found. It is most likely still there.
    found: Option<Key>,
}

impl Search {
    pub fn begin(&mut self) {
        self.next = None;
    }

    /// Gives whether there is any, once that is known.
    pub fn step(&mut self, records: Records) -> Option<bool> {
        let has_list =
            |(_, xattrs): &(Key, Xattrs)| xattrs.iter().any(|it| is_extended(&it.0, &it.1));
        if self.found.is_some_and(|key| Self::read(records, key, 1).iter().any(has_list)) {
            return Some(true);
        }
        let from = self.next.unwrap_or(Space::Xattrs.key());
        let page = Self::read(records, from, SEARCH_STEP);
        self.found = page.iter().find(|it| has_list(it)).map(|(key, _)| *key);
        self.next = match page.get(SEARCH_STEP - 1) {
            Some((last, _)) => Some(last.next()),
            None => Space::Xattrs.contains(from).then(Self::old_versions),
        };
        (self.found.is_some() || self.next.is_none()).then_some(self.found.is_some())
    }

    fn old_versions() -> Key {
        Space::Version.key().and(Space::Xattrs as u64)
    }

    fn read(records: Records, from: Key, limit: usize) -> Vec<(Key, Xattrs)> {
        if Space::Xattrs.contains(from) {
            return records.scan(from, Space::Xattrs.key().end(), limit);
        }
        let old = records.scan::<Version>(from, Self::old_versions().end(), limit).into_iter();
        old.map(|(key, it)| (key, records.decode(&it.value).unwrap_or_default())).collect()
    }
}
