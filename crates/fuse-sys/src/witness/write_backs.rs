//! Seeing whether a file has write-backs that its pages no longer show.
//!
//! Before Linux 6.16 the kernel writes a copy of a page back, and the page itself is clean at once. So a
//! purge can end while the copy has yet to be sent, as it has throughout a truncation.

use std::{
    io,
    os::fd::{AsRawFd, BorrowedFd},
};

use super::programs::{fetch_file, files_of_thread};
use crate::bpf::{Assembler, Btf, Program, Register::*, Test::*};

pub struct WriteBacks {
    copies: Program,
    mappings: Program,
}

impl WriteBacks {
    /// `None` if this kernel makes no such copies.
    pub fn load() -> io::Result<Option<Self>> {
        let btf = Btf::of_kernel_with("fuse")?;
        let Ok(copies) = btf.field("fuse_inode.writepages.rb_node") else { return Ok(None) };
        let mut code = Assembler::default();
        let [none] = code.labels();
        fetch_file(code.set(R6, R1), R7, (R6, 0), &files_of_thread(&btf)?);
        code.fetch(R7, R7, &[btf.field("file.f_inode")?]).add(R7, -btf.offset("fuse_inode.inode")?);
        code.fetch(R0, R7, &[copies]).jump_if(R0, Is, 0, none).exit(1).here(none).exit(0);
        let copies = Program::tracing(code)?;

        let mut code = Assembler::default();
        let [none] = code.labels();
        let count = [btf.field("file.f_mapping")?, btf.field("address_space.i_mmap_writable")?];
        fetch_file(code.set(R6, R1), R7, (R6, 0), &files_of_thread(&btf)?);
        code.fetch(R0, R7, &count).jump_if(R0, Is, 0, none).exit(1).here(none).exit(0);
        Ok(Some(Self { copies, mappings: Program::tracing(code)? }))
    }

    /// Whether any is unanswered. It misses one for the instant in which that takes another's place,
    /// under the inode's spinlock.
    pub fn are_out(&self, file: BorrowedFd) -> io::Result<bool> {
        Ok(self.copies.run(&[file.as_raw_fd() as u64])? != 0)
    }

    /// Whether more may come, from a mapping that is writable or can be made so.
    pub fn has_shared_mapping(&self, file: BorrowedFd) -> io::Result<bool> {
        Ok(self.mappings.run(&[file.as_raw_fd() as u64])? != 0)
    }
}
