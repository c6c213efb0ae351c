//! The witness's eBPF programs. Each reads the kernel's memory, and writes only to its own maps.

use std::{io, mem::offset_of};

use super::{Count, Excuse, Listing, Maps, Orphan, Pin, Sight, UNTRACKED};
use crate::{
    bpf::{
        Assembler, Btf, Field, Helper, Label, Program,
        Register::{self, *},
        Test::*,
    },
    init::MAX_PAGES_PER_REQUEST,
};

/// The references to a page that is being purged: the cache's, and the purger's.
const REFERENCES_OF_A_PURGE: i32 = 2;
/// A pin adds `GUP_PIN_COUNTING_BIAS` to a small folio's references.
const PIN_SHIFT: u32 = 10;
/// How far a bucket of unanswered requests is followed.
const BUCKET_MAX: i32 = 64;
/// The low bits of a `mapping` that is no file's.
const NO_FILES: i32 = 3;
/// In place of a request's number, which is even: the orphan had no pin, and its file no mapping to store into.
/// Most orphans are such. One that is lost sight of is only reported as untracked.
const NO_MAPPING: i32 = 1;

const WORD: usize = 8;
/// An entry of an array of addresses, or a list's link to its next member.
const POINTER: Field = Field { offset: 0, size: WORD };
/// Places on the stack.
const SCRATCH: i16 = -8;
const KEY: i16 = -16;
const EARLIER_FLAGS: i16 = -24;
const VALUE: i16 = -96;

/// Where the running kernel has what the programs read.
pub struct Layout {
    flags: Field,
    is_large: i32,
    is_dirty: i32,
    is_listed: i32,
    is_filled: i32,
    references: Field,
    /// A kernel without this gives FUSE no large folios.
    large_pins: Option<Field>,
    /// Disks pin their buffers from Linux 6.5 on, and FUSE from 6.10. Before, they took plain references.
    counts_references: bool,
    mapped: Field,
    mapping: Field,
    index: Field,
    host: Field,
    superblock: Field,
    device: Field,
    ino: Field,
    size: Field,
    writers: Field,
    /// From an inode to the list of its open files that have been mapped for storing.
    storers: i32,
    files: [Field; 3],
    /// From the device's file to the hash table of the requests that have been read and not answered.
    unanswered: [Field; 2],
    link_in_request: i32,
    unique: Field,
    args: Field,
    has_buffer: (Field, i32),
    sends_pages: (Field, i32),
    pages: Field,
    page_count: Field,
    /// Where a request's arguments are in the block that is freed once its pages are unpinned.
    args_in_block: i32,
}

impl Layout {
    pub fn of(btf: &Btf) -> io::Result<Self> {
        let either = |new, old| btf.field(new).or_else(|_| btf.field(old));
        let of_page = |name| {
            btf.field(&format!("folio.{name}")).or_else(|_| btf.field(&format!("page.{name}")))
        };
        let page_flag = |name| btf.constant("pageflags", name).map(|bit| 1 << bit);
        let is_pinned = btf.flag("fuse_args.is_pinned");
        Ok(Self {
            flags: of_page("flags")?,
            is_large: page_flag("PG_head")?,
            is_dirty: page_flag("PG_dirty")?,
            is_listed: page_flag("PG_lru")?,
            is_filled: page_flag("PG_uptodate")?,
            references: of_page("_refcount")?,
            large_pins: btf.field("folio._pincount").ok(),
            counts_references: is_pinned.is_err() || btf.constant("", "BIO_PAGE_PINNED").is_err(),
            mapped: of_page("_mapcount")?,
            mapping: of_page("mapping")?,
            index: of_page("index")?,
            host: btf.field("address_space.host")?,
            superblock: btf.field("inode.i_sb")?,
            device: btf.field("super_block.s_dev")?,
            ino: btf.field("inode.i_ino")?,
            size: btf.field("inode.i_size")?,
            writers: btf.field("inode.i_writecount")?,
            storers: btf.offset("fuse_inode.write_files")? - btf.offset("fuse_inode.inode")?,
            files: files_of_thread(btf)?,
            unanswered: [btf.field("file.private_data")?, btf.field("fuse_dev.pq.processing")?],
            link_in_request: btf.offset("fuse_req.list")?,
            unique: btf.field("fuse_req.in.h.unique")?,
            args: btf.field("fuse_req.args")?,
            has_buffer: is_pinned.or_else(|_| btf.flag("fuse_args.user_pages"))?,
            sends_pages: btf.flag("fuse_args.in_pages")?,
            pages: either("fuse_args_pages.folios", "fuse_args_pages.pages")?,
            page_count: either("fuse_args_pages.num_folios", "fuse_args_pages.num_pages")?,
            args_in_block: btf.offset("fuse_io_args.ap.args")?,
        })
    }
}

