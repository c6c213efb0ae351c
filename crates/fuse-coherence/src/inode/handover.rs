//! A handover passes on what describes the kernel, and leaves out what describes this process.

use super::{Content, Inode, Late, Tick};
use crate::handover::frozen;

impl From<&Inode> for frozen::Inode {
    fn from(live: &Inode) -> Self {
        Self {
            lookups: live.lookups,
            own_lookups: live.own_lookups,
            has_new_permissions: live.has_new_permissions,
            handles: live.handles,
            readers: live.readers,
            storers: live.storers,
            has_closed_storer: live.has_closed_storer,
            has_stray_appends: live.has_stray_appends,
            announced_version: live.announced_version,
            told: live.told,
            floor: live.floor,
            ceiling: live.ceiling,
            resizes: live.resizes,
            confirmed_resizes: live.confirmed_resizes,
            landing: live.landing,
            is_paged: live.is_paged,
            padded_from: live.padded_from,
            ends: live.ends.into(),
            newest: live.newest.into(),
            late: live.late.map(Into::into),
            pages: live.pages.map(Into::into),
        }
    }
}

impl From<frozen::Inode> for Inode {
    fn from(frozen: frozen::Inode) -> Self {
        Self {
            lookups: frozen.lookups,
            own_lookups: frozen.own_lookups,
            has_new_permissions: frozen.has_new_permissions,
            handles: frozen.handles,
            readers: frozen.readers,
            storers: frozen.storers,
            has_closed_storer: frozen.has_closed_storer,
            has_stray_appends: frozen.has_stray_appends,
            announced_version: frozen.announced_version,
            told: frozen.told,
            floor: frozen.floor,
            ceiling: frozen.ceiling,
            resizes: frozen.resizes,
            confirmed_resizes: frozen.confirmed_resizes,
            landing: frozen.landing,
            is_paged: frozen.is_paged,
            padded_from: frozen.padded_from,
            ends: frozen.ends.into(),
            newest: frozen.newest.into(),
            late: frozen.late.map(Into::into),
            pages: frozen.pages.map(Into::into),
            ..Self::new(frozen.told)
        }
    }
}

impl From<Late> for frozen::Late {
    fn from(live: Late) -> Self {
        Self {
            thread: live.thread,
            sizes: live.sizes,
            drops_from: live.drops_from,
            is_truncation: live.is_truncation,
        }
    }
}

impl From<frozen::Late> for Late {
    fn from(frozen: frozen::Late) -> Self {
        Self {
            thread: frozen.thread,
            sizes: frozen.sizes,
            drops_from: frozen.drops_from,
            is_truncation: frozen.is_truncation,
            answered: Tick::default(),
            is_held: false,
        }
    }
}

impl From<Content> for frozen::Content {
    fn from(Content(version, mtime, size): Content) -> Self {
        Self(version, mtime, size)
    }
}

impl From<frozen::Content> for Content {
    fn from(frozen::Content(version, mtime, size): frozen::Content) -> Self {
        Self(version, mtime, size)
    }
}
