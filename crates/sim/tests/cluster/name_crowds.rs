//! When every mount changes a name or an owner at once, the leaders' messages grow only as the mounts do.

use std::{cell::Cell, rc::Rc, time::Duration};

use baton_sim::{Mount, name};
use baton_wire::{
    Call, Errno, Ino,
    council::IsOutOfTouch,
    fs::{Kind, RenameMode, SetAttr},
    shard::PAGE_ENTRIES,
    token::{Lasting, Push},
};
use baton_world::Verdict;
use futures::future::{join, join_all};

use crate::script::*;

const FEW: usize = 12;
const MANY: usize = 48;
/// Twice the mounts may cost 2.5 times as much, and so four times the mounts this.
const GROWTH_MAX: f64 = 6.25;
/// The method by which a transaction ends, whether or not it has committed.
const FINISH: u16 = 602;

/// Mounts, each with something of its own that the root's shard or another has.
async fn crowd(s: &Stage, count: usize, kind: Kind) -> Vec<(Mount, Ino)> {
    let mounts = Vec::from_iter((0..count).map(|_| s.mount(s.add(None))));
    s.world.sleep(10 * SECOND).await;
    let mut tasks = Vec::new();
    for (number, mount) in mounts.into_iter().enumerate() {
        let own = mount.make(ROOT, &name(&format!("task{number}")), kind, 0).await.unwrap();
        tasks.push((mount, own));
    }
    tasks
}

async fn look_at_all(tasks: &[(Mount, Ino)]) {
    for (_, ino) in tasks {
        join_all(tasks.iter().map(async |(mount, _)| mount.stat(*ino).await.unwrap())).await;
    }
}

/// How many requests of this method the work takes, with round trips of 2 ms.
async fn count(s: &Stage, method: u16, work: impl Future) -> usize {
    let count = Rc::new(Cell::new(0));
    let note = count.clone();
    s.world.set_filter(move |packet| {
        note.update(|it| it + usize::from(packet.method() == method && !packet.is_reply()));
        Verdict::Delay(MILLI)
    });
    work.await;
    s.world.sleep(SECOND).await;
    s.release();
    count.get()
}

fn assert_linear(cost: impl AsyncFn(&Stage, usize) -> usize) {
    let [few, many] = [FEW, MANY].map(|mounts| {
        let messages = Cell::new(0);
        play_once(0, async |s| messages.set(cost(s, mounts).await));
        messages.get()
    });
    println!("from {few} to {many}");
    assert!(few > 0 && many as f64 <= few as f64 * GROWTH_MAX, "grew from {few} to {many}");
}

/// What a mount's move of a directory has pushed.
async fn announce_move(mount: &Mount, dir: Ino) {
    let notice = dir.0;
    mount.announce(dir, Lasting::Moving { notice, to: ROOT }).await.unwrap();
    for notice in [!notice, notice] {
        mount.announce(dir, Lasting::Settled { notice }).await.unwrap();
    }
}

#[test]
fn each_announces_a_move_that_all_must_hear_of() {
    assert_linear(async |s, mounts| {
        let tasks = crowd(s, mounts, Kind::File).await;
        look_at_all(&tasks).await;
        let moves = tasks.iter().map(|(mount, own)| announce_move(mount, *own));
        count(s, Push::METHOD, join_all(moves)).await
    });
}

#[test]
fn each_gives_away_a_file_that_all_have_seen() {
    assert_linear(async |s, mounts| {
        let tasks = crowd(s, mounts, Kind::File).await;
        look_at_all(&tasks).await;
        let set = SetAttr { uid: Some(7), ..SetAttr::default() };
        let chowns = tasks.iter().map(async |(it, own)| it.set_attr(*own, set).await.unwrap());
        count(s, Push::METHOD, join_all(chowns)).await
    });
}

#[test]
fn each_moves_its_directory_to_another_parent() {
    play_once(0, async |s| {
        let (done, tasks) = (s.far_directory().await, crowd(s, MANY, Kind::Dir).await);
        let moves = tasks.iter().enumerate().map(async |(number, (mount, _))| {
            let own = name(&format!("task{number}"));
            mount.rename((ROOT, &own), (done, &own), RenameMode::Replace).await.unwrap();
        });
        // One for the new parent and one for the directory, and a few for the lock that they share.
        let ends = count(s, FINISH, s.within(500 * MILLI, join_all(moves))).await;
        assert!(ends <= 2 * MANY + 4, "{ends} ends of transactions");
    });
}

#[test]
fn each_moves_its_directory_to_a_parent_of_its_own() {
    play_once(0, async |s| {
        let tasks = crowd(s, MANY, Kind::Dir).await;
        for (mount, own) in &tasks {
            mount.make(*own, &name("shot"), Kind::Dir, 0).await.unwrap();
        }
        let moves = tasks.iter().map(async |(mount, own)| {
            let (from, to) = (name("shot"), name(&format!("shot{own}")));
            mount.rename((*own, &from), (ROOT, &to), RenameMode::Replace).await.unwrap();
        });
        let ends = count(s, FINISH, join_all(moves)).await;
        assert!(ends <= 3 * MANY, "{ends} ends of transactions");
    });
}

