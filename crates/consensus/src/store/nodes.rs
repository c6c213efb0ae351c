//! As much of redb's file format (version 3) as it takes to follow its checksums.
//!
//! The header names two catalogues, a catalogue's leaves name the roots of tables, and a branch names
//! its children. Each such link carries a checksum of the node. Bytes that make no sense give `None`.

use xxhash_rust::xxh3::xxh3_128;

pub(super) const PAGE: u64 = 4096;
const VERSION: u8 = 3;
const LEAF: u8 = 1;
const BRANCH: u8 = 2;

/// Places in the header, and in each of its two commit slots.
const FLAGS_AT: usize = 9;
const REGION_AT: usize = 16;
const SLOTS_AT: [usize; 2] = [64, 192];
const CATALOGUES_AT: [(usize, usize); 2] = [(1, 8), (2, 40)];
/// Places in a table's definition. Each field follows a byte that says whether it is there.
const ROOT_AT: usize = 10;
const WIDTHS_AT: [usize; 2] = [43, 48];

/// What a parent says of a child.
pub(super) struct Link {
    pub page: u64,
    pub checksum: u32,
    pub shape: Shape,
}

/// What all the nodes of one tree have in common.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Shape {
    Catalogue,
    /// The sizes of keys and values, where they are fixed.
    Table([Option<u32>; 2]),
}

/// How node numbers map to pages.
#[derive(Clone, Copy, Default)]
pub(super) struct Regions {
    header_pages: u64,
    data_pages: u64,
}

impl Regions {
    /// Gives the links of the last commit too. Every commit has two phases, so redb never falls back
    /// on the other slot.
    pub fn from_header(header: &[u8]) -> Option<(Self, Vec<Link>)> {
        let [header_pages, data_pages] =
            [u32_at(header, REGION_AT)?, u32_at(header, REGION_AT + 4)?].map(u64::from);
        let regions = Self { header_pages, data_pages };
        let slot = header.get(SLOTS_AT[usize::from(header.get(FLAGS_AT)? & 1)]..)?;
        slot.first().filter(|version| **version == VERSION)?;
        let mut links = Vec::new();
        for (flag_at, at) in CATALOGUES_AT {
            if *slot.get(flag_at)? != 0 {
                links.push(regions.link(slot, at, at + 8, Shape::Catalogue)?);
            }
        }
        Some((regions, links))
    }

    /// The node's checksum, as its parent should have it, and its own links.
    pub fn examine(self, node: &[u8], shape: Shape) -> Option<(u32, Vec<Link>)> {
        let count = usize::from(u16::from_le_bytes(array_at(node, 2)?));
        let last = count.checked_sub(1)?;
        let [key, value] = match shape {
            Shape::Catalogue => [None, None],
            Shape::Table(widths) => widths,
        };
        // Items of varying size have a list of where they end, and the others are packed.
        let list_len = |width: Option<u32>| if width.is_some() { 0 } else { 4 * count };
        let end_of = |width: Option<u32>, list: usize, start: usize, item: usize| match width {
            Some(width) => Some(start + width as usize * (item + 1)),
            None => Some(u32_at(node, list + 4 * item)? as usize),
        };
        let mut links = Vec::new();
        let end = match *node.first()? {
            BRANCH => {
                let (numbers, list) = (8 + 16 * (count + 1), 8 + 24 * (count + 1));
                for child in 0..=count {
                    links.push(self.link(node, numbers + 8 * child, 8 + 16 * child, shape)?);
                }
                end_of(key, list, list + list_len(key), last)?
            }
            LEAF => {
                let value_list = 4 + list_len(key);
                let values = end_of(key, 4, value_list + list_len(value), last)?;
                let value_end = |item| end_of(value, value_list, values, item);
                let mut start = values;
                for item in (0..count).filter(|_| shape == Shape::Catalogue) {
                    let end = value_end(item)?;
                    links.extend(self.root(node.get(start..end)?)?);
                    start = end;
                }
                value_end(last)?
            }
            _ => return None,
        };
        Some((xxh3_128(node.get(..end)?) as u32, links))
    }

    /// An empty table has none.
    fn root(self, definition: &[u8]) -> Option<Option<Link>> {
        let is_there = |at: usize| Some(*definition.get(at - 1)? != 0);
        let [key, value] =
            WIDTHS_AT.map(|at| Some(is_there(at)?.then_some(u32_at(definition, at)?)));
        let link = self.link(definition, ROOT_AT, ROOT_AT + 8, Shape::Table([key?, value?]))?;
        Some(is_there(ROOT_AT)?.then_some(link))
    }

    fn link(self, bytes: &[u8], number_at: usize, sum_at: usize, shape: Shape) -> Option<Link> {
        const FIELD: u64 = (1 << 20) - 1;
        let number = u64::from_le_bytes(array_at(bytes, number_at)?);
        let (order, region) = (number >> 59, (number >> 20) & FIELD);
        let within = self.header_pages + ((number & (FIELD >> order)) << order);
        let page = 1 + region * (self.header_pages + self.data_pages) + within;
        Some(Link { page, checksum: u32_at(bytes, sum_at)?, shape })
    }
}

fn array_at<const N: usize>(bytes: &[u8], at: usize) -> Option<[u8; N]> {
    bytes.get(at..)?.first_chunk().copied()
}

fn u32_at(bytes: &[u8], at: usize) -> Option<u32> {
    array_at(bytes, at).map(u32::from_le_bytes)
}
