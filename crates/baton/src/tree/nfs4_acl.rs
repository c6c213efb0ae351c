//! The most that a mode may grant in place of an NFSv4 access control list (RFC 8881, section 6).
//!
//! For each right, the first entry that matches the user decides. Who is behind a name is not known
//! here. So a class of users keeps a right only if an entry grants it to all of them before any
//! entry might deny it to one of them.

const ALLOW: u32 = 0;
const DENY: u32 = 1;
const AUDIT: u32 = 2;
const ALARM: u32 = 3;

const FILE_INHERIT: u32 = 0x1;
const DIRECTORY_INHERIT: u32 = 0x2;
const INHERIT_ONLY: u32 = 0x8;

const READ_DATA: u32 = 0x1;
const WRITE_DATA: u32 = 0x2;
const APPEND_DATA: u32 = 0x4;
const READ_NAMED_ATTRS: u32 = 0x8;
const WRITE_NAMED_ATTRS: u32 = 0x10;
const EXECUTE: u32 = 0x20;
const DELETE_CHILD: u32 = 0x40;

/// Each bit of a mode, the rights that it needs, and those that must not be denied.
const BITS: [(u32, u32, u32); 3] = [
    (4, READ_DATA, READ_NAMED_ATTRS),
    (2, WRITE_DATA | APPEND_DATA, WRITE_NAMED_ATTRS),
    (1, EXECUTE, 0),
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Who {
    Owner,
    Group,
    Everyone,
    Named,
}

/// The classes of a mode, each with its place in it.
const CLASSES: [(Who, u32); 3] = [(Who::Owner, 6), (Who::Group, 3), (Who::Everyone, 0)];

#[derive(Clone, Copy)]
struct Entry {
    allows: bool,
    flags: u32,
    rights: u32,
    who: Who,
}

pub struct Acl(Vec<Entry>);

impl Acl {
    /// Reads the XDR that Linux gives for `system.nfs4_acl`.
    pub fn parse(mut bytes: &[u8]) -> Option<Self> {
        fn word(bytes: &mut &[u8]) -> Option<u32> {
            Some(u32::from_be_bytes(bytes.split_off(..4)?.try_into().ok()?))
        }
        let (bytes, mut entries) = (&mut bytes, Vec::new());
        for _ in 0..word(bytes)? {
            let (kind, flags, rights) = (word(bytes)?, word(bytes)?, word(bytes)?);
            let len = word(bytes)? as usize;
            let who = match &bytes.split_off(..len.next_multiple_of(4))?[..len] {
                b"OWNER@" => Who::Owner,
                b"GROUP@" => Who::Group,
                b"EVERYONE@" => Who::Everyone,
                _ => Who::Named,
            };
            match kind {
                ALLOW | DENY => entries.push(Entry { allows: kind == ALLOW, flags, rights, who }),
                AUDIT | ALARM => {}
                _ => return None,
            }
        }
        bytes.is_empty().then_some(Self(entries))
    }

    pub fn has_names(&self) -> bool {
        self.0.iter().any(|entry| entry.who == Who::Named)
    }

    /// Takes from a mode, which includes the file's type, all that the list may not grant.
    pub fn narrow(&self, mode: u32) -> u32 {
        // A server that enforced an empty list would show a mode of 0.
        if self.0.is_empty() {
            return mode;
        }
        let own = self.only(|flags| flags & INHERIT_ONLY == 0);
        let is_dir = mode & libc::S_IFMT == libc::S_IFDIR;
        let mode = mode & (!0o777 | own.permissions(is_dir));
        // Without this right, each file's own list says who may delete it.
        let cannot_delete = |&(class, shift): &(Who, u32)| {
            mode >> shift & 2 != 0 && own.decide(class).0 & DELETE_CHILD == 0
        };
        if is_dir && CLASSES[1..].iter().any(cannot_delete) { mode | libc::S_ISVTX } else { mode }
    }

    /// The permissions that a directory hands down, if it hands down any entry.
    pub fn inherited(&self) -> Option<u32> {
        let for_kind = |kind| {
            let heirs = self.only(|flags| flags & kind != 0);
            (!heirs.0.is_empty()).then(|| heirs.permissions(kind == DIRECTORY_INHERIT))
        };
        [FILE_INHERIT, DIRECTORY_INHERIT].into_iter().filter_map(for_kind).reduce(|a, b| a & b)
    }

    fn only(&self, applies: impl Fn(u32) -> bool) -> Self {
        Self(self.0.iter().copied().filter(|entry| applies(entry.flags)).collect())
    }

    fn permissions(&self, is_dir: bool) -> u32 {
        let mut permissions = 0;
        for (class, shift) in CLASSES {
            let (granted, denied) = self.decide(class);
            // An owner can change the mode anyway, and is often granted its rights by name.
            let granted = if class == Who::Owner { !denied } else { granted };
            for (bit, needed, implied) in BITS {
                let implied = if is_dir && bit == 2 { implied | DELETE_CHILD } else { implied };
                if granted & needed == needed && denied & implied == 0 {
                    permissions |= bit << shift;
                }
            }
        }
        permissions
    }

    /// The rights that all in the class are granted, and those that one of them may be denied.
    fn decide(&self, class: Who) -> (u32, u32) {
        let (mut granted, mut denied) = (0, 0);
        for &Entry { allows, rights, who, .. } in &self.0 {
            let is_all = who == class || who == Who::Everyone;
            let is_some = is_all || who == Who::Named || (who, class) == (Who::Group, Who::Owner);
            if allows && is_all {
                granted |= rights & !denied;
            } else if !allows && is_some {
                denied |= rights & !granted;
            }
        }
        (granted, denied)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a server answers a user who is all of these.
    fn serves(acl: &Acl, user: &[Who], right: u32) -> Option<bool> {
        let matches = |it: &&Entry| {
            it.flags & INHERIT_ONLY == 0 && it.rights & right != 0 && user.contains(&it.who)
        };
        acl.0.iter().find(matches).map(|entry| entry.allows)
    }

    #[test]
    fn no_user_gains_a_right_when_an_nfs4_list_becomes_a_mode() {
        use Who::{Everyone, Group, Named, Owner};
        let mut rng = fastrand::Rng::with_seed(baton_testkit::seed("lists"));
        for _ in 0..20_000 {
            let count = rng.usize(1..6);
            let entry = |_| Entry {
                allows: rng.bool(),
                flags: rng.u32(..10),
                rights: rng.u32(..0x80),
                who: [Owner, Group, Named, Everyone][rng.usize(..4)],
            };
            let acl = Acl((0..count).map(entry).collect());
            let mode = acl.narrow(libc::S_IFREG | 0o777);
            for is in 0..8 {
                let user = [(1, Owner), (2, Group), (4, Named), (0, Everyone)];
                let user = user.map(|(bit, who)| if is & bit != 0 { who } else { Everyone });
                let (class, shift) = CLASSES.into_iter().find(|it| user.contains(&it.0)).unwrap();
                for (bit, right) in
                    [(4, READ_DATA), (2, WRITE_DATA), (2, APPEND_DATA), (1, EXECUTE)]
                {
                    let had = serves(&acl, &user, right).unwrap_or(class == Owner);
                    assert!(had || mode >> shift & bit == 0);
                }
            }
        }
    }

    #[test]
    fn fuzz_nfs4_lists() {
        let head = [1, ALLOW, FILE_INHERIT, READ_DATA, 6].map(u32::to_be_bytes).concat();
        baton_fuzz::fuzz(&[[&head[..], b"GROUP@\0\0"].concat()], 5_000, |bytes| {
            if let Some(acl) = Acl::parse(bytes) {
                assert_eq!(acl.narrow(0o640) & !0o640, 0);
                assert!(acl.inherited() <= Some(0o777));
            }
        });
    }
}
