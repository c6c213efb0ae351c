//! Which mounts hear of a directory's move, or of a new owner, before it returns.

use std::{cell::Cell, rc::Rc};

use baton_sim::name;
use baton_wire::{
    Ino, NodeId,
    fs::{Kind, SetAttr},
    token::{Lasting, Push},
};
use baton_world::Verdict;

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
        let dir = s.c.make(ROOT, &name("shot"), Kind::Dir, 0).await.unwrap();
        let (node, mount) = mount_on_a_hung_disk(s).await;
        s.world.sleep(MINUTE).await;
        mount.stat(dir).await.unwrap();
        assert!(is_told(s, node, dir).await);
        assert!(!is_told(s, A, dir).await, "it has never had the directory");
    });
}

#[test]
fn so_is_one_that_only_the_last_leader_had_met() {
    play(async |s| {
        let dir = s.c.make(ROOT, &name("shot"), Kind::Dir, 0).await.unwrap();
        s.world.sleep(MINUTE).await;
        s.a.stat(dir).await.unwrap();
        s.world.kill(s.leader_of(dir).await);
        s.world.sleep(5 * SECOND).await;
        assert!(s.within(500 * MILLI, is_told(s, A, dir)).await);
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
