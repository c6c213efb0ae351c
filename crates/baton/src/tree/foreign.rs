//! The extended attributes of other filesystems that a copy does without, and the account of them.

use std::collections::BTreeMap;

use baton_fuse::stores_xattr;
use indicatif::HumanCount;

use super::{held::Xattrs, nfs4_acl::Acl};

pub const ACCESS_ACL: &[u8] = b"system.posix_acl_access";
const DEFAULT_ACL: &[u8] = baton_wire::acl::DEFAULT_LIST;
const NFS4_ACL: &[u8] = b"system.nfs4_acl";
/// The same after a word of flags.
const NFS4_DACL: &[u8] = b"system.nfs4_dacl";
/// It only says what to audit.
const NFS4_SACL: &[u8] = b"system.nfs4_sacl";
/// Under `trusted.`, Lustre shows root where it keeps the file. That changes by itself, and would
/// have the file copied again.
const LUSTRE: [&str; 9] = ["dmv", "fid", "hsm", "link", "lma", "lmv", "lov", "som", "version"];

pub const NARROWED: &str = "its access control list cannot be carried over, so its copy grants \
    only what the list surely granted";

/// What one inode's copy goes without.
#[derive(Default)]
pub struct LeftBehind {
    names: Vec<Vec<u8>>,
    /// Among them is a list that said more than the mode does.
    pub is_narrowed: bool,
}

/// Whether it may say who has access.
pub fn is_list(name: &[u8]) -> bool {
    name.starts_with(b"system.") && name.windows(3).any(|it| it == b"acl") && name != NFS4_SACL
}

/// Makes an original's mode and attributes those that its copy should have.
pub fn leave_behind(mode: &mut u32, xattrs: &mut Xattrs) -> LeftBehind {
    let is_on_lustre =
        [&b"lustre.lov"[..], b"trusted.lma"].iter().any(|it| xattrs.contains_key(*it));
    let is_lustres = |name: &[u8]| {
        is_on_lustre
            && LUSTRE.iter().any(|it| name.strip_prefix(b"trusted.") == Some(it.as_bytes()))
    };
    let left: Xattrs =
        xattrs.extract_if(.., |name, _| !stores_xattr(name) || is_lustres(name)).collect();
    let (mode_before, kind, mut is_narrowed) = (*mode, *mode & libc::S_IFMT, false);
    for (name, value) in left.iter().filter(|(name, _)| is_list(name) && kind != libc::S_IFLNK) {
        let acl = match &name[..] {
            NFS4_ACL => Acl::parse(value),
            NFS4_DACL if left.contains_key(NFS4_ACL) => continue,
            NFS4_DACL => value.get(4..).and_then(Acl::parse),
            _ => None,
        };
        // With two kinds of list, there is no telling which one the server goes by.
        let has_two = xattrs.remove(ACCESS_ACL).is_some();
        let Some(acl) = acl.filter(|_| !has_two) else {
            (*mode, is_narrowed) = (*mode & !0o077, true);
            continue;
        };
        *mode = acl.narrow(*mode);
        is_narrowed |= acl.has_names() || *mode != mode_before;
        if let Some(permissions) = acl.inherited().filter(|_| kind == libc::S_IFDIR) {
            xattrs.insert(DEFAULT_ACL.into(), posix_list(permissions));
        }
    }
    LeftBehind { names: left.into_keys().collect(), is_narrowed }
}

/// With entries for the owner, the group and the others, as in Linux's `posix_acl_xattr.h`.
fn posix_list(permissions: u32) -> Vec<u8> {
    const VERSION: u32 = 2;
    let entry = |(tag, shift): (u32, u32)| [tag | (permissions >> shift & 7) << 16, u32::MAX];
    let entries = [(0x01, 6), (0x04, 3), (0x20, 0)].into_iter().flat_map(entry);
    [VERSION].into_iter().chain(entries).flat_map(u32::to_le_bytes).collect()
}

#[derive(Default)]
pub struct Tally {
    by_name: BTreeMap<Vec<u8>, u64>,
    narrowed: u64,
    with_acls: u64,
}

impl Tally {
    pub fn add(&mut self, left: &LeftBehind) {
        left.names.iter().for_each(|name| *self.by_name.entry(name.clone()).or_default() += 1);
        self.narrowed += u64::from(left.is_narrowed);
    }

    /// Counts what is brought along.
    pub fn add_acls(&mut self, xattrs: &Xattrs) {
        let has_list = xattrs.iter().any(|(name, value)| baton_wire::acl::is_extended(name, value));
        self.with_acls += u64::from(has_list);
    }

    pub fn print_acls(&self) {
        if self.with_acls > 0 {
            let (count, cost) = (HumanCount(self.with_acls), crate::acls::COST);
            println!("{count} files and directories came with access control lists. {cost}");
        }
    }

    pub fn print(&self) {
        for (name, count) in &self.by_name {
            println!(
                "Left behind {} on {} files and directories.",
                baton_wire::printable(name),
                HumanCount(*count)
            );
        }
        if self.narrowed > 0 {
            println!(
                "Some users may have lost access to the {} files and directories named above, and \
                 nobody has gained any. `setfacl` can give it back.",
                HumanCount(self.narrowed)
            );
        }
    }
}
