//! Disks that go back by less than any stamp can show.

use baton_wire::NodeId;

use crate::script::{MINUTE, ROOT, SECOND, play_once, text};

/// Only one disk still has the write, and the four others could outvote it.
#[test]
fn a_write_survives_a_blackout_with_one_of_its_disks_wiped_and_another_a_moment_old() {
    for seed in 0..8 {
        play_once(seed, async |s| {
            let file = s.quiet_file("file", text("old")).await;
            let (world, wiped) = (&s.world, s.leader_of(ROOT).await);
            let followers: Vec<_> = (0..5).map(NodeId).filter(|node| *node != wiped).collect();
            let (old, copy) = (followers[0], world.snapshot(followers[0]));
            world.partition(&followers[2..], &[wiped]);
            let handle = s.c.open(file, true).await.unwrap();
            s.c.write(file, handle, 0, text("new")).await.unwrap();
            s.c.close(handle).await.unwrap();

            s.nodes().into_iter().for_each(|node| world.power_cut(node));
            world.heal();
            world.wipe(wiped);
            world.roll_back(old, &copy);
            s.nodes().into_iter().for_each(|node| s.start(node));
            s.within(30 * SECOND, s.until(|status| status.ready)).await;
            assert_eq!(s.mount(old).get(file).await, Ok(b"new".to_vec()));
            s.heal_and_check(2 * MINUTE).await.unwrap();
        });
    }
}
