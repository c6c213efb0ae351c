//! New files whose attributes are set as `tar` and `cp -a` do it. Each one's group is a register, which others read and
//! set while the file is open.

use std::cell::RefCell;

use baton_client::Handle;
use baton_wire::{
    Errno, Ino,
    fs::{SetAttr, SetTime, Timestamp},
};
use futures::future::LocalBoxFuture;

use super::{Program, Workload, attributes::Register};
use crate::name;

const UMASK: u16 = 0o077;
const SIZES: [usize; 4] = [0, 100, 100, 20_000];

pub struct Copies {
    dir: Ino,
    made: RefCell<Vec<Register>>,
}

impl Copies {
    pub fn new(dir: Ino) -> Self {
        Self { dir, made: RefCell::default() }
    }

    async fn copy(&self, program: &mut Program) -> Result<(), Errno> {
        let called = name(&program.number().to_string());
        let (ino, handle) = program.mount.create_without(UMASK, self.dir, &called, 0).await?;
        let group = Register::group_of(ino);
        self.made.borrow_mut().push(group);
        let filled = Self::fill(program, group, handle).await;
        let closed = program.mount.close(handle).await;
        filled.and(closed)
    }

    async fn fill(program: &mut Program, group: Register, handle: Handle) -> Result<(), Errno> {
        let (ino, data) = (group.inode.ino, vec![1; program.rng.pick(&SIZES)]);
        program.mount.write(ino, handle, 0, data.into()).await?;
        let mtime = Some(SetTime::To(Timestamp::default()));
        program.mount.set_attr(ino, SetAttr { mtime, ..SetAttr::default() }).await?;
        group.set(program).await?;
        if program.rng.chance(0.4) {
            program.think().await;
        }
        if program.rng.chance(0.5) {
            program
                .mount
                .set_attr(ino, SetAttr { mode: Some(0o644), ..SetAttr::default() })
                .await?;
        }
        Ok(())
    }
}

impl Workload for Copies {
    fn step<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        Box::pin(async move {
            let age = program.rng.below(3) as usize;
            let recent = self.made.borrow().iter().rev().nth(age).copied();
            match (recent, program.rng.below(10)) {
                (Some(group), 0) if !program.only_watches => group.set(program).await,
                (Some(group), 0..4) => group.get(program, false).await,
                (recent, _) if program.only_watches => match recent {
                    Some(group) => group.get(program, false).await,
                    None => Ok(()),
                },
                _ => self.copy(program).await.and(self.copy(program).await),
            }
        })
    }

    fn audit<'a>(&'a self, program: &'a mut Program) -> LocalBoxFuture<'a, Result<(), Errno>> {
        let made = self.made.borrow().clone();
        Box::pin(async move {
            for group in made {
                group.get(program, false).await?;
            }
            Ok(())
        })
    }
}
