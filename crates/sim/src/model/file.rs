//! A file as a row of cells, each holding the number of the write that filled it.

use std::ops::Range;

use super::Model;
use crate::cells::HOLE;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct File(Vec<u32>);

#[derive(Clone, Debug)]
pub enum FileOp {
    Write {
        cells: Range<usize>,
        id: u32,
    },
    /// `at` is the cell that it got, if the call returned.
    Append {
        id: u32,
        at: Option<usize>,
    },
    /// A read of one cell and then a write of it, under a lock.
    Swap {
        cell: usize,
        from: u32,
        to: u32,
    },
    Truncate {
        len: usize,
    },
    Punch {
        cells: Range<usize>,
    },
    /// All of the file.
    Read(Vec<u32>),
    Size(usize),
}

impl FileOp {
    /// The number that it writes.
    pub fn id(&self) -> Option<u32> {
        match self {
            Self::Write { id, .. } | Self::Append { id, .. } | Self::Swap { to: id, .. } => {
                Some(*id)
            }
            _ => None,
        }
    }
}

impl File {
    fn written(&self, cells: Range<usize>, id: u32) -> Self {
        let mut row = self.0.clone();
        row.resize(row.len().max(cells.end), HOLE);
        row[cells].fill(id);
        Self(row)
    }
}

impl Model for File {
    type Op = FileOp;

    fn step(&self, op: &FileOp) -> Option<Self> {
        let len = self.0.len();
        match op {
            FileOp::Write { cells, id } => Some(self.written(cells.clone(), *id)),
            FileOp::Append { id, at } => {
                at.is_none_or(|at| at == len).then(|| self.written(len..len + 1, *id))
            }
            FileOp::Swap { cell, from, to } => (self.0.get(*cell).unwrap_or(&HOLE) == from)
                .then(|| self.written(*cell..cell + 1, *to)),
            FileOp::Truncate { len } => {
                let mut row = self.0.clone();
                row.resize(*len, HOLE);
                Some(Self(row))
            }
            FileOp::Punch { cells } => {
                Some(self.written(cells.start.min(len)..cells.end.min(len), HOLE))
            }
            FileOp::Read(row) => (*row == self.0).then(|| self.clone()),
            FileOp::Size(size) => (*size == len).then(|| self.clone()),
        }
    }

    fn only_observes(op: &FileOp) -> bool {
        matches!(op, FileOp::Read(_) | FileOp::Size(_))
    }
}
