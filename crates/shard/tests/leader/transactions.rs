//! Promise 3 across shards: nobody sees a change half-done, whoever dies.

use std::{cell::RefCell, rc::Rc};

use baton_wire::{
    Errno, Ino,
    fs::{Kind, RenameMode::Replace},
};
use baton_world::{Envelope, Verdict};
use futures::future::{join, join_all};

use crate::farm::*;

/// The methods of the calls between shards.
const PREPARE: u16 = 601;
const FINISH: u16 = 602;
const RESOLVE: u16 = 603;

/// Two directories on different shards, and a file in the first.
async fn set_up(farm: &Farm) -> (Mount, Ino, Ino, Ino) {
    let mount = farm.mount().await;
    let from = mount.mkdir_off(ROOT, "from", &[ROOT]).await;
    let to = mount.mkdir_off(ROOT, "to", &[ROOT, from]).await;
    let file = mount.make(from, "f", Kind::File).await.unwrap();
    farm.sleep(ms(100)).await;
    (mount, from, to, file)
}

fn drop_if(farm: &Farm, condition: impl Fn(&Envelope) -> bool + 'static) {
    farm.set_filter(move |packet| if condition(packet) { Verdict::Drop } else { Verdict::Pass });
}

#[test]
fn a_participant_shows_nothing_until_it_knows_the_outcome() {
    script(async |farm| {
        let (mount, from, to, file) = set_up(&farm).await;
        drop_if(&farm, |packet| matches!(packet.method(), FINISH | RESOLVE));
        mount.rename((from, "f"), (to, "g"), Replace).await.unwrap();
        assert_eq!(mount.look_up(from, "f").await, None);

        let (a, b, c) = (mount.clone(), mount.clone(), mount.clone());
        let lookup = farm.background(async move { a.look_up(to, "g").await });
        let listing = farm.background(async move { b.list(to).await.len() });
        let rmdir = farm.background(async move { c.remove(ROOT, "to", true).await });
        farm.sleep(ms(1000)).await;
        assert!(!lookup.is_done() && !listing.is_done() && !rmdir.is_done());
        assert_eq!(mount.look_up(to, "unrelated").await, None);

        // Neither leader that took part is left to finish it.
        farm.kill(mount.leader(from.shard()));
        farm.kill(mount.leader(to.shard()));
        farm.clear_filter();
        assert_eq!(lookup.result().await, Some(file));
        assert_eq!(listing.result().await, 1);
        assert_eq!(rmdir.result().await, Err(Errno::NOTEMPTY));
    });
}

#[test]
fn a_transaction_whose_coordinator_dies_before_deciding_is_aborted() {
    script(async |farm| {
        let (mount, from, to, file) = set_up(&farm).await;
        let sender = farm.mount().await;
        drop_if(&farm, |packet| packet.method() == PREPARE && packet.is_reply());
        let node = sender.session.node;
        farm.background(async move { sender.rename((from, "f"), (to, "g"), Replace).await });
        farm.sleep(ms(100)).await;
        farm.kill(node);
        farm.kill(mount.leader(from.shard()));
        farm.clear_filter();
        assert_eq!(mount.look_up(to, "g").await, None);
        assert_eq!(mount.look_up(from, "f").await, Some(file));
    });
}

#[test]
fn stray_copies_of_a_prepare_and_its_commit_change_nothing() {
    script(async |farm| {
        let (mount, from, to, file) = set_up(&farm).await;
        let copies = Rc::<RefCell<Vec<Envelope>>>::default();
        let recorder = copies.clone();
        farm.set_filter(move |packet| {
            if matches!(packet.method(), PREPARE | FINISH) && !packet.is_reply() {
                recorder.borrow_mut().push(packet.clone());
            }
            Verdict::Pass
        });
        let link = baton_wire::shard::Change::Link { dir: to, name: name("g"), ino: file };
        mount.submit(to, link).await.unwrap();
        assert_eq!(mount.stat(file).await.unwrap().nlink, 2);
        farm.clear_filter();
        for copy in copies.take() {
            farm.inject(copy);
            farm.sleep(ms(50)).await;
        }
        assert_eq!(mount.stat(file).await.unwrap().nlink, 2);
        assert_eq!(mount.look_up(from, "f").await, Some(file));
    });
}

