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
}

#[derive(Clone, Copy)]
struct Register {
    inode: Shared,
    is_extended: bool,
    is_directory: bool,
}

impl Attributes {
    pub async fn new(program: &mut Program, dir: Ino) -> Result<Self, Errno> {
        let mut registers = Vec::new();
        for number in 0..program.rng.within(1..5) {
            let kind = program.rng.pick(&[Kind::File, Kind::Dir]);
            let ino = program.make(dir, &number.to_string(), kind).await?;
            let is_extended = program.rng.chance(0.5);
            let (inode, is_directory) = (Shared { ino, unit: UNIT }, kind == Kind::Dir);
            registers.push(Register { inode, is_extended, is_directory });
        }
        Ok(Self { registers })
    }
}

impl Register {
    async fn set(self, program: &Program) -> Result<(), Errno> {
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

    async fn get(self, program: &mut Program) -> Result<(), Errno> {
        let (start, ino) = (program.now(), self.inode.ino);
        let row = match self.is_extended {
            true => program.mount.xattr(ino).await.map(|value| cells::parse(&value, UNIT)),
            false => {
                let attr = match program.rng.chance(0.5) {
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
        let register = program.rng.pick(&self.registers);
        if register.is_directory && !program.only_watches && program.rng.chance(0.3) {
            // A busy directory is known by its permissions alone.
            let name = program.number().to_string();
            return Box::pin(async move {
                program.make(register.inode.ino, &name, Kind::File).await.map(drop)
            });
        }
        match !program.only_watches && program.rng.chance(0.25) {
            true => Box::pin(register.set(program)),
            false => Box::pin(register.get(program)),
        }
    }

    fn audit<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        Box::pin(async move {
            for register in &self.registers {
                register.get(program).await?;
            }
            Ok(())
        })
    }
}
