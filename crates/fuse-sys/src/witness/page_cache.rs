//! Seeing whether a file's page is cached, and has been read.
//!
//! `FUSE_NOTIFY_RETRIEVE` gives the memory of a page that has yet to be read as it finds it, on any kernel that
//! lacks the fix for CVE-2026-53167. `mincore` and `cachestat` would take an `open`.

use std::{
    io,
    os::fd::{AsRawFd, BorrowedFd},
};

use super::programs::{fetch_file, files_of_thread};
use crate::bpf::{Assembler, Btf, Field, Program, Register::*, Test::*};

const WORD: usize = 8;
/// The low bits of an `xarray`'s entry say what it is. An internal one is a node, if it is large enough to be an
/// address. A small one names a sibling's slot, or asks for another walk.
const TAG_BITS: u32 = 2;
const TAG: i32 = (1 << TAG_BITS) - 1;
const INTERNAL: i32 = 2;
const NO_NODE_UP_TO: i32 = 4096;
const DEPTH_MAX: i32 = 16;
/// A walk takes no lock, so it must start again if the tree loses a level under it.
const WALKS_MAX: usize = 8;

enum Walk {
    Unread,
    Read,
    Astray,
}

pub struct PageCache(Program);

impl PageCache {
    /// The program walks the file's `xarray`, as `xas_load` does.
    pub fn load() -> io::Result<Self> {
        let btf = Btf::of_kernel_with("fuse")?;
        let head = [btf.field("file.f_mapping")?, btf.field("address_space.i_pages.xa_head")?];
        let (shift, flags) = (btf.field("xa_node.shift")?, btf.field("page.flags")?);
        let slots = Field { offset: btf.offset("xa_node.slots")?, size: WORD };
        let last_slot = (btf.offset("xa_node.marks")? - slots.offset) / WORD as i32 - 1;
        let is_read = 1 << btf.constant("pageflags", "PG_uptodate")?;

        let mut code = Assembler::default();
        let [descend, within, found, leaf, unread, astray] = code.labels();
        let (entry, node, index, depth) = (R6, R7, R8, R9);
        let fetch_slot = |code: &mut Assembler| {
            code.shift_left(entry, WORD.ilog2()).add(entry, node).fetch(entry, entry, &[slots]);
        };
        fetch_file(code.set(R6, R1), R7, (R6, 0), &files_of_thread(&btf)?);
        code.load(index, (R6, WORD as i16), WORD).fetch(entry, R7, &head).set(depth, 0);
        // With no node, the head is the first page.
        code.set(R0, entry).and(R0, TAG).jump_if(R0, Is, INTERNAL, descend);
        code.jump_if(index, IsNot, 0, unread).jump(leaf);

        code.here(descend).jump_if(entry, IsAtMost, NO_NODE_UP_TO, astray);
        code.jump_if(depth, IsAtLeast, DEPTH_MAX, astray).set(node, entry).add(node, -INTERNAL);
        code.fetch(R0, node, &[shift]).set(entry, index).shift_right_by(entry, R0);
        code.jump_if(depth, IsNot, 0, within).jump_if(entry, IsAtLeast, last_slot + 1, unread);
        fetch_slot(code.here(within).add(depth, 1).and(entry, last_slot));
        code.set(R0, entry).and(R0, TAG).jump_if(R0, IsNot, INTERNAL, leaf);
        code.jump_if(entry, IsAtLeast, (last_slot + 1) << TAG_BITS, found);
        fetch_slot(code.shift_right(entry, TAG_BITS));
        code.here(found).set(R0, entry).and(R0, TAG).jump_if(R0, Is, INTERNAL, descend);

        // An evicted page leaves a tagged value behind.
        code.here(leaf).jump_if(entry, Is, 0, unread).jump_if(entry, HasAnyOf, TAG, unread);
        code.fetch(R0, entry, &[flags]).and(R0, is_read).jump_if(R0, Is, 0, unread);
        code.exit(Walk::Read as i32);
        code.here(unread).exit(Walk::Unread as i32).here(astray).exit(Walk::Astray as i32);
        Program::tracing(code).map(Self)
    }

    /// `file` may be open for its path only.
    pub fn has_read(&self, file: BorrowedFd, offset: u64) -> io::Result<bool> {
        let arguments = [file.as_raw_fd() as u64, offset / rustix::param::page_size() as u64];
        for _ in 0..WALKS_MAX {
            let walk = self.0.run(&arguments)?;
            if walk != Walk::Astray as u32 {
                return Ok(walk == Walk::Read as u32);
            }
        }
        Err(io::Error::other("the file's page cache keeps changing"))
    }
}
