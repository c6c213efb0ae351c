//! Recovery from files that say anything at all, with and without good checksums.

use baton_fuzz::{fuzz, join, parts, value, values, zeros};
use baton_wire::{Level, NodeId, ReplicaId, encode};
use baton_world::World;

use super::{
    nodes::{Regions, Shape},
    recovery::{Directory, Record},
    state::{Manifest, TableId},
};
use crate::log::{Content, Entry, HardState, Log};

const LOG_ID: u64 = 7;

fn directory() -> Directory {
    Directory {
        allocated_ahead: 0,
        disk: World::new(0).disk(NodeId(0)),
        path: "groups".into(),
        cache_bytes: 1 << 16,
    }
}

fn records() -> [(u32, Record); 3] {
    let me = ReplicaId { node: NodeId(0), serial: 1 };
    let entries = vec![Entry { term: 1, content: Content::Command("do".into()) }];
    let hard = HardState { term: 1, vote: 0, commit: 2 };
    [
        (0, Record::Begin(TableId(1), Box::new(Log::new(me, &[me])))),
        (0, Record::Append { hard, first: 2, entries }),
        (0, Record::Erase { serial: 1 }),
    ]
}

/// The log itself writes them, so their checksums are good.
#[test]
fn fuzz_log_records() {
    fuzz(&[join(records().iter().map(encode)), zeros()], 300, |input| {
        values!(input => Manifest);
        let directory = directory();
        let mut ring = directory.recover(LOG_ID, Level::NEWEST).unwrap().ring;
        for record in parts(input).filter_map(value::<(u32, Record)>) {
            ring.append(&[record], 0, Level::NEWEST).unwrap();
        }
        drop(directory.recover(LOG_ID, Level::NEWEST));
    });
}

/// A part is a sector's number, and a frame from after its checksum, which is made to fit.
#[test]
fn fuzz_log_frames() {
    let payload = Level::NEWEST.encode(&records()[..]);
    let header =
        [&(payload.len() as u32).to_le_bytes()[..], &3_u64.to_le_bytes(), &[0; 8]].concat();
    fuzz(&[[&[8], &header[..], &payload].concat()], 300, |input| {
        let directory = directory();
        drop(directory.recover(LOG_ID, Level::NEWEST).unwrap());
        let file = directory.disk.open("groups/log", false).unwrap();
        for (sector, rest) in parts(input).filter_map(<[u8]>::split_first) {
            let frame = [&LOG_ID.to_le_bytes()[..], &crc32c::crc32c(rest).to_le_bytes(), rest];
            file.write_at(&frame.concat(), u64::from(*sector) * 512).unwrap();
        }
        drop(directory.recover(LOG_ID, Level::NEWEST));
    });
}

/// redb's header is the one part of the state file that our checksums do not cover in full. A part is a
/// place in it, and what is written there.
#[test]
fn fuzz_state_header() {
    let examples: Vec<_> = (0..16).map(|word| vec![word * 4, 0, 3]).collect();
    fuzz(&examples, 300, |input| {
        let directory = directory();
        drop(directory.recover(LOG_ID, Level::NEWEST).unwrap());
        let file = directory.disk.open("groups/state", false).unwrap();
        for (place, bytes) in parts(input).filter_map(<[u8]>::split_first_chunk) {
            file.write_at(bytes, 4096 + u64::from(u16::from_le_bytes(*place) % 512)).unwrap();
        }
        if let Ok(recovered) = directory.recover(LOG_ID, Level::NEWEST) {
            drop(recovered.state.extend(TableId(1), &[("key".into(), "value".into())]));
        }
    });
}

/// An old page passes its CRC, and may be anything that was ever there.
#[test]
fn fuzz_state_nodes() {
    let directory = directory();
    drop(directory.recover(LOG_ID, Level::NEWEST).unwrap());
    let file = directory.disk.open("groups/state", false).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(&mut bytes, 0).unwrap();
    let pages = bytes.chunks(4096).filter(|page| page[0] != 0).take(8);
    fuzz(&Vec::from_iter(pages.map(<[u8]>::to_vec)), 300, |input| {
        let regions = Regions::from_header(input).unwrap_or_default().0;
        let widths = [None, Some(8), Some(u32::MAX)];
        let tables = widths.into_iter().flat_map(|key| widths.map(|it| Shape::Table([key, it])));
        tables.chain([Shape::Catalogue]).for_each(|shape| drop(regions.examine(input, shape)));
    });
}