pub struct Author<'a> {
    pub layout: &'a Layout,
    pub maps: &'a Maps,
    /// The mount's device number.
    pub device: i32,
}

/// A field of the record that is being made on the stack.
macro_rules! new {
    ($record:ty, $field:ident) => {
        (Stack, VALUE + offset_of!($record, $field) as i16)
    };
}

/// A field of the record that a register points at.
macro_rules! at {
    ($register:expr, $record:ty, $field:ident) => {
        ($register, offset_of!($record, $field) as i16)
    };
}

impl Author<'_> {
    /// A page leaves the cache. If it is ours and somebody still has it, it is an orphan.
    pub fn on_drop(&self) -> io::Result<Program> {
        let (layout, maps, mut code) = (self.layout, self.maps, Assembler::default());
        let [mapped, counted, record, missed, untracked, end] = code.labels();
        let (page, inode, pins) = (R6, R7, R8);
        code.load(page, (R1, 0), WORD).store((Stack, KEY), page, WORD);
        code.fetch(R0, page, &[layout.references]);
        code.jump_if(R0, IsAtMost, REFERENCES_OF_A_PURGE, end);
        code.fetch(inode, page, &[layout.mapping, layout.host]);
        code.fetch(R0, inode, &[layout.superblock, layout.device]);
        code.jump_if(R0, IsNot, self.device, end);
        code.fetch(R0, inode, &[layout.writers]).jump_if(R0, Is, 0, end);
        // A truncation lowers the size first, and what it cuts off is not lost.
        code.fetch(R9, page, &[layout.index]).store(new!(Orphan, index), R9, WORD);
        code.shift_left(R9, rustix::param::page_size().ilog2());
        code.fetch(R0, inode, &[layout.size]).jump_if(R9, IsAtLeast, R0, end);
        code.fetch(R0, inode, &[layout.ino]).store(new!(Orphan, ino), R0, WORD);
        self.count_pins(&mut code, pins, page);
        code.set(R0, 0).store(new!(Orphan, excused), R0, WORD);
        code.store(new!(Orphan, excused_by), R0, WORD);
        // With no mapping, plain references are not direct reads, but such as a socket's after `sendfile`.
        code.add(inode, layout.storers).fetch(R0, inode, &[POINTER]);
        code.jump_if(R0, IsNot, inode, mapped).jump_if(pins, IsNot, 0, counted);
        code.set(R0, NO_MAPPING).store(new!(Orphan, excused_by), R0, WORD);
        code.jump(counted).here(mapped);
        if layout.counts_references {
            self.add_references(&mut code, pins, page, REFERENCES_OF_A_PURGE);
        }
        code.here(counted).store(new!(Orphan, pins), pins, WORD);

        // An excuse holds while its read is landing.
        code.look_up(&maps.excuses, KEY).jump_if(R0, Is, 0, record).set(R9, R0);
        code.load(R0, at!(R9, Excuse, block), WORD).store((Stack, SCRATCH), R0, WORD);
        code.look_up(&maps.landings, SCRATCH).jump_if(R0, Is, 0, record).load(R0, (R0, 0), WORD);
        code.load(R1, at!(R9, Excuse, unique), WORD).jump_if(R0, IsNot, R1, record);
        code.store(new!(Orphan, excused_by), R1, WORD);
        code.load(R0, at!(R9, Excuse, pins), WORD).store(new!(Orphan, excused), R0, WORD);

        // The count rises first, so that it is never 0 beside a record.
        self.count(code.here(record), Count::Orphans, 1);
        code.put(&maps.orphans, KEY, VALUE).jump_if(R0, IsNot, 0, missed).exit(0);
        self.count(code.here(missed), Count::Orphans, -1);
        code.load(R0, new!(Orphan, excused_by), WORD).jump_if(R0, Is, NO_MAPPING, untracked);
        self.count(&mut code, Count::Missed, 1);
        code.exit(0).here(untracked).load(R0, new!(Orphan, ino), WORD);
        self.report_untracked(&mut code);
        code.here(end).exit(0);
        Program::tracing(code)
    }

    /// Any page is freed. If it is an orphan, its last user has left it dirty or clean.
    pub fn on_free(&self) -> io::Result<Program> {
        let (maps, mut code) = (self.maps, Assembler::default());
        let [lost, untracked, forget, end] = code.labels();
        let (page, orphan) = (R6, R7);
        code.load(page, (R1, 0), WORD);
        self.point_at_count(&mut code, Count::Orphans, end);
        code.load(R0, (R0, 0), WORD).jump_if(R0, Is, 0, end);
        self.judge(&mut code, (page, orphan), [end, forget, untracked, lost]);
        code.jump(forget).here(untracked).load(R0, at!(orphan, Orphan, ino), WORD);
        self.report_untracked(&mut code);
        code.jump(forget);
        code.here(lost).load(R0, at!(orphan, Orphan, ino), WORD).store((Stack, VALUE), R0, WORD);
        code.put(&maps.losses, VALUE, VALUE).jump_if(R0, Is, 0, forget);
        self.count(&mut code, Count::Missed, 1);
        code.here(forget).remove(&maps.orphans, KEY).jump_if(R0, IsNot, 0, end);
        self.count(&mut code, Count::Orphans, -1);
        code.here(end).exit(0);
        Program::tracing(code)
    }

    /// Run with a page, it gives the [`Sight`] of that orphan.
    pub fn look(&self) -> io::Result<Program> {
        let mut code = Assembler::default();
        let [harmless, untracked, lost] = code.labels();
        let (page, orphan) = (R6, R7);
        code.load(page, (R1, 0), WORD);
        // A page is dirtied before it is unpinned, so the pins are read first.
        self.count_pins(&mut code, R9, page);
        if self.layout.counts_references {
            self.add_references(&mut code, R9, page, 0);
        }
        self.judge(&mut code, (page, orphan), [harmless, harmless, untracked, lost]);
        code.jump_if(R9, Is, 0, harmless).exit(Sight::Pinned as i32);
        code.here(harmless).exit(Sight::Harmless as i32);
        code.here(untracked).exit(Sight::Untracked as i32);
        code.here(lost).exit(Sight::Lost as i32);
        Program::tracing(code)
    }

    /// Run as [`Self::for_each_page`] says, it queues each page of a buffer that is ours, or in no file.
    pub fn list_pins(&self) -> io::Result<Program> {
        let layout = self.layout;
        self.for_each_page(layout.has_buffer, |code, skip| {
            let [wanted] = code.labels();
            code.load(R0, new!(Pin, mapping), WORD).jump_if(R0, Is, 0, wanted);
            code.jump_if(R0, HasAnyOf, NO_FILES, skip);
            code.fetch(R0, R0, &[layout.host, layout.superblock, layout.device]);
            code.jump_if(R0, IsNot, self.device, skip).here(wanted);
        })
    }

    /// The same for each page of a write through the page cache that programs cannot see.
    pub fn list_unseen(&self) -> io::Result<Program> {
        self.for_each_page(self.layout.sends_pages, |code, skip| {
            let [wanted] = code.labels();
            code.load(R0, new!(Pin, mapping), WORD).jump_if(R0, Is, 0, wanted);
            code.fetch(R0, R9, &[self.layout.flags]);
            code.jump_if(R0, HasAnyOf, self.layout.is_filled, skip).here(wanted);
        })
    }

    /// The same for each page of a write-back that is pinned, or has been until just now. From Linux 6.16
    /// nothing else dirties a page during its write-back.
    pub fn list_held(&self) -> io::Result<Program> {
        self.for_each_page(self.layout.sends_pages, |code, skip| {
            let [wanted] = code.labels();
            self.count_pins(code, R0, R9);
            code.jump_if(R0, IsNot, 0, wanted).fetch(R0, R9, &[self.layout.flags]);
            code.and(R0, self.layout.is_dirty).jump_if(R0, Is, 0, skip).here(wanted);
        })
    }

    /// The program [finds a request](find_request), and gives a [`Listing`]. If the request has
    /// this flag, it queues a [`Pin`] for each page, in `R9`, that `select` does not skip.
    fn for_each_page(
        &self,
        (byte, flag): (Field, i32),
        select: impl FnOnce(&mut Assembler, Label),
    ) -> io::Result<Program> {
        let (layout, mut code) = (self.layout, Assembler::default());
        let [next, listed, other, none] = code.labels();
        find_request(&mut code, layout, [other, none]);
        code.fetch(R0, R6, &[byte]).and(R0, flag).jump_if(R0, Is, 0, listed);
        let (cursor, count, done, page) = (R6, R7, R8, R9);
        code.set(R0, R6).add(R0, -layout.args_in_block).store(new!(Pin, block), R0, WORD);
        code.fetch(count, R6, &[layout.page_count]).fetch(cursor, R6, &[layout.pages]).set(done, 0);

        code.here(next).jump_if(done, IsAtLeast, count, listed).store(new!(Pin, place), done, WORD);
        code.jump_if(done, IsAtLeast, i32::from(MAX_PAGES_PER_REQUEST), listed).add(done, 1);
        code.fetch(page, cursor, &[POINTER]).add(cursor, WORD as i32);
        code.fetch(R0, page, &[layout.mapping]).store(new!(Pin, mapping), R0, WORD);
        select(&mut code, next);
        code.store(new!(Pin, page), page, WORD);
        code.fetch(R0, page, &[layout.flags]).and(R0, layout.is_dirty);
        code.store(new!(Pin, dirty), R0, WORD);
        code.fetch(R0, page, &[layout.mapped]).store(new!(Pin, map_count), R0, WORD);
        code.set_to_map(R1, &self.maps.pins).point(R2, VALUE).set(R3, 0).call(Helper::MapPush);
        code.jump(next).here(listed).exit(Listing::Done as i32);
        code.here(other).exit(Listing::Another as i32);
        code.here(none).exit(Listing::NoRequest as i32);
        Program::tracing(code)
    }

    /// Any block of the kernel's heap is freed. If it is a read's, that has unpinned its pages.
    pub fn on_kfree(&self) -> io::Result<Program> {
        let mut code = Assembler::default();
        let [end] = code.labels();
        code.load(R0, (R1, WORD as i16), WORD).store((Stack, KEY), R0, WORD);
        // Unlike a removal, this takes no lock.
        code.look_up(&self.maps.landings, KEY).jump_if(R0, Is, 0, end);
        code.remove(&self.maps.landings, KEY).here(end).exit(0);
        Program::tracing(code)
    }

    /// Goes on if the page is a clean orphan, with its key on the stack.
    fn judge(
        &self,
        code: &mut Assembler,
        (page, orphan): (Register, Register),
        [no_orphan, excused, untracked, lost]: [Label; 4],
    ) {
        let [unexcused, unchanged] = code.labels();
        code.store((Stack, KEY), page, WORD).look_up(&self.maps.orphans, KEY);
        code.jump_if(R0, Is, 0, no_orphan).set(orphan, R0);
        code.load(R0, at!(orphan, Orphan, excused), WORD).jump_if(R0, Is, 0, unexcused);
        code.load(R1, at!(orphan, Orphan, pins), WORD).jump_if(R0, IsAtLeast, R1, excused);
        code.here(unexcused);
        // The kernel skips a program that would interrupt itself. So the page may have been freed
        // unseen, and have another use by now.
        code.fetch(R0, page, &[self.layout.index]).load(R1, at!(orphan, Orphan, index), WORD);
        code.jump_if(R0, Is, R1, unchanged).load(R0, at!(orphan, Orphan, excused_by), WORD);
        code.jump_if(R0, Is, NO_MAPPING, untracked).jump(lost);
        code.here(unchanged).fetch(R0, page, &[self.layout.flags]);
        code.jump_if(R0, HasAnyOf, self.layout.is_dirty, lost);
    }

    /// `R0` has the file's number.
    fn report_untracked(&self, code: &mut Assembler) {
        let [reported] = code.labels();
        code.set(R1, 1).shift_left(R1, UNTRACKED.ilog2()).add(R0, R1).store(
            (Stack, VALUE),
            R0,
            WORD,
        );
        code.put(&self.maps.losses, VALUE, VALUE).jump_if(R0, Is, 0, reported);
        self.count(code, Count::Missed, 1);
        code.here(reported);
    }

    fn count_pins(&self, code: &mut Assembler, to: Register, page: Register) {
        let [small, counted] = code.labels();
        if let Some(large_pins) = self.layout.large_pins {
            code.fetch(R0, page, &[self.layout.flags]).and(R0, self.layout.is_large);
            code.jump_if(R0, Is, 0, small).fetch(to, page, &[large_pins]).jump(counted);
        }
        code.here(small).fetch(to, page, &[self.layout.references]).shift_right(to, PIN_SHIFT);
        code.here(counted);
    }

    /// Takes each plain reference for a pin, but for `known` ones. A page that is on no LRU list has one
    /// more of those, from whoever is about to put it there. It may get there at any moment, or leave.
    /// This spoils `R7`.
    fn add_references(&self, code: &mut Assembler, to: Register, page: Register, known: i32) {
        let (layout, [listed, counted]) = (self.layout, code.labels());
        code.fetch(R0, page, &[layout.flags]).store((Stack, EARLIER_FLAGS), R0, WORD);
        code.fetch(R7, page, &[layout.references]).and(R7, (1 << PIN_SHIFT) - 1);
        code.jump_if(R7, IsAtMost, known, counted).add(R7, -known);
        code.fetch(R0, page, &[layout.flags]).jump_if(R0, HasAnyOf, layout.is_listed, listed);
        code.load(R0, (Stack, EARLIER_FLAGS), WORD).jump_if(R0, HasAnyOf, layout.is_listed, listed);
        code.add(R7, -1).here(listed).add(to, R7).here(counted);
    }

    fn count(&self, code: &mut Assembler, which: Count, change: i32) {
        let [counted] = code.labels();
        self.point_at_count(code, which, counted);
        code.set(R1, change).add_atomically(R0, R1).here(counted);
    }

    /// The verifier wants a way out, though an array has all its entries.
    fn point_at_count(&self, code: &mut Assembler, which: Count, never: Label) {
        code.set(R0, which as i32).store((Stack, SCRATCH), R0, size_of::<u32>());
        code.look_up(&self.maps.counts, SCRATCH).jump_if(R0, Is, 0, never);
    }
}

