//! The range in which the kernel's size for a file may be, and how replies, writes and probes move it.

use std::{ops::Range, rc::Rc};

use baton_client::Hold;
use baton_fuse_proto::request::UNKNOWN_THREAD;
use baton_wire::fs::Attr;

use super::{Content, Inode, Late, Need, Permissions, SizeCheck, Tick};
use crate::Ends;

impl Inode {
    /// A reply that changes the size clears the rest of the last page at some later moment. So
    /// where there are pages only knocks change it, for we see them return.
    pub fn needs_size(&self, need: Need) -> bool {
        need != Need::Reply || self.is_paged
    }

    pub fn begin_knock(&mut self) {
        self.knocks += 1;
    }

    /// The size with which to answer a knock. The bytes that an earlier one may still clear must
    /// stay beyond the end.
    pub fn next_knock(&self) -> u64 {
        let size = self.knocked_down_to.map_or(self.told.size, |cap| cap.min(self.told.size));
        size.max(self.rising_to)
    }

    /// The same, for a knock that is being answered.
    pub fn size_for_knock(&mut self) -> u64 {
        let size = self.next_knock();
        self.floor = self.floor.min(size);
        self.ends.told(size);
        if self.knocks > 0 && (self.is_paged || self.claimed_knocks > 0) {
            self.knocked_down_to = Some(size);
        }
        size
    }

    pub fn end_knock(&mut self) {
        self.knocks = self.knocks.saturating_sub(1);
        if self.knocks == 0 {
            self.knocks_have_cleared();
        }
    }

    /// Every knock that has been answered has set its size, and cleared what it was going to.
    pub fn knocks_have_cleared(&mut self) {
        (self.knocked_down_to, self.barred_from) = (None, None);
    }

    /// The file is to grow all the same. Gives what [`Self::barred_from`] now does.
    pub fn bar_pages_from_knocks(&mut self) -> Option<u64> {
        self.barred_from = self.barred_from.into_iter().chain(self.knocked_down_to).min();
        self.barred_from()
    }

    /// No page that reaches beyond this may be filled, since a knock could wipe out a store into it.
    pub fn barred_from(&self) -> Option<u64> {
        self.barred_from.filter(|_| self.storers > 0)
    }

    /// Whether no knock is about to clear bytes below `end`.
    pub fn may_grow_to(&self, end: u64) -> bool {
        self.knocked_down_to.is_none_or(|cap| cap >= end)
    }

    /// These attributes will be told after a purge.
    pub fn expect(&mut self, attr: &Attr) {
        self.newest = Content::of(attr);
        self.incoming = attr.size;
    }

    /// Records attributes that are about to be in a reply.
    pub fn tell(&mut self, attr: &Attr, since: Tick) {
        let size = self.size_for(attr, since);
        self.resizes += u64::from(size != self.told.size);
        self.landing.take_if(|(_, end)| *end > size);
        self.floor = self.floor.min(size);
        self.ceiling = self.ceiling.max(size);
        self.ends.told(size);
        if !self.supersedes(attr, since) {
            let is_first = self.told.version == 0;
            self.has_new_permissions |=
                !is_first && Permissions::of(attr) != Permissions::of(&self.told);
            self.may_have_outdated_check |= self.has_new_permissions;
            self.told = Attr { size, ..*attr };
            self.newest = Content::of(attr);
        }
    }

    /// Attributes that one of our writes overlapped must not take its bytes away again. Their own
    /// reply cannot: it lands before that write's does, or is discarded.
    pub fn size_for(&self, attr: &Attr, since: Tick) -> u64 {
        if self.written_at > since { attr.size.max(self.told.size) } else { attr.size }
    }

    /// A write is to be answered. From now on a knock may give the kernel its end.
    pub fn grow(&mut self, end: u64, now: Tick) {
        self.written_at = now;
        self.outgrow_knocks(end);
        self.told.size = self.told.size.max(end);
        self.ceiling = self.ceiling.max(end);
    }

