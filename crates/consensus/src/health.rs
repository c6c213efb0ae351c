//! The failures that stop every group of a role.

use std::{cell::OnceCell, fmt::Display, io, rc::Rc};

use baton_host::Signal;
use baton_wire::{DecodeError, OtherFormat};

/// Why this disk's replicas cannot be trusted any more.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// After a failed write or sync, nobody knows what the disk holds.
    #[error("the metadata disk failed: {0}")]
    Disk(String),
    #[error("the metadata on this disk is corrupt: {0}")]
    Corrupt(String),
    /// Nothing is wrong with the disk, and no replica may be given up for it.
    #[error("some metadata on this disk is in {0}")]
    OtherFormat(#[from] OtherFormat),
    #[error(
        "group {group} has committed other entries than this disk holds, at or before index \
         {index}. That takes an old copy of a disk while two more nodes were away, and changes \
         that were acknowledged just before may be lost. Keep the files that are set aside"
    )]
    Forked { group: u32, index: u64 },
}

impl Error {
    /// Whether the files cannot be used again, on a disk that may well be sound.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Corrupt(_) | Self::Forked { .. })
    }

    pub(crate) fn corrupt(cause: impl Display) -> Self {
        Self::Corrupt(cause.to_string())
    }

    pub(crate) fn undecodable(what: impl Display, error: DecodeError) -> Self {
        match error {
            DecodeError::OtherFormat(format) => format.into(),
            _ => Self::corrupt(format!("{what}: {error}")),
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        match error.kind() {
            InvalidData | UnexpectedEof | NotFound => Self::corrupt(error),
            _ => Self::Disk(error.to_string()),
        }
    }
}

impl From<redb::Error> for Error {
    fn from(error: redb::Error) -> Self {
        match error {
            redb::Error::Io(error) => error.into(),
            redb::Error::PreviousIo => Self::Disk(error.to_string()),
            _ => Self::corrupt(error),
        }
    }
}

/// The first failure, shared by everything that depends on one disk. Clones are the same.
#[derive(Clone, Default)]
pub(crate) struct Health(Rc<(OnceCell<Error>, Signal)>);

impl Health {
    pub fn fail(&self, error: Error) {
        let (first, signal) = &*self.0;
        if first.set(error.clone()).is_ok() {
            tracing::error!(%error, "stopping every replica of this role");
            signal.notify();
        }
    }

    /// Gives the value, or else records the failure.
    pub fn check<T>(&self, result: Result<T, impl Into<Error>>) -> Option<T> {
        result.map_err(|error| self.fail(error.into())).ok()
    }

    pub fn has_failed(&self) -> bool {
        self.0.0.get().is_some()
    }

    pub async fn failed(&self) -> Error {
        let (first, signal) = &*self.0;
        loop {
            match first.get() {
                Some(error) => return error.clone(),
                None => signal.wait().await,
            }
        }
    }
}
