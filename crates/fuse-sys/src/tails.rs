//! Seeing whether anybody still has a *tail*: a page that reached beyond the kernel's size for its file
//! when it left the cache.
//!
//! The kernel drops pages without telling us, so an eBPF program lists each tail as it goes. Nobody can
//! take a page that has gone, so one that has no references later has none for good.

mod search;

use std::{io, sync::Arc};

use baton_wire::Ino;
pub use search::StackSearch;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::bpf::{Assembler, Btf, Helper, Map, MapKind, Program, Register::*, Test::*};

const QUEUED_MAX: u32 = 4096;
const WORD: usize = 8;
/// Places on the stack.
const PAGE: i16 = -24;
const INO: i16 = -16;

#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Tail {
    /// Its address in the kernel.
    page: u64,
    ino: u64,
}

impl Tail {
    pub fn ino(self) -> Ino {
        Ino(self.ino)
    }
}

pub struct Tails {
    queue: Map<(), Tail>,
    /// How many have found no room there.
    missed: Map<u32, u64>,
    look: Program,
    pub search: Arc<StackSearch>,
    _link: std::os::fd::OwnedFd,
}

impl Tails {
    /// `device` is the mount's minor number. This may wait for a grace period of the kernel's.
    pub fn watch(device: u32) -> io::Result<Self> {
        let btf = Btf::of_kernel_with("fuse")?;
        let queue = Map::create(MapKind::Queue, QUEUED_MAX)?;
        let missed = Map::create(MapKind::Array, 1)?;
        let _link = on_drop(&btf, device as i32, &queue, &missed)?
            .attach(c"mm_filemap_delete_from_page_cache")?;
        let search = Arc::new(StackSearch::load(&btf)?);
        Ok(Self { queue, missed, look: look(&btf)?, search, _link })
    }

    /// Those that have gone since the last call.
    pub fn take(&self) -> impl Iterator<Item = Tail> {
        std::iter::from_fn(|| self.queue.take(&())).take(QUEUED_MAX as usize)
    }

    /// How many have gone unlisted so far.
    pub fn missed(&self) -> u64 {
        self.missed.get(&0).unwrap_or(0)
    }

    /// The page may have been freed and put to a like use, so only a no is sure.
    pub fn may_be_in_use(&self, tail: Tail) -> bool {
        !self.look.run(&[tail.page]).is_ok_and(|answer| answer == 0)
    }
}

/// Has each CPU let go of the pages that it has yet to move between LRU lists, as it does any that is read twice.
pub fn drain_batches() {
    let (nodes, none) = ([0_i32], std::ptr::null::<u8>());
    // SAFETY: it is asked to migrate no pages, and so uses none of the lists. Draining comes first.
    unsafe { libc::syscall(libc::SYS_move_pages, 0, 0_usize, none, nodes.as_ptr(), none, 0) };
}

/// The references do not count yet: a reader can take the page until just after this has run.
fn on_drop(
    btf: &Btf,
    device: i32,
    queue: &Map<(), Tail>,
    missed: &Map<u32, u64>,
) -> io::Result<Program> {
    let mut code = Assembler::default();
    let [is_tail, end] = code.labels();
    let (page, inode, page_end) = (R6, R7, R8);
    code.load(page, (R1, 0), WORD);
    // Reclaim takes only pages that nobody has, and has set their count to 0.
    code.fetch(R0, page, &[btf.field("folio._refcount")?]).jump_if(R0, Is, 0, end);
    code.fetch(inode, page, &[btf.field("folio.mapping")?, btf.field("address_space.host")?]);
    code.fetch(R0, inode, &[btf.field("inode.i_sb")?, btf.field("super_block.s_dev")?]);
    code.jump_if(R0, IsNot, device, end);
    code.fetch(R0, page, &[btf.field("folio.flags")?]);
    code.jump_if(R0, HasAnyOf, page_flag(btf, "PG_head")?, is_tail);
    code.fetch(page_end, page, &[btf.field("folio.index")?]).add(page_end, 1);
    code.shift_left(page_end, rustix::param::page_size().ilog2());
    code.fetch(R0, inode, &[btf.field("inode.i_size")?]).jump_if(R0, IsAtLeast, page_end, end);

    code.here(is_tail).store((Stack, PAGE), page, WORD);
    code.fetch(R0, inode, &[btf.field("inode.i_ino")?]).store((Stack, INO), R0, WORD);
    code.set_to_map(R1, queue).point(R2, PAGE).set(R3, 0).call(Helper::MapPush);
    code.jump_if(R0, Is, 0, end);
    code.set(R0, 0).store((Stack, PAGE), R0, WORD).look_up(missed, PAGE).jump_if(R0, Is, 0, end);
    code.set(R1, 1).add_atomically(R0, R1).here(end).exit(0);
    Program::tracing(code)
}

/// Run with a page, it gives 0 if that is no dropped page which somebody could copy from.
fn look(btf: &Btf) -> io::Result<Program> {
    let mut code = Assembler::default();
    let [used, unused] = code.labels();
    let (page, earlier_flags, references) = (R6, R7, R8);
    let (flags, is_listed) = (btf.field("folio.flags")?, page_flag(btf, "PG_lru")?);
    code.load(page, (R1, 0), WORD).fetch(earlier_flags, page, &[flags]);
    code.set(R0, earlier_flags).and(R0, page_flag(btf, "PG_uptodate")?).jump_if(R0, Is, 0, unused);
    code.fetch(references, page, &[btf.field("folio._refcount")?]);
    code.jump_if(references, Is, 0, unused);
    // Whoever is dropping it has it locked, and clears its mapping before letting go.
    code.jump_if(earlier_flags, HasAnyOf, page_flag(btf, "PG_locked")?, used);
    code.fetch(R0, page, &[btf.field("folio.mapping")?]).jump_if(R0, IsNot, 0, unused);
    // A page that is on no LRU list is on its way to one, in a batch that keeps a reference for any time.
    code.jump_if(references, IsNot, 1, used).jump_if(earlier_flags, HasAnyOf, is_listed, used);
    code.fetch(R0, page, &[flags]).jump_if(R0, HasAnyOf, is_listed, used);
    code.here(unused).exit(0).here(used).exit(1);
    Program::tracing(code)
}

fn page_flag(btf: &Btf, name: &str) -> io::Result<i32> {
    btf.constant("pageflags", name).map(|bit| 1 << bit)
}
