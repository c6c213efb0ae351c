//! Recovery of a segment whose slots say anything at all, with good checksums.

use baton_fuzz::{fuzz, join, parts, value};
use baton_wire::{NodeId, TrioId, block::make_image, encode};
use baton_world::World;

use super::*;

#[test]
fn fuzz_segments() {
    let segment = SegmentId(1);
    let chunk = ChunkRef { id: Default::default(), trio: TrioId(0), len: 5 };
    let (place, image) = (Tail::new(segment).take(chunk), make_image(chunk, &["hello".into()]));
    let states = [State::Confirmed(chunk), State::Unconfirmed(chunk), State::Vacant];
    let slots = states.map(|state| encode(&Slot { offset: place.offset, size: place.size, state }));
    fuzz(&[join(slots)], 2_000, |input| {
        let disk = World::new(0).disk(NodeId(0));
        disk.create_dir(DIR).unwrap();
        let file = disk.open(&segment.path(), true).unwrap();
        file.write_at(&image, place.offset.into()).unwrap();
        let slots = parts(input).filter(|part| part.len() < RECORD - 8).filter_map(value::<Slot>);
        for (slot, number) in slots.zip(0..=u8::MAX) {
            let record = record::pack(segment.record_place(number), &slot);
            file.write_at(&record, u64::from(number) * RECORD as u64).unwrap();
        }
        for (chunk, place) in recover(&*disk, segment, || Ok(())).unwrap_or_default().0 {
            assert!(read(&*file, place, Blocks::all(chunk)).into_iter().all(|read| read == image));
        }
    });
}

#[test]
fn golden_slots_of_a_segment() {
    baton_golden::check_stored(baton_golden::types![Slot]);
}
