//! Which mounts hear of a directory's move, or of a new owner, before it returns.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    rc::Rc,
    time::Duration,
};

use baton_sim::name;
use baton_wire::{
    Ino, NodeId, Role,
    fs::{Kind, SetAttr},
    shard::{Ask, Query},
    token::{Lasting, Push},
};
use baton_world::Verdict;
use futures::future::{join, join_all};

use crate::{half_alive::mount_on_a_hung_disk, script::*};

async fn is_told(s: &Stage, node: NodeId, dir: Ino) -> bool {
    is_told_of(s, node, dir, Lasting::Place).await
}

async fn is_told_of(s: &Stage, node: NodeId, dir: Ino, what: Lasting) -> bool {
    let is_told = Rc::new(Cell::new(false));
    let note = is_told.clone();
    s.world.set_filter(move |packet| {
        if packet.to.node == node && packet.request::<Push>().is_some_and(|it| it.0[0].0 == dir) {
            note.set(true);
        }
        Verdict::Pass
    });
    s.b.announce(dir, what).await.unwrap();
    is_told.get()
}

#[test]
fn a_mount_whose_nodes_disk_hangs_is_told() {
    play(async |s| {
        let (node, mount) = mount_on_a_hung_disk(s).await;
        s.world.sleep(MINUTE).await;
        let dir = s.c.make(ROOT, &name("shot"), Kind::Dir, 0).await.unwrap();
        mount.stat(dir).await.unwrap();
        assert!(is_told(s, node, dir).await);
        assert!(!is_told(s, A, dir).await, "it has never had the directory");
    });
}

#[test]
fn a_move_waits_for_a_slow_mount_that_is_in_touch_though_its_nodes_disk_hangs() {
    play(async |s| {
        let (node, mount) = mount_on_a_hung_disk(s).await;
        s.world.sleep(MINUTE).await;
        let dir = s.c.make(ROOT, &name("shot"), Kind::Dir, 0).await.unwrap();
        mount.stat(dir).await.unwrap();
        assert!(is_awaited_though_slow(s, node, dir).await);
    });
}

#[test]
fn a_move_waits_for_a_slow_mount_that_missed_the_last_and_is_back() {
    play(async |s| {
        let dir = s.a.make(ROOT, &name("shot"), Kind::Dir, 0).await.unwrap();
        s.world.isolate(&[A]);
        s.b.announce(dir, Lasting::Place).await.unwrap();
        s.world.sleep(2 * SECOND).await;
        s.world.heal();
        s.world.sleep(2 * SECOND).await;
        assert!(is_awaited_though_slow(s, A, dir).await);
    });
}

async fn is_awaited_though_slow(s: &Stage, node: NodeId, dir: Ino) -> bool {
    let (delay, began) = (300 * MILLI, s.world.now());
    s.intercept(Verdict::Delay(delay), move |it| {
        it.to.node == node && it.request::<Push>().is_some()
    });
    s.b.announce(dir, Lasting::Place).await.unwrap();
    s.world.now() - began >= delay
}

#[test]
fn a_mount_that_only_the_last_leader_had_met_is_told() {
    play(async |s| {
        let dir = s.c.make(ROOT, &name("shot"), Kind::Dir, 0).await.unwrap();
        s.world.sleep(MINUTE).await;
        s.a.stat(dir).await.unwrap();
        s.world.kill(s.leader_of(dir).await);
        s.world.sleep(5 * SECOND).await;
        assert!(s.within(500 * MILLI, is_told(s, A, dir)).await);
    });
}

#[test]
fn a_mount_that_has_not_asked_about_the_directory_for_minutes_is_told() {
    play(async |s| {
        s.world.sleep(5 * SECOND).await;
        let dir = s.far_directory().await;
        s.a.stat(dir).await.unwrap();
        s.b.set_attr(dir, SetAttr { gid: Some(7), ..SetAttr::default() }).await.unwrap();
        s.world.sleep(2 * MINUTE).await;
        assert!(is_told(s, A, dir).await);
    });
}

#[test]
fn the_mount_that_made_a_directory_is_told_of_its_move() {
    play(async |s| {
        s.world.sleep(MINUTE).await;
        for number in 0..20 {
            let dir = s.a.make(ROOT, &name(&format!("d{number}")), Kind::Dir, 0).await.unwrap();
            assert!(is_told(s, A, dir).await);
        }
    });
}

#[test]
fn a_move_waits_for_a_mount_whose_link_to_the_leader_is_cut() {
    play(async |s| {
        let dir = s.far_directory().await;
        s.a.stat(dir).await.unwrap();
        let leader = s.leader_of(dir).await;
        s.world.partition(&[A], &[leader]);
        // The first relay is of no use either.
        let (relayed, is_told) = (Cell::new(0), Rc::new(Cell::new(false)));
        let note = is_told.clone();
        s.intercept(Verdict::Drop, move |packet| {
            let is_push = packet.to.node == A && packet.request::<Push>().is_some();
            let is_relayed = is_push && packet.from.node != leader;
            relayed.update(|it| it + u32::from(is_relayed));
            note.set(relayed.get() > 1);
            is_relayed && !note.get()
        });
        s.b.announce(dir, Lasting::Place).await.unwrap();
        assert!(is_told.get());
    });
}

#[test]
fn a_dead_mount_holds_up_only_the_first_move() {
    play(async |s| {
        let dir = s.a.make(ROOT, &name("shot"), Kind::Dir, 0).await.unwrap();
        s.world.isolate(&[A]);
        s.within(3 * SECOND, s.b.announce(dir, Lasting::Place)).await.unwrap();
        s.within(200 * MILLI, s.b.announce(dir, Lasting::Place)).await.unwrap();
    });
}