#[test]
fn two_moves_that_would_make_a_loop_cannot_both_succeed() {
    script(async |farm| {
        let (a, x, y, _) = set_up(&farm).await;
        let b = farm.mount().await;
        let (x1, y1) = (a.mkdir_off(x, "1", &[x]).await, a.mkdir_off(y, "1", &[y]).await);
        let (x2, y2) = (a.mkdir_off(x1, "2", &[x1]).await, a.mkdir_off(y1, "2", &[y1]).await);
        let moves =
            join(a.rename((x, "1"), (y2, "x"), Replace), b.rename((y, "1"), (x2, "y"), Replace));
        let outcomes = moves.await;
        assert!(matches!(outcomes, (Ok(()), Err(Errno::INVAL)) | (Err(Errno::INVAL), Ok(()))));
    });
}

#[test]
fn renames_that_cross_each_other_all_finish() {
    script(async |farm| {
        let (mount, left, right, _) = set_up(&farm).await;
        mount.make(right, "f", Kind::File).await.unwrap();
        let exchange = baton_wire::fs::RenameMode::Exchange;
        let swap = |n| if n % 2 == 0 { (left, right) } else { (right, left) };
        let swaps = (0..20).map(swap).map(|(a, b)| mount.rename((a, "f"), (b, "f"), exchange));
        assert!(join_all(swaps).await.iter().all(Result::is_ok));
        assert_eq!(mount.look_up(left, "f").await.unwrap().shard(), left.shard());
    });
}

#[test]
fn renames_into_one_directory_share_commits() {
    script(async |farm| {
        let (mount, from, to, _) = set_up(&farm).await;
        let labels: Vec<_> = (0..100).map(|n| n.to_string()).collect();
        join_all(labels.iter().map(|label| mount.make(from, label, Kind::File))).await;
        let (_, one) = farm.timed(mount.rename((from, "f"), (to, "f"), Replace)).await;
        let renames = labels.iter().map(|label| mount.rename((from, label), (to, label), Replace));
        let (_, many) = farm.timed(join_all(renames)).await;
        assert!(many < one * 10, "one took {one:?} and 100 took {many:?}");
        assert_eq!(mount.list(to).await.len(), 101);
    });
}

#[test]
fn mkdir_does_not_wait_for_a_dead_shard() {
    script(async |farm| {
        let (mount, from, ..) = set_up(&farm).await;
        farm.power_cut(mount.leader(from.shard()));
        let labels: Vec<_> = (0..30).map(|n| n.to_string()).collect();
        let mkdirs = join_all(labels.iter().map(|label| mount.make(ROOT, label, Kind::Dir)));
        let (made, took) = farm.timed(mkdirs).await;
        assert!(made.iter().all(Result::is_ok) && took < ms(500), "{took:?}");
    });
}

#[test]
fn a_move_deeper_than_any_path_is_refused_and_holds_up_no_other() {
    script(async |farm| {
        let mount = farm.mount().await;
        let mut bottom = ROOT;
        for _ in 0..20_000 {
            bottom = mount.make(bottom, "d", Kind::Dir).await.unwrap();
        }
        let mut targets = Vec::new();
        for dir in [bottom, ROOT] {
            mount.make(dir, "x", Kind::Dir).await.unwrap();
            targets.push(mount.make(dir, "to", Kind::Dir).await.unwrap());
        }
        let (deep, to) = (farm.mount().await, targets[0]);
        let deep =
            farm.background(async move { deep.rename((bottom, "x"), (to, "x"), Replace).await });
        farm.sleep(ms(100)).await;
        let (moved, took) = farm.timed(mount.rename((ROOT, "x"), (targets[1], "x"), Replace)).await;
        assert!(moved.is_ok() && took < ms(4000), "{moved:?} after {took:?}");
        assert_eq!(deep.result().await, Err(Errno::LOOP));
    });
}
