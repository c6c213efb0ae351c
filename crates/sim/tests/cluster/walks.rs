//! Prefetching directories ahead of a walk: what it saves, and what it must never cost.

use std::{cell::RefCell, rc::Rc};

use baton_sim::name;
use baton_wire::{
    Ino,
    fs::{Kind, Name},
    shard::{Ask, Query},
    token::Recall,
};
use baton_world::Verdict;

use crate::script::*;

/// What `a` has asked for, and how many recalls any mount has had.
#[derive(Default)]
struct Traffic {
    prefetched: Vec<Ino>,
    demanded: usize,
    recalls: usize,
}

/// Counts from now on, and gives each prefetch that verdict.
fn watch(s: &Stage, verdict: Verdict) -> Rc<RefCell<Traffic>> {
    let traffic = Rc::<RefCell<Traffic>>::default();
    let note = traffic.clone();
    s.world.set_filter(move |packet| {
        let mut note = note.borrow_mut();
        note.recalls += usize::from(packet.request::<Recall>().is_some());
        match packet.request::<Ask>().filter(|_| packet.from.node == A).map(|ask| ask.query) {
            Some(Query::Prefetch { dir }) => {
                note.prefetched.push(dir);
                return verdict;
            }
            Some(Query::Lookup { .. } | Query::Enter { .. } | Query::List { .. }) => {
                note.demanded += 1
            }
            _ => {}
        }
        Verdict::Pass
    });
    traffic
}

/// Has `c` make a tree, and lets it rest. Gives each directory's parent, name and number, depth first.
async fn tree(s: &Stage, fan_out: usize, depth: usize) -> Vec<(Ino, Name, Ino)> {
    let children = |dir, level| (0..fan_out).map(move |it| (dir, name(&format!("d{it}")), level));
    let (mut made, mut to_make) = (Vec::new(), Vec::from_iter(children(ROOT, 1)));
    while let Some((parent, name, level)) = to_make.pop() {
        let dir = s.c.make(parent, &name, Kind::Dir, 0).await.unwrap();
        to_make.extend(children(dir, level + 1).filter(|_| level < depth));
        made.push((parent, name, dir));
    }
    s.world.sleep(MINUTE).await;
    made
}

async fn walk(s: &Stage, steps: &[(Ino, Name, Ino)]) {
    for (parent, step, dir) in steps {
        assert_eq!(s.a.lookup(*parent, step).await, Ok(Some(*dir)));
        assert_eq!(s.a.lookup(*dir, &name("absent")).await, Ok(None));
    }
}

#[test]
fn a_walk_of_a_cold_tree_finds_most_directories_prefetched_and_fetches_none_twice() {
    play(async |s| {
        let dirs = tree(s, 5, 3).await;
        let traffic = watch(s, Verdict::Pass);
        walk(s, &dirs).await;
        let Traffic { prefetched, demanded, .. } = traffic.take();
        assert!(demanded <= dirs.len() / 10, "{demanded} of {}", dirs.len());
        assert_eq!(prefetched.len() + demanded, dirs.len() + 1);
    });
}

#[test]
fn one_path_through_a_large_tree_prefetches_only_what_it_has_paid_for() {
    play_once(0, async |s| {
        let dirs = tree(s, 8, 3).await;
        let traffic = watch(s, Verdict::Pass);
        walk(s, &dirs[..3]).await;
        s.world.sleep(MINUTE).await;
        assert_eq!(traffic.take().prefetched.len(), 128 + 4 * 4);
    });
}

#[test]
fn a_name_that_is_made_in_a_prefetched_directory_is_seen_at_once() {
    play(async |s| {
        let (dirs, new) = (tree(s, 4, 1).await, name("new"));
        let traffic = watch(s, Verdict::Pass);
        s.a.list(ROOT).await.unwrap();
        for (_, _, dir) in &dirs {
            let file = s.b.make(*dir, &new, Kind::File, 0).await.unwrap();
            assert!(traffic.borrow().prefetched.contains(dir));
            assert_eq!(s.a.lookup(*dir, &new).await, Ok(Some(file)));
        }
    });
}

#[test]
fn a_prefetch_of_a_directory_that_is_being_written_causes_no_recall() {
    play(async |s| {
        let dir = tree(s, 1, 1).await[0].2;
        s.b.list(dir).await.unwrap();
        s.b.make(dir, &name("first"), Kind::File, 0).await.unwrap();
        let traffic = watch(s, Verdict::Pass);
        s.a.lookup(ROOT, &name("absent")).await.unwrap();
        s.world.sleep(20 * MILLI).await;
        s.b.make(dir, &name("second"), Kind::File, 0).await.unwrap();
        let Traffic { prefetched, recalls, .. } = traffic.take();
        assert_eq!((prefetched, recalls), (vec![dir], 0));
    });
}

#[test]
fn a_lost_prefetch_is_not_repeated_and_the_walk_goes_on_without_it() {
    play(async |s| {
        let dirs = tree(s, 3, 1).await;
        let traffic = watch(s, Verdict::Drop);
        s.a.list(ROOT).await.unwrap();
        walk(s, &dirs).await;
        s.world.sleep(MINUTE).await;
        assert_eq!(traffic.take().prefetched.len(), dirs.len());
    });
}
