//! What a mount leaves out when it lists a large directory or looks names up in it.

use std::{cell::RefCell, rc::Rc};

use baton_sim::name;
use baton_wire::{
    Ino, Level,
    fs::{Kind, Name},
    shard::{Ask, PAGE_ENTRIES, Query},
};
use baton_world::Verdict;
use futures::future::try_join_all;

use crate::script::*;

/// Gathers the questions of the mount `a`.
fn overhear(stage: &Stage) -> Rc<RefCell<Vec<Query>>> {
    let queries = Rc::new(RefCell::new(Vec::new()));
    let heard = queries.clone();
    stage.world.set_filter(move |packet| {
        let ask = packet.request::<Ask>().filter(|_| packet.from.node == A);
        heard.borrow_mut().extend(ask.map(|ask| ask.query));
        Verdict::Pass
    });
    queries
}

fn numbers(count: usize) -> Vec<Name> {
    (0..count).map(|number| name(&number.to_string())).collect()
}

/// Two mounts make the files, which makes the directory busy.
async fn fill(stage: &Stage, dir: Ino, names: &[Name]) {
    let makers = [&stage.b, &stage.c].into_iter().cycle().zip(names);
    try_join_all(makers.map(|(mount, name)| mount.make(dir, name, Kind::File, 0))).await.unwrap();
}

#[test]
fn a_busy_directory_is_listed_by_names_and_its_attributes_follow_in_pages_if_they_are_wanted() {
    for (level, bare_pages) in [(Level(8), 3), (Level(9), 1)] {
        play_at(level, async |stage| {
            let (dir, mut names) = (stage.far_directory().await, numbers(4 * PAGE_ENTRIES));
            fill(stage, dir, &names).await;
            let queries = overhear(stage);
            let listed = stage.a.list(dir).await.unwrap();
            names.sort_by_key(Name::cookie);
            assert!(listed.iter().map(|(name, _)| name).eq(&names));
            let is_bare = |it: &&Query| matches!(it, Query::List { names_only: true, .. });
            assert_eq!(queries.take().iter().filter(is_bare).count(), bare_pages);

            for (name, entry) in listed {
                assert_eq!(stage.a.lookup(dir, &name).await, Ok(Some(entry.ino)));
            }
            let requests = queries.take().len();
            assert!(requests < 30, "{requests} requests");
        });
    }
}

#[test]
fn lookups_stop_bringing_extents_while_no_file_is_read_and_bring_them_again_once_files_are() {
    for (level, fetches) in [(Level(8), 0), (Level(9), 1)] {
        play_at(level, async |stage| {
            let (dir, names) = (stage.far_directory().await, numbers(400));
            let puts = names.iter().map(|name| stage.c.put(dir, name, 0, name.0.clone()));
            try_join_all(puts).await.unwrap();
            stage.world.sleep(5 * SECOND).await;
            let (only_seen, read) = names.split_at(300);
            for name in only_seen {
                stage.a.lookup(dir, name).await.unwrap();
            }
            let queries = overhear(stage);
            for name in read {
                let ino = stage.a.lookup(dir, name).await.unwrap().unwrap();
                let handle = stage.a.open(ino, false).await.unwrap();
                assert_eq!(stage.a.read(handle, 0, 100).await.unwrap(), name.0);
            }
            let is_fetch = |it: &&Query| matches!(it, Query::Read { .. } | Query::Open { .. });
            assert_eq!(queries.take().iter().filter(is_fetch).count(), fetches);
        });
    }
}
