//! Extents laid over one another, the latest on top.

use std::collections::BTreeMap;

use baton_wire::fs::Extent;

/// Extents that do not overlap, by offset.
#[derive(Clone, Default)]
pub(crate) struct Runs(BTreeMap<u64, Extent>);

impl Runs {
    pub(crate) fn lay(&mut self, extent: Extent) {
        let (from, to) = (extent.offset, extent.end());
        let covered: Vec<_> = self.overlapping(from, to).cloned().collect();
        for old in covered {
            self.0.remove(&old.offset);
            for rest in [old.clip(0, from), old.clip(to, u64::MAX)].into_iter().flatten() {
                self.0.insert(rest.offset, rest);
            }
        }
        if from < to {
            self.0.insert(from, extent);
        }
    }

    /// The parts that lie within `from..to`, in order.
    pub(crate) fn within(&self, from: u64, to: u64) -> impl Iterator<Item = Extent> {
        self.overlapping(from, to).filter_map(move |extent| extent.clip(from, to))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Extent> {
        self.0.values()
    }

    fn overlapping(&self, from: u64, to: u64) -> impl Iterator<Item = &Extent> {
        let before = self.0.range(..from).next_back().filter(|(_, extent)| extent.end() > from);
        before.into_iter().chain(self.0.range(from..to.max(from))).map(|(_, extent)| extent)
    }
}

#[cfg(test)]
mod tests {
    use baton_wire::fs::Data;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_latest_write_of_each_byte_wins(
            writes in prop::collection::vec((0..60_usize, 0..20_usize), 0..30),
            (from, to) in (0..80_usize, 0..80_usize),
        ) {
            let (mut runs, mut expected, mut found) = (Runs::default(), [0; 80], [0; 80]);
            for (fill, (offset, len)) in (1..).zip(writes) {
                expected[offset..offset + len].fill(fill);
                let data = Data::Inline(vec![fill; len].into());
                runs.lay(Extent { offset: offset as u64, data });
            }
            for extent in runs.within(from as u64, to as u64) {
                let Data::Inline(bytes) = &extent.data else { unreachable!() };
                found[extent.offset as usize..extent.end() as usize].copy_from_slice(bytes);
            }
            for place in 0..80 {
                let inside = (from..to).contains(&place);
                prop_assert_eq!(found[place], if inside { expected[place] } else { 0 });
            }
        }
    }
}
