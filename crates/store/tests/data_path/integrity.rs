//! I9: bad bytes are never returned, and damage is mended whether or not anybody reads it.

use baton_chunks::ReadError;
use baton_wire::{
    NodeId,
    block::BLOCK,
    store::{Condition, VerifyChunks},
};
use baton_world::DiskFaults;

use crate::farm::*;

fn flip_block(farm: &Farm, node: u32, block: u64) {
    let offset = FIRST_IMAGE + block * BLOCK as u64;
    assert!(farm.world.flip_byte(NodeId(node), &farm.segments(node)[0], offset));
}

#[test]
fn a_bad_block_is_served_from_another_copy_and_mended() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let mount = farm.mount(NodeId(0));
    let written = mount.write(1, 3 * BLOCK);
    flip_block(&farm, 0, 1);
    mount.assert_reads(&written);
    farm.world.run_for(ms(100));
    farm.assert_three_copies(&written);
}

#[test]
fn three_copies_that_are_bad_in_different_blocks_make_a_good_one() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let mount = farm.mount(NodeId(0));
    let written = mount.write(1, 3 * BLOCK);
    (0..3).for_each(|node| flip_block(&farm, node, node.into()));
    mount.assert_reads(&written);
    farm.world.run_for(ms(100));
    farm.assert_three_copies(&written);
}

#[test]
fn a_block_that_is_bad_everywhere_is_an_error_and_spares_the_rest() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let mount = farm.mount(NodeId(0));
    let mut written = mount.write(3, 3 * BLOCK);
    let (ruined, data) = written.remove(0);
    (0..3).for_each(|node| flip_block(&farm, node, 1));
    assert_eq!(mount.read(ruined), Err(ReadError::Unavailable));
    let first = farm.world.block_on(mount.chunks.get(ruined, 0, BLOCK as u32));
    assert!(first.unwrap().concat() == data[..BLOCK]);
    // The new member gets the rest, but is not complete while it lacks a chunk that a file names.
    farm.replace(ruined.trio, 2, 3);
    farm.world.run_for(secs(300));
    farm.assert_three_copies(&written);
    farm.world.run_for(secs(600));
    assert!(!farm.is_whole());
    farm.script.garbage.borrow_mut().insert(ruined.id);
    assert!(farm.await_whole() < secs(10));
    farm.assert_three_copies(&written);
}

#[test]
fn unread_files_that_are_flipped_truncated_or_deleted_are_mended() {
    let harms: [fn(&Farm, &str); 5] = [
        |farm, _| flip_block(farm, 0, 0),
        |farm, path| assert!(farm.world.flip_byte(NodeId(0), path, 70)),
        |farm, path| {
            farm.world.disk(NodeId(0)).open(path, false).unwrap().set_size(50_000).unwrap()
        },
        |farm, path| farm.world.disk(NodeId(0)).open(path, false).unwrap().set_size(0).unwrap(),
        |farm, path| farm.world.disk(NodeId(0)).remove(path).unwrap(),
    ];
    for (harm, while_stopped) in harms.iter().flat_map(|harm| [(harm, false), (harm, true)]) {
        let farm = Farm::new(1, 3, &[[0, 1, 2]]);
        let mount = farm.mount(HEAD);
        let mut written = mount.write(10, 40 * KIB);
        harm(&farm, &farm.segments(0)[0]);
        if while_stopped {
            farm.world.kill(NodeId(0));
            farm.start(0);
        }
        written.extend(mount.write(2, 40 * KIB));
        farm.world.run_for(secs(60));
        // Only what is really on the disk survives this.
        farm.world.power_cut(NodeId(0));
        farm.start(0);
        farm.world.run_for(secs(1));
        farm.assert_three_copies(&written);
    }
}

#[test]
fn rot_beneath_a_cached_copy_is_found_and_mended() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(1, BLOCK);
    assert!(farm.world.flip_byte_under_cache(NodeId(0), &farm.segments(0)[0], FIRST_IMAGE));
    assert_eq!(farm.call(0, &VerifyChunks { chunks: vec![written[0].0] }), [Condition::Damaged]);
    farm.world.run_for(secs(2));
    farm.world.power_cut(NodeId(0));
    farm.start(0);
    farm.world.run_for(secs(1));
    farm.assert_three_copies(&written);
}

#[test]
fn a_store_whose_directory_is_deleted_reports_its_disk_as_failed() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(1, KIB);
    let disk = farm.world.disk(NodeId(0));
    farm.segments(0).iter().for_each(|path| disk.remove(path).unwrap());
    disk.remove("store/segments").unwrap();
    for _ in 0..2 {
        farm.call(0, &VerifyChunks { chunks: vec![written[0].0] });
        farm.world.run_for(secs(1));
    }
    assert!(farm.script.failed_disks.borrow().contains(&NodeId(0)));
}

#[test]
fn a_shortage_of_descriptors_is_not_taken_for_damage() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(1, KIB);
    let short = DiskFaults { out_of_descriptors: true, ..DiskFaults::default() };
    farm.world.set_disk_faults(NodeId(0), short);
    assert_eq!(farm.call(0, &VerifyChunks { chunks: vec![written[0].0] }), [Condition::Unknown]);
    farm.world.run_for(secs(2));
    assert!(farm.script.failed_disks.borrow().is_empty());
    farm.world.set_disk_faults(NodeId(0), DiskFaults::default());
    farm.assert_three_copies(&written);
}

/// A pass takes 31 s, and the store never scrubs for more than 15 s at a time.
#[test]
fn the_scrub_of_a_store_that_keeps_restarting_reaches_the_last_chunk() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(4000, KIB);
    assert!(farm.world.flip_byte(NodeId(0), farm.segments(0).last().unwrap(), FIRST_IMAGE));
    for _ in 0..4 {
        farm.world.power_cut(NodeId(0));
        farm.start(0);
        farm.world.run_for(secs(60));
    }
    farm.assert_three_copies(&written[3000..]);
}

/// An idle store's pass takes 8 s, and begins after 45.
#[test]
fn the_scrub_gives_way_to_programs_and_still_ends() {
    let farm = Farm::new(1, 3, &[[0, 1, 2]]);
    let mount = farm.mount(HEAD);
    mount.write(1000, KIB);
    let bookmark_after = |seconds| {
        for _ in 0..seconds {
            mount.write(1, KIB);
            farm.world.run_for(secs(1));
        }
        farm.world.disk(NodeId(0)).open("store/scrub", false).map(|file| {
            let mut record = vec![0; file.size().unwrap() as usize];
            file.read_at(&mut record, 0).unwrap();
            record
        })
    };
    let [under_way, later, ended, resting] =
        [80, 20, 120, 20].map(|it| bookmark_after(it).unwrap());
    assert!(under_way != later, "the pass had ended");
    assert!(ended == resting, "the pass has not ended");
}