/// Begins a program that is run with the device's descriptor, a bucket of its table, a place in that, and the
/// unique number that the request there must have, or 0. It goes on with that request's arguments in `R6`.
pub fn find_request(code: &mut Assembler, layout: &Layout, [other, none]: [Label; 2]) {
    let [walk, wanted] = code.labels();
    let (arguments, link, head, steps) = (R6, R7, R8, R9);
    let argument = |number: i16| (arguments, number * WORD as i16);
    fetch_file(code.set(arguments, R1), head, argument(0), &layout.files);
    code.fetch(head, head, &layout.unanswered);
    code.load(R0, argument(1), WORD).shift_left(R0, (2 * WORD).ilog2()).add(head, R0);
    code.set(link, head).set(steps, 0);
    code.here(walk).jump_if(steps, IsAtLeast, BUCKET_MAX, none).add(steps, 1);
    code.fetch(link, link, &[POINTER]).jump_if(link, Is, head, none);
    code.load(R0, argument(2), WORD).jump_if(R0, IsAtLeast, steps, walk);

    code.add(link, -layout.link_in_request).load(R8, argument(3), WORD);
    code.fetch(R0, link, &[layout.unique]).store(new!(Pin, unique), R0, WORD);
    code.jump_if(R8, Is, 0, wanted).jump_if(R8, IsNot, R0, other).here(wanted);
    code.fetch(R6, link, &[layout.args]);
}

/// From a thread to its array of open files.
pub fn files_of_thread(btf: &Btf) -> io::Result<[Field; 3]> {
    Ok([btf.field("task_struct.files")?, btf.field("files_struct.fdt")?, btf.field("fdtable.fd")?])
}

/// Finds the running thread's file whose descriptor is at this place.
pub fn fetch_file(code: &mut Assembler, to: Register, place: (Register, i16), files: &[Field]) {
    code.call(Helper::CurrentTask).fetch(to, R0, files);
    code.load(R0, place, WORD).shift_left(R0, WORD.ilog2()).add(to, R0).fetch(to, to, &[POINTER]);
}