    /// The write that was answered last, if the kernel's size may be short both of it and of `end`.
    pub fn writer_below(&self, end: u64) -> Option<Late> {
        let is_short = |late: &Late| self.floor < late.sizes.1.min(self.told.size).min(end);
        self.late.filter(|late| late.drops_from < late.sizes.1 && is_short(late))
    }

    /// The kernel grows the file by itself when a write is answered, but only once the writer wakes.
    pub fn wrote(&mut self, Range { start, end }: Range<u64>, thread: u32, now: Tick) {
        self.grow(end, now);
        self.ends.raised(end);
        self.landing = Some((thread, self.landing.map_or(end, |(_, earlier)| earlier.max(end))));
        self.may_have_written(start..end, thread, now);
    }

    /// The same if it is unknown whether the writer will do that.
    pub fn may_have_written(&mut self, Range { start, end }: Range<u64>, thread: u32, now: Tick) {
        self.ceiling = self.ceiling.max(end);
        let (sizes, drops_from) = ((u64::MAX, end), start);
        self.late = Some(Late {
            thread,
            answered: now,
            sizes,
            drops_from,
            is_truncation: false,
            is_held: false,
        });
    }

    /// A change is being answered with attributes, which the kernel takes even if they are overtaken.
    pub fn answered_with(&mut self, attr: &Attr, thread: u32, now: Tick) {
        let size = attr.size;
        (self.ends, self.confirmed_resizes) = (Ends::at(size), self.resizes);
        self.has_new_permissions = Permissions::of(attr) != Permissions::of(&self.told);
        let (sizes, drops_from) = ((size, size), u64::MAX);
        self.late = Some(Late {
            thread,
            answered: now,
            sizes,
            drops_from,
            is_truncation: false,
            is_held: false,
        });
        self.outgrow_knocks(size);
    }

    /// That change is a truncation.
    pub fn answered_truncation(&mut self, is_held: bool) {
        self.late.iter_mut().for_each(|late| (late.is_truncation, late.is_held) = (true, is_held));
    }

    /// The kernel's size has been raised to one that was told.
    pub fn risen(&mut self, size: u64) {
        (self.is_rising, self.resizes) = (false, self.resizes + 1);
        self.ends.told(size);
        self.outgrow_knocks(size);
    }

    pub fn late(&self) -> Option<Late> {
        self.late
    }

    /// Whether a write has been answered that takes the size no further than `end`.
    pub fn is_late_within(&self, end: u64) -> bool {
        self.late.is_some_and(|late| !late.is_truncation && late.sizes.1 <= end)
    }

    /// The thread of a truncation that has been answered with a size beyond `end`.
    pub fn truncator_beyond(&self, end: u64) -> Option<u32> {
        self.late.filter(|late| late.is_truncation && late.sizes.1 > end).map(Late::thread)
    }

    /// If our own change could not wait for a knock, the next must not take its bytes away again.
    pub fn outgrow_knocks(&mut self, size: u64) {
        self.knocked_down_to = self.knocked_down_to.map(|cap| cap.max(size));
    }

    /// The reply that must land before the kernel's size can be known, if there is one.
    pub fn awaited(&self, size: u64) -> Option<Late> {
        let (least, most) = (size.min(self.told.size), self.told.size);
        self.late.filter(|late| late.sizes.0 < least || late.sizes.1 > most)
    }

    /// A writer that has been answered, and may be waiting for these pages.
    pub fn writer_of(&self, pages: &Range<u64>) -> Option<Late> {
        let late = self.late?;
        (late.may_drop().start < pages.end && pages.start < late.sizes.1).then_some(late)
    }

    pub fn landed(&mut self, late: Late) {
        self.late.take_if(|known| *known == late);
    }

    /// Another call has the file's lock. If it is only the next piece of one large write, the kernel
    /// leaves the size alone until that piece has been answered too.
    pub fn locked_again(&mut self) {
        self.ends.forget_former();
        self.late = None;
        self.held_size = Default::default();
    }