#[test]
fn no_leader_waits_a_window_for_a_workstation_that_is_out_of_touch_already() {
    play(async |s| {
        let dir = s.a.make(ROOT, &name("shot"), Kind::Dir, 0).await.unwrap();
        s.world.isolate(&[A]);
        s.world.sleep(3 * SECOND).await;
        s.within(SECOND, s.b.announce(dir, Lasting::Place)).await.unwrap();
    });
}

#[test]
fn a_move_waits_for_a_mount_that_has_reloaded_and_is_yet_to_hear_from_the_council() {
    play(async |s| {
        let (dir, delay) =
            (s.a.make(ROOT, &name("shot"), Kind::Dir, 0).await.unwrap(), 500 * MILLI);
        s.a.delay_pushes(delay);
        s.intercept(Verdict::Delay(400 * MILLI), |it| {
            it.from.node == A && it.to.role == Role::Council
        });
        s.reload(A, 10 * MILLI).await;
        let began = s.world.now();
        let recover = async {
            s.world.sleep(delay).await;
            s.a.delay_pushes(Duration::ZERO);
            s.release();
        };
        let announce =
            async { s.b.announce(dir, Lasting::Place).await.map(|()| s.world.now() - began) };
        assert!(join(announce, recover).await.0.unwrap() >= delay);
    });
}

/// It may have an idle descriptor, through which the new owner's `chmod` would be refused.
#[test]
fn a_new_owner_is_told_to_a_mount_that_the_leader_has_forgotten() {
    play(async |s| {
        let dir = s.c.make(ROOT, &name("shot"), Kind::Dir, 0).await.unwrap();
        s.a.stat(dir).await.unwrap();
        s.b.set_attr(dir, SetAttr { gid: Some(7), ..SetAttr::default() }).await.unwrap();
        s.world.sleep(MINUTE).await;
        assert!(is_told_of(s, A, dir, Lasting::Owner).await);
    });
}

/// Otherwise it could begin a move of its own, unaware that the other is about to need its kernel's locks.
#[test]
fn a_mount_that_meets_a_young_directory_after_notice_of_its_move_is_given_the_notice_first() {
    play(async |s| {
        s.world.sleep(MINUTE).await;
        let dir = s.c.make(ROOT, &name("shot"), Kind::Dir, 0).await.unwrap();
        let notice = Lasting::Moving { notice: 1, to: ROOT };
        assert!(!is_told_of(s, A, dir, notice.clone()).await);
        let is_told = Rc::new(Cell::new(false));
        let note = is_told.clone();
        s.world.set_filter(move |packet| {
            let is_notice =
                packet.request::<Push>().is_some_and(|it| it.0 == [(dir, notice.clone())]);
            note.update(|it| it || is_notice && packet.to.node == A);
            Verdict::Pass
        });
        s.a.stat(dir).await.unwrap();
        assert!(is_told.get());
    });
}

/// Has `b` give these away at once. Gives how often it asked for a push, and the inodes in each push to `a`.
async fn give_away(s: &Stage, inos: &[Ino], uid: u32) -> (usize, Vec<Vec<Ino>>) {
    let seen = Rc::new(RefCell::new((0, Vec::new())));
    let note = seen.clone();
    s.world.set_filter(move |packet| {
        let (asks, pushes) = &mut *note.borrow_mut();
        let ask = packet.request::<Ask>();
        *asks += usize::from(ask.is_some_and(|it| matches!(it.query, Query::Push { .. })));
        let push = packet.request::<Push>().filter(|_| packet.to.node == A);
        pushes.extend(push.map(|it| it.0.into_iter().map(|(ino, _)| ino).collect()));
        Verdict::Pass
    });
    let set = SetAttr { uid: Some(uid), ..SetAttr::default() };
    join_all(inos.iter().map(async |ino| s.b.set_attr(*ino, set).await.unwrap())).await;
    seen.take()
}

#[test]
fn a_young_inodes_new_owner_costs_no_message_until_another_mount_has_seen_it() {
    play(async |s| {
        s.world.sleep(MINUTE).await;
        for kind in [Kind::File, Kind::Dir] {
            for (number, viewer) in [&s.b, &s.c, &s.a].into_iter().enumerate() {
                let ino =
                    s.b.make(ROOT, &name(&format!("{kind:?}{number}")), kind, 0).await.unwrap();
                viewer.stat(ino).await.unwrap();
                let expected = [(0, vec![]), (1, vec![]), (1, vec![vec![ino]])];
                assert_eq!(give_away(s, &[ino], 1).await, expected[number]);
            }
        }
    });
}

#[test]
fn a_young_inodes_new_owner_is_told_to_its_maker() {
    play(async |s| {
        s.world.sleep(MINUTE).await;
        for (number, kind) in [Kind::File, Kind::Dir].repeat(5).into_iter().enumerate() {
            let ino = s.a.make(ROOT, &name(&format!("n{number}")), kind, 0).await.unwrap();
            assert_eq!(give_away(s, &[ino], 1).await.1, [[ino]]);
        }
    });
}

#[test]
fn the_new_owners_of_files_from_an_earlier_term_reach_every_mount_in_batches() {
    play(async |s| {
        let mut files = Vec::new();
        for number in 0..40 {
            files.push(s.b.make(ROOT, &name(&format!("f{number}")), Kind::File, 0).await.unwrap());
        }
        s.world.kill(s.leader_of(ROOT).await);
        s.world.sleep(MINUTE).await;
        let (_, pushes) = give_away(s, &files, 1).await;
        assert_eq!(BTreeSet::from_iter(pushes.concat()), BTreeSet::from_iter(files));
        assert!(pushes.len() <= 10, "{pushes:?}");
    });
}
