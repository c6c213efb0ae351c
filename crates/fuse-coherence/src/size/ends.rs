//! Where the kernel may take a file to end.
//!
//! It makes up requests from its own idea of the size: the offset of an append, and the size to which
//! it cuts a file back after a failed write. Neither is marked as such. A request with any other
//! number is surely what it seems.

use crate::handover::frozen;

/// Two sizes, or all that lie between them.
#[derive(Clone, Copy, Debug)]
struct Sizes {
    low: u64,
    high: u64,
    is_range: bool,
}

impl From<Sizes> for frozen::Sizes {
    fn from(live: Sizes) -> Self {
        Self { low: live.low, high: live.high, is_range: live.is_range }
    }
}

impl From<frozen::Sizes> for Sizes {
    fn from(frozen: frozen::Sizes) -> Self {
        Self { low: frozen.low, high: frozen.high, is_range: frozen.is_range }
    }
}

impl Sizes {
    const fn only(size: u64) -> Self {
        Self { low: size, high: size, is_range: false }
    }

    fn include(self, size: u64) -> bool {
        size == self.low
            || size == self.high
            || self.is_range && self.low < size && size < self.high
    }

    fn with(self, size: u64) -> Self {
        let is_range = self.is_range || self.low != self.high && !self.include(size);
        Self { low: self.low.min(size), high: self.high.max(size), is_range }
    }

    fn raised(self, end: u64) -> Self {
        let Self { low, high, is_range } = self;
        Self { low: low.max(end), high: high.max(end), is_range: is_range && high > end }
    }

    fn and(self, other: Self) -> Self {
        let both = self.with(other.low).with(other.high);
        Self { is_range: both.is_range || other.is_range, ..both }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Ends {
    /// What a call finds that takes the file's lock from now on.
    current: Sizes,
    /// What one may have found that has the lock already, and that we have yet to hear from.
    former: Option<Sizes>,
}

impl From<Ends> for frozen::Ends {
    fn from(live: Ends) -> Self {
        Self { current: live.current.into(), former: live.former.map(Into::into) }
    }
}

impl From<frozen::Ends> for Ends {
    fn from(frozen: frozen::Ends) -> Self {
        Self { current: frozen.current.into(), former: frozen.former.map(Into::into) }
    }
}

impl Ends {
    pub const ANYWHERE: Self =
        Self { current: Sizes { low: 0, high: u64::MAX, is_range: true }, former: None };

    pub const fn at(size: u64) -> Self {
        Self { current: Sizes::only(size), former: None }
    }

    pub fn include(&self, size: u64) -> bool {
        self.current.include(size) || self.former.is_some_and(|former| former.include(size))
    }

    pub fn are_beyond(&self, offset: u64) -> bool {
        offset < self.current.low && self.former.is_none_or(|former| offset < former.low)
    }

    pub fn is_one(&self) -> bool {
        self.current.low == self.current.high
    }

    /// A reply carries this size. The kernel may take it or discard it.
    pub fn told(&mut self, size: u64) {
        self.current = self.current.with(size);
    }

    /// A write is being answered. Its caller raises the size to `end` before it lets go of the lock.
    pub fn raised(&mut self, end: u64) {
        self.current = self.current.raised(end);
        // A write that raises the size has had the lock throughout, so no call has found a lower one.
        self.former = self.former.map(|former| former.raised(end));
    }

    /// The kernel has shown that its size is, or is about to be, one of these.
    pub fn confirmed(&mut self, sizes: [u64; 3]) {
        self.former = Some(self.former.map_or(self.current, |former| former.and(self.current)));
        // It may have shown that before a write which has been answered since.
        let sizes = sizes.map(|size| size.max(self.current.low));
        self.current = sizes.into_iter().fold(Sizes::only(sizes[0]), Sizes::with);
    }

    /// No call that has the lock is still unheard of.
    pub fn forget_former(&mut self) {
        self.former = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_only_this_node_writes_has_one_end() {
        let mut ends = Ends::at(0);
        ends.raised(100);
        ends.raised(40);
        ends.told(100);
        assert!((0..200).filter(|size| ends.include(*size)).eq([100]));
    }

    #[test]
    fn an_old_end_lasts_until_the_next_call_has_the_lock() {
        let mut ends = Ends::at(10);
        ends.told(30);
        assert!((0..50).filter(|size| ends.include(*size)).eq([10, 30]));
        ends.told(20);
        ends.confirmed([20; 3]);
        assert!([10, 20, 30].into_iter().all(|size| ends.include(size)));
        ends.forget_former();
        assert!((0..50).filter(|size| ends.include(*size)).eq([20]));
    }

    #[test]
    fn a_size_that_is_confirmed_during_a_write_ends_with_it() {
        let mut ends = Ends::at(100);
        ends.confirmed([100; 3]);
        ends.raised(2100);
        assert!(!ends.include(100));
    }

    #[test]
    fn a_look_from_before_a_write_brings_no_old_end_back() {
        let mut ends = Ends::at(100);
        ends.raised(2100);
        ends.confirmed([100, 100, 2100]);
        assert!(!ends.include(100));
    }
}
