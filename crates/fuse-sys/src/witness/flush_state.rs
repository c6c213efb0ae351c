//! Seeing what the kernel has yet to write back, or to report. Asking would take an `open`, or use the report up.

use std::{
    io,
    os::fd::{AsRawFd, BorrowedFd},
};

use super::programs::{fetch_file, files_of_thread};
use crate::bpf::{Assembler, Btf, Program, Register::*, Test::*};

/// Above these flags of its own, an `xarray` has one for each mark that any of its entries has.
const XARRAY_FLAGS: u32 = 0xffff;
const ERRSEQ_SEEN: u32 = 1 << 12;

pub struct FlushState {
    page_marks: Program,
    last_error: Program,
    waiters: Program,
}

impl FlushState {
    pub fn load() -> io::Result<Self> {
        let btf = Btf::of_kernel_with("fuse")?;
        let fetch = |path: &[&str]| {
            let path: Vec<_> = path.iter().map(|it| btf.field(it)).collect::<io::Result<_>>()?;
            let mut code = Assembler::default();
            fetch_file(code.set(R6, R1), R7, (R6, 0), &files_of_thread(&btf)?);
            code.fetch(R7, R7, &path);
            io::Result::Ok(code)
        };
        let reader_of = |path: &[&str]| {
            let mut code = fetch(path)?;
            code.exit(R7);
            Program::tracing(code)
        };
        let mut waiters = fetch(&["file.f_inode", "inode.i_sb", "super_block.s_bdi"])?;
        let [none] = waiters.labels();
        waiters.add(R7, btf.offset("backing_dev_info.wb_waitq.head")?);
        waiters.fetch(R0, R7, &[btf.field("list_head.next")?]);
        waiters.jump_if(R0, Is, R7, none).exit(1).here(none).exit(0);
        Ok(Self {
            page_marks: reader_of(&["file.f_mapping", "address_space.i_pages.xa_flags"])?,
            last_error: reader_of(&["file.f_inode", "inode.i_sb", "super_block.s_wb_err"])?,
            waiters: Program::tracing(waiters)?,
        })
    }

    /// Whether some call is waiting for the flusher of its file system.
    pub fn is_awaited(&self, file: BorrowedFd) -> io::Result<bool> {
        Ok(self.waiters.run(&[file.as_raw_fd() as u64])? != 0)
    }

    /// Whether none of its pages is dirty, or being written back.
    pub fn is_clean(&self, file: BorrowedFd) -> io::Result<bool> {
        Ok(self.page_marks.run(&[file.as_raw_fd() as u64])? & !XARRAY_FLAGS == 0)
    }

    /// Whether a write-back has failed on its file system, and no `syncfs` has said so yet.
    pub fn owes_error(&self, file: BorrowedFd) -> io::Result<bool> {
        let error = self.last_error.run(&[file.as_raw_fd() as u64])?;
        Ok(error != 0 && error & ERRSEQ_SEEN == 0)
    }
}
