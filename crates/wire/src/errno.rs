//! The errors that a program can see.

use std::{fmt, io};

use serde::{Deserialize, Serialize};

/// A Linux error number.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Errno(pub i32);

impl Errno {
    pub const TOOBIG: Self = Self(libc::E2BIG);
    pub const ACCES: Self = Self(libc::EACCES);
    pub const AGAIN: Self = Self(libc::EAGAIN);
    pub const BADF: Self = Self(libc::EBADF);
    pub const BUSY: Self = Self(libc::EBUSY);
    pub const DQUOT: Self = Self(libc::EDQUOT);
    pub const EXIST: Self = Self(libc::EEXIST);
    pub const FBIG: Self = Self(libc::EFBIG);
    pub const INTR: Self = Self(libc::EINTR);
    pub const INVAL: Self = Self(libc::EINVAL);
    pub const IO: Self = Self(libc::EIO);
    pub const ISDIR: Self = Self(libc::EISDIR);
    pub const LOOP: Self = Self(libc::ELOOP);
    pub const MLINK: Self = Self(libc::EMLINK);
    pub const NAMETOOLONG: Self = Self(libc::ENAMETOOLONG);
    pub const NODATA: Self = Self(libc::ENODATA);
    pub const NOENT: Self = Self(libc::ENOENT);
    pub const NOLCK: Self = Self(libc::ENOLCK);
    pub const NOMEM: Self = Self(libc::ENOMEM);
    pub const NOSPC: Self = Self(libc::ENOSPC);
    pub const NOSYS: Self = Self(libc::ENOSYS);
    pub const NOTDIR: Self = Self(libc::ENOTDIR);
    pub const NOTEMPTY: Self = Self(libc::ENOTEMPTY);
    pub const NOTSUP: Self = Self(libc::EOPNOTSUPP);
    pub const NXIO: Self = Self(libc::ENXIO);
    pub const PERM: Self = Self(libc::EPERM);
    pub const RANGE: Self = Self(libc::ERANGE);
    pub const ROFS: Self = Self(libc::EROFS);
    pub const STALE: Self = Self(libc::ESTALE);
    pub const TXTBSY: Self = Self(libc::ETXTBSY);
    pub const XDEV: Self = Self(libc::EXDEV);
}

impl fmt::Display for Errno {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        io::Error::from_raw_os_error(self.0).fmt(f)
    }
}

impl fmt::Debug for Errno {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl std::error::Error for Errno {}