    pub fn hold_size(&mut self, size: u64, hold: &Rc<Hold>) {
        self.held_size = (size, Rc::downgrade(hold));
    }

    /// `None` if the kernel's size is unknown, as after a crash, and so may be larger after all.
    pub fn held_size(&self) -> Option<u64> {
        let (size, hold) = &self.held_size;
        hold.upgrade().filter(|hold| hold.lasts() && self.ceiling < u64::MAX).map(|_| *size)
    }

    /// A read into the page cache is being answered with nothing from here on.
    pub fn padded(&mut self, from: u64) {
        self.padded_from = Some(self.padded_from.map_or(from, |known| known.min(from)));
    }

    /// The caller will drop the pages from this offset on, if any of them are padded below `end`.
    pub fn take_padding_below(&mut self, end: u64) -> Option<u64> {
        self.padded_from.take_if(|from| *from < end)
    }

    /// A thread that makes any other request has finished its write, and so have those before it.
    pub fn heard_from(&mut self, thread: u32) {
        self.late.take_if(|late| late.thread == thread && thread != UNKNOWN_THREAD);
        if let Some((_, end)) =
            self.landing.take_if(|(writer, _)| *writer == thread && thread != UNKNOWN_THREAD)
        {
            self.floor = self.floor.max(end);
        }
    }

    /// The file has been truncated. Attributes fetched before now are not to be told.
    pub fn cut(&mut self, attr: &Attr, now: Tick) {
        (self.cut_at, self.incoming) = (now, 0);
        self.tell(attr, now);
    }

    /// Whether the kernel might take the padding after a read that ends here for data.
    pub fn may_reach_past(&self, end: u64) -> bool {
        self.ceiling.max(self.incoming) > end
    }

    /// Whether the kernel may lack a size that came from another node.
    pub fn has_unconfirmed_resize(&self) -> bool {
        self.confirmed_resizes != self.resizes && !self.has_size(self.told.size)
    }

    /// Whether the kernel's size is surely this.
    pub fn has_size(&self, size: u64) -> bool {
        (self.floor, self.ceiling) == (size, size)
    }

    pub fn least_size(&self) -> u64 {
        self.floor
    }

    pub fn largest_size(&self) -> u64 {
        self.ceiling
    }

    /// Whether the kernel's size is surely at least this, and no more than it should be.
    pub fn reaches(&self, size: u64) -> bool {
        self.floor >= size.min(self.told.size) && self.ceiling <= self.told.size
    }

    pub fn size_check(&self) -> SizeCheck {
        SizeCheck { resizes: self.resizes, cap: self.knocked_down_to, late: self.late }
    }

    /// The kernel has shown its size, after all replies from before `check` were made void. Only
    /// our own changes can move it further.
    pub fn confirm_size(&mut self, check: SizeCheck, seen: u64) -> bool {
        let stands = check.resizes == self.resizes
            && !self.is_rising
            && self.rises == 0
            && seen <= self.told.size;
        if stands {
            let (least, most) = check.late.map_or((seen, seen), |late| late.sizes);
            self.floor = seen.min(least).min(check.cap.unwrap_or(seen));
            self.ceiling = self.told.size.max(most);
            self.ends.confirmed([seen, self.floor, self.ceiling]);
            if self.reaches(self.told.size) {
                self.confirmed_resizes = self.resizes;
            }
        }
        stands
    }

    /// The same, for the lower bound alone. So it holds even if the size is about to fall.
    pub fn raise_floor(&mut self, check: SizeCheck, seen: u64) -> bool {
        let stands = check.resizes == self.resizes;
        if stands {
            let bounds = [Some(self.told.size), check.late.map(|late| late.sizes.0), check.cap];
            self.floor = self.floor.max(bounds.into_iter().flatten().fold(seen, u64::min));
        }
        stands
    }
}
