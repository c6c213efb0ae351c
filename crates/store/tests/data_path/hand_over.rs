//! A store drops a copy only when nothing can name it, or three members have just verified theirs.

use baton_wire::{
    Call, NodeId, TrioId,
    map::TrioMember,
    store::{DeleteChunks, HandOver},
};
use baton_world::Verdict;

use crate::farm::*;

const TRIO: TrioId = TrioId(0);

/// Has the map say that these nodes have all of the trio, whether or not they do.
fn declare(farm: &Farm, members: [u32; 3]) {
    farm.script.edit(|map| {
        let info = map.trios.get_mut(&TRIO).unwrap();
        info.members = members.map(|it| TrioMember { node: NodeId(it), complete: true }).to_vec();
        info.epoch += 1;
    });
}

#[test]
fn holders_that_return_give_back_what_an_old_disk_could_not_pass_on() {
    let farm = Farm::new(1, 5, &[[0, 1, 2]]);
    let old = farm.world.snapshot(NodeId(0));
    let written = farm.mount(HEAD).write(40, KIB);
    farm.world.roll_back(NodeId(0), &old);
    for (away, new) in [(1, 3), (2, 4)] {
        farm.world.pause(NodeId(away));
        farm.set_silent(away, true);
        farm.replace(TRIO, away, new);
    }
    farm.start(0);
    farm.await_whole();
    for away in [1, 2] {
        farm.world.resume(NodeId(away));
        farm.set_silent(away, false);
    }
    farm.world.run_for(secs(15));
    farm.assert_three_copies(&written);
    assert_eq!([1, 2].map(|node| farm.listed(node, TRIO).len()), [0, 0]);
}

#[test]
fn a_former_holder_keeps_its_copy_until_a_members_bad_one_is_replaced() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(1, 4 * KIB);
    farm.replace(TRIO, 2, 3);
    farm.await_whole();
    for node in [0, 1, 3] {
        assert!(farm.world.flip_byte(NodeId(node), &farm.segments(node)[0], FIRST_IMAGE));
    }
    farm.world.run_for(secs(15));
    farm.assert_three_copies(&written);
    assert_eq!(farm.listed(2, TRIO), []);
}

#[test]
fn a_deletion_that_a_former_holder_missed_is_not_undone() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let (chunk, _) = farm.mount(HEAD).write(1, KIB).remove(0);
    farm.replace(TRIO, 2, 3);
    farm.await_whole();
    for node in [0, 1, 3] {
        farm.call(node, &DeleteChunks { chunks: vec![(TRIO, chunk.id)] });
    }
    farm.world.run_for(secs(6));
    assert_eq!([0, 1, 2, 3].map(|node| farm.listed(node, TRIO).len()), [0; 4]);
}

#[test]
fn a_proof_from_an_earlier_epoch_drops_nothing() {
    let farm = Farm::new(1, 4, &[[0, 1, 2]]);
    let written = farm.mount(HEAD).write(5, KIB);
    farm.world.set_filter(|envelope| {
        let is_proof = envelope.method() == HandOver::METHOD && envelope.is_reply();
        if is_proof && envelope.to.node == NodeId(2) { Verdict::Hold } else { Verdict::Pass }
    });
    farm.replace(TRIO, 2, 3);
    farm.world.run_for(secs(6));
    declare(&farm, [0, 1, 2]);
    farm.world.run_for(secs(6));
    assert_eq!(farm.listed(3, TRIO), []);
    farm.world.release_held();
    farm.world.run_for(secs(1));
    farm.assert_three_copies(&written);
}
