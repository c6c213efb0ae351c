//! Seeing whether a program holds a file that it has not opened, as an `O_PATH` descriptor does.
//!
//! No request says so. But each holder has a reference to one of the inode's names.

use std::{
    io,
    os::fd::{AsRawFd, BorrowedFd},
};

use super::programs::{fetch_file, files_of_thread};
use crate::bpf::{Assembler, Btf, Program, Register::*, Test::*};

/// An inode for which the kernel has more names than this counts as held.
const NAMES_MAX: usize = 128;

pub struct Paths(Program);

impl Paths {
    pub fn load() -> io::Result<Self> {
        let btf = Btf::of_kernel_with("fuse")?;
        let link = btf.offset("dentry.d_u.d_alias").or_else(|_| btf.offset("dentry.d_alias"))?;
        let (count, next) = (btf.field("dentry.d_lockref.count")?, btf.field("hlist_node.next")?);
        let mut code = Assembler::default();
        let [counted] = code.labels();
        fetch_file(code.set(R6, R1), R7, (R6, 0), &files_of_thread(&btf)?);
        code.fetch(R7, R7, &[btf.field("file.f_inode")?, btf.field("inode.i_dentry.first")?]);
        code.set(R8, 0);
        for _ in 0..NAMES_MAX {
            code.jump_if(R7, Is, 0, counted).set(R6, R7).add(R6, -link);
            code.fetch(R6, R6, &[count]).add(R8, R6).fetch(R7, R7, &[next]);
        }
        code.exit(0).here(counted).exit(R8);
        Program::tracing(code).map(Self)
    }

    /// Whether anything but this descriptor holds its file. A call that is under way does too.
    pub fn is_held_beside(&self, file: BorrowedFd) -> bool {
        self.0.run(&[file.as_raw_fd() as u64]).ok() != Some(1)
    }
}
