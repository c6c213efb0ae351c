//! What agents say to each other, and what the council and an agent keep on a disk.

use baton_consensus::Table;
use baton_fuzz::{calls, fuzz, parts, values, zeros};
use baton_wire::{Level, NodeId, encode};
use baton_world::World;

use crate::{
    Founder,
    agent::identity::{Identity, IdentityFile},
    founding::{first_seats, read_founders},
    messages::{CheckIn, Disclaim, Forward, ForwardAll, Register, Report, Round, Vouch},
    recover::messages::{AdoptCharter, GiveUp, Inquest, Outlived, RefoundShards},
    state::{Charter, Command, State},
};

fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
}

#[test]
fn fuzz_council_rows_and_messages() {
    let examples: Vec<_> = (0..8_u8)
        .flat_map(|tag| {
            [Level::UNMARKED, Level::NEWEST].map(|level| [level.encode(&tag), zeros()].concat())
        })
        .collect();
    fuzz(&examples, 5_000, |input| {
        calls!(input => CheckIn, Disclaim, Register, Report, Vouch, Forward, ForwardAll, Round);
        calls!(input => GiveUp, RefoundShards, Inquest, AdoptCharter);
        values!(input => Command, Charter, Outlived);
        let table = Table::in_memory();
        parts(input).zip(0..u8::MAX).for_each(|(row, key)| table.put(&[key], row.to_vec()));
        drop(State::load(&table));
    });
}

#[test]
fn fuzz_identity_and_founders() {
    let founder = Founder { node: NodeId(1), endpoint: "a:1".into(), rack: "r".into() };
    let identity = Identity { peers: vec![(NodeId(1), "a:1".into())], ..Identity::default() };
    let slot = |level: Level| level.scope(|| encode(&(level, 1, &identity)));
    fuzz(
        &[slot(Level::UNMARKED), slot(Level::NEWEST), encode(&vec![founder; 5])],
        2_000,
        |input| {
            let (disk, mut slot) = (World::new(0).disk(NodeId(0)), input.to_vec());
            slot.resize(4092, 0);
            disk.open("identity", true).unwrap().write_at(&with_checksum(slot), 0).unwrap();
            drop(IdentityFile::open(&*disk));

            disk.create_dir("council").unwrap();
            let file = disk.open("council/founders", true).unwrap();
            file.write_at(&with_checksum(input.to_vec()), 0).unwrap();
            first_seats(&read_founders(&*disk).unwrap());
        },
    );
}