/// Half go into the first directory and half into the second, and so does each of those two into the other.
#[test]
fn moves_that_share_a_lock_make_no_loop() {
    play(async |s| {
        let tasks = crowd(s, FEW, Kind::Dir).await;
        let moves = tasks.iter().enumerate().map(async |(number, (mount, _))| {
            let (own, to) = (name(&format!("task{number}")), tasks[(number + 1) % 2].1);
            mount.rename((ROOT, &own), (to, &own), RenameMode::Replace).await.is_ok()
        });
        let moved = join_all(moves).await;
        assert!(moved[0] != moved[1] && moved[2..].iter().all(|it| *it), "{moved:?}");
        for (_, dir) in &tasks {
            let mut at = *dir;
            for _ in 0..3 {
                at = s.a.stat(at).await.unwrap().parent;
            }
            assert_eq!(at, ROOT);
        }
    });
}

#[test]
fn each_links_to_one_file_from_its_directory() {
    play_once(0, async |s| {
        let (file, tasks) =
            (s.quiet_file("scene", text("x")).await, crowd(s, MANY, Kind::Dir).await);
        let link = async |(it, own): &(Mount, Ino)| it.link(file, *own, &name("l")).await.unwrap();
        let ends = count(s, FINISH, join_all(tasks.iter().map(link))).await;
        assert!(ends <= MANY, "{ends} ends of transactions");
        assert_eq!(s.a.stat(file).await.unwrap().nlink as usize, MANY + 1);
    });
}

#[test]
fn the_council_is_asked_about_a_dead_mount_no_more_often_for_many_changes() {
    let [one, many] = [1, MANY].map(|changes| {
        let questions = Cell::new(0);
        play_once(0, async |s| {
            let mut files = Vec::new();
            for number in 0..changes {
                let file = name(&format!("f{number}"));
                files.push(s.a.make(ROOT, &file, Kind::File, 0).await.unwrap());
            }
            s.world.isolate(&[A]);
            let pushes = (0..).zip(files).map(async |(number, file): (u32, _)| {
                s.world.sleep(number * 20 * MILLI).await;
                s.b.announce(file, Lasting::Settled { notice: 1 }).await.unwrap();
            });
            questions.set(count(s, IsOutOfTouch::METHOD, join_all(pushes)).await);
        });
        questions.get()
    });
    assert!(one > 0 && many <= 2 * one, "grew from {one} to {many}");
}

/// A mount's own rename may have the lock that it needs for the one, and be waiting for the other's mover.
#[test]
fn a_change_does_not_wait_for_another_in_its_batch() {
    play(async |s| {
        let mut inos = Vec::new();
        for file in ["first", "slow", "quick"] {
            inos.push(s.a.make(ROOT, &name(file), Kind::File, 0).await.unwrap());
        }
        let largest = Rc::new(Cell::new(0));
        let note = largest.clone();
        s.world.set_filter(move |packet| {
            let Some(Push(list)) = packet.request() else { return Verdict::Pass };
            note.update(|it| it.max(list.len()));
            Verdict::Delay(8 * MILLI)
        });
        s.a.delay_pushes_of(inos[1], SECOND);
        let time = async |ino, after| -> Duration {
            s.world.sleep(after).await;
            let began = s.world.now();
            s.b.announce(ino, Lasting::Settled { notice: 1 }).await.unwrap();
            s.world.now() - began
        };
        let later = join(time(inos[1], 4 * MILLI), time(inos[2], 4 * MILLI));
        let (_, (slow, quick)) = join(time(inos[0], Duration::ZERO), later).await;
        assert_eq!(largest.get(), 2);
        assert!(quick < 100 * MILLI, "{quick:?}");
        assert!((SECOND..SECOND + 100 * MILLI).contains(&slow), "{slow:?}");
    });
}

#[test]
fn a_batch_of_new_owners_costs_a_mount_one_request_for_each_page() {
    play_once(0, async |s| {
        let mut inos = Vec::new();
        for number in 0..PAGE_ENTRIES + 9 {
            inos.push(s.b.make(ROOT, &name(&format!("f{number}")), Kind::File, 0).await.unwrap());
        }
        s.b.set_attr(inos[3], SetAttr { uid: Some(7), ..SetAttr::default() }).await.unwrap();
        let (client, gone) = (s.a.client(), Ino::made_at(ROOT.shard(), 1 << 30));
        client.stat(ROOT).await.unwrap();
        let stats = async {
            let found = join_all(inos.iter().chain([&gone]).map(|it| client.stat_with_others(*it)));
            let mut found = found.await;
            assert_eq!(found.pop(), Some(Err(Errno::STALE)));
            assert!(found.iter().map(|it| it.unwrap().ino).eq(inos.iter().copied()));
            assert_eq!(found[3].unwrap().uid, 7);
        };
        assert_eq!(s.requests_of(&s.a, stats).await, 2);
    });
}
