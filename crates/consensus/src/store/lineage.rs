//! What each page of the state file must hold now, so that an old version of it cannot pass.
//!
//! A disk that loses a write leaves an earlier page, perhaps beside its earlier CRC. Only something
//! that is kept elsewhere can show that. redb keeps a checksum of each node in its parent, but looks
//! at them only when it repairs a whole file. Since it never reads a node before that node's parent,
//! they are noted here as they go by, and each node is checked when it is first read. From then on,
//! or from when a page is written, its CRC is remembered.
//!
//! So whatever redb is given belongs to the commit that the header names, or to a later one of this
//! process. That takes no walk of the file at the start, and 8 bytes of memory for each page.

use super::nodes::{Link, Regions, Shape};

#[derive(Clone, Copy, PartialEq)]
enum Page {
    Unknown,
    /// A node that has yet to be read begins here. The shape is an index.
    Promised {
        checksum: u32,
        shape: u16,
    },
    Known {
        crc: u32,
    },
}

#[derive(Default)]
pub(super) struct Lineage {
    pages: Vec<Page>,
    shapes: Vec<Shape>,
    regions: Regions,
}

impl Lineage {
    pub fn resize(&mut self, pages: u64) {
        let pages = pages as usize;
        self.pages.reserve_exact(pages.saturating_sub(self.pages.len()));
        self.pages.resize(pages, Page::Unknown);
    }

    /// A header that makes no sense promises nothing, so no page will pass.
    pub fn note_header(&mut self, header: &[u8]) {
        if let Some((regions, links)) = Regions::from_header(header) {
            self.regions = regions;
            self.promise(links);
        }
    }

    pub fn note_written(&mut self, page: u64, crc: u32) {
        self.set(page, Page::Known { crc });
    }

    pub fn forget(&mut self, page: u64) {
        self.set(page, Page::Unknown);
    }

    /// Whether a node that has just been read, whose pages have these CRCs, is the current one.
    pub fn admit(&mut self, first: u64, node: &[u8], crcs: &[u32]) -> bool {
        let mut pages = (first..).zip(crcs.iter().copied());
        let Page::Promised { checksum, shape } = self.get(first) else {
            return pages.all(|(page, crc)| self.get(page) == Page::Known { crc });
        };
        let found = self.regions.examine(node, self.shapes[usize::from(shape)]);
        let Some((_, links)) = found.filter(|(found, _)| *found == checksum) else { return false };
        pages.for_each(|(page, crc)| self.note_written(page, crc));
        self.promise(links);
        true
    }

    /// The pages that have been read or written, from this one on, and their CRCs.
    pub fn known(&self, from: u64) -> impl Iterator<Item = (u64, u32)> {
        (from..self.pages.len() as u64).filter_map(|page| match self.get(page) {
            Page::Known { crc } => Some((page, crc)),
            _ => None,
        })
    }

    fn promise(&mut self, links: Vec<Link>) {
        for Link { page, checksum, shape } in links {
            if self.get(page) == Page::Unknown {
                let shape = self.shapes.iter().position(|it| *it == shape).unwrap_or_else(|| {
                    self.shapes.push(shape);
                    self.shapes.len() - 1
                });
                self.set(page, Page::Promised { checksum, shape: shape as u16 });
            }
        }
    }

    fn get(&self, page: u64) -> Page {
        self.pages.get(page as usize).copied().unwrap_or(Page::Unknown)
    }

    fn set(&mut self, page: u64, to: Page) {
        self.pages.get_mut(page as usize).into_iter().for_each(|page| *page = to);
    }
}
