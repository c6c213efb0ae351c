//! An inode's group, or one of its extended attributes, used as a register.
//!
//! Each is recorded as a file of one cell, so the checker of files judges it.

use baton_wire::{
    Errno, Ino,
    fs::{Kind, SetAttr},
};
use futures::future::LocalBoxFuture;

use super::{Program, Workload, files::Shared};
use crate::{cells, model::file::FileOp};

const UNIT: usize = 8;

pub struct Attributes {
    registers: Vec<Register>,
    /// A directory that is also added to and walked through. It is apart from the others, because
    /// both keep the kernel's attributes fresh, which would hide a failure to drop them.
    busy: Register,
}

#[derive(Clone, Copy)]
pub struct Register {
    pub inode: Shared,
    is_extended: bool,
}

impl Attributes {
    pub async fn new(program: &mut Program, dir: Ino) -> Result<Self, Errno> {
        let mut registers = Vec::new();
        for number in 0..program.rng.within(1..5) {
            let kind = program.rng.pick(&[Kind::File, Kind::Dir]);
            registers.push(Register::new(program, dir, &number.to_string(), kind).await?);
        }
        Ok(Self { registers, busy: Register::new(program, dir, "busy", Kind::Dir).await? })
    }

    async fn use_busy(&self, program: &mut Program) -> Result<(), Errno> {
        if !program.only_watches && program.rng.chance(0.3) {
            let name = program.number().to_string();
            return program.make(self.busy.inode.ino, &name, Kind::File).await.map(drop);
        }
        let walks = program.rng.chance(0.5);
        self.busy.set_or_get(program, walks).await
    }
}

impl Register {
    async fn new(program: &mut Program, dir: Ino, name: &str, kind: Kind) -> Result<Self, Errno> {
        let ino = program.make(dir, name, kind).await?;
        Ok(Self { inode: Shared { ino, unit: UNIT }, is_extended: program.rng.chance(0.5) })
    }

    pub fn group_of(ino: Ino) -> Self {
        Self { inode: Shared { ino, unit: UNIT }, is_extended: false }
    }

    async fn set_or_get(self, program: &mut Program, walks: bool) -> Result<(), Errno> {
        match !program.only_watches && program.rng.chance(0.25) {
            true => self.set(program).await,
            false => self.get(program, walks).await,
        }
    }

    pub async fn set(self, program: &Program) -> Result<(), Errno> {
        let (start, id, ino) = (program.now(), program.number(), self.inode.ino);
        let outcome = match self.is_extended {
            true => program.mount.set_xattr(ino, cells::fill(id, UNIT, 1)).await,
            false => {
                program.mount.set_attr(ino, SetAttr { gid: Some(id), ..SetAttr::default() }).await
            }
        };
        let place = self.inode.record(program, start, FileOp::Write { cells: 0..1, id }, &outcome);
        outcome.map(|()| self.inode.mark_saved(program, [place]))
    }

    pub async fn get(self, program: &Program, walks: bool) -> Result<(), Errno> {
        let (start, ino) = (program.now(), self.inode.ino);
        let row = match self.is_extended {
            true => program.mount.xattr(ino).await.map(|value| cells::parse(&value, UNIT)),
            false => {
                let attr = match walks {
                    true => program.mount.permissions(ino).await,
                    false => program.mount.stat(ino).await,
                };
                attr.map(|attr| Vec::from_iter((attr.gid != 0).then_some(attr.gid)))
            }
        };
        self.inode.record(program, start, FileOp::Read(row.clone().unwrap_or_default()), &row);
        row.map(drop)
    }
}

impl Workload for Attributes {
    fn step<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        Box::pin(async move {
            program.rng.pick(&self.registers).set_or_get(program, false).await?;
            match program.rng.chance(0.5) {
                true => self.use_busy(program).await,
                false => Ok(()),
            }
        })
    }

    fn audit<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        Box::pin(async move {
            for register in self.registers.iter().chain([&self.busy]) {
                register.get(program, false).await?;
            }
            Ok(())
        })
    }
}
