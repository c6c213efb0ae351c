//! A mount's recurring work covers each file that needs it, and none that is merely open or fenced.

use std::{cell::Cell, rc::Rc};

use baton_client::{Client, Handle, Stake};
use baton_host::{Map, Set};
use baton_sim::name;
use baton_wire::{
    Errno, Ino,
    fs::LockMode,
    shard::{Ask, Query},
    timing::{KEEP_ALIVE_EVERY, LEASE},
};
use baton_world::Verdict;

use crate::script::*;

const FILES: usize = 100;

async fn dirty_files(s: &Stage) -> Vec<(Ino, Handle)> {
    let mut files = Vec::new();
    for number in 0..FILES {
        let ino = s.b.put(ROOT, &name(&number.to_string()), 0, text("old")).await.unwrap();
        let access = baton_client::Access { write: true, ..Default::default() };
        files.push((ino, s.a.client().open(ino, access).await.unwrap().1));
    }
    for (ino, handle) in &files {
        s.a.write(*ino, *handle, 0, text("new")).await.unwrap();
    }
    files
}

async fn lose_lease(s: &Stage) {
    s.world.isolate(&[A]);
    s.world.sleep(LEASE + 3 * SECOND).await;
    s.world.heal();
    s.world.sleep(5 * SECOND).await;
}

#[test]
fn files_that_stay_open_or_fenced_are_not_reviewed_again() {
    play(async |s| {
        let (client, _files) = (s.a.client(), dirty_files(s).await);
        let (other, handle) = s.a.create(ROOT, &name("other"), 0).await.unwrap();
        s.world.sleep(5 * SECOND).await;
        assert_eq!(client.take_files_to_review().len(), FILES + 1);
        s.a.write(other, handle, 0, text("x")).await.unwrap();
        s.a.close(handle).await.unwrap();
        s.world.sleep(SECOND).await;
        assert_eq!(client.take_files_to_review(), Set::from_iter([other]));

        lose_lease(s).await;
        assert_eq!(client.take_files_to_review().len(), FILES);
        let other = s.a.put(ROOT, &name("later"), 0, text("x")).await.unwrap();
        s.world.sleep(SECOND).await;
        assert_eq!(client.take_files_to_review(), Set::from_iter([other]));
        s.world.sleep(5 * SECOND).await;
        assert_eq!(client.take_files_to_review(), Set::default());
    });
}

#[test]
fn files_that_can_no_longer_be_written_cost_no_requests_and_no_watches() {
    play(async |s| {
        let files = dirty_files(s).await;
        s.world.isolate(&[A]);
        s.world.sleep(LEASE + 3 * SECOND).await;
        let (named, inos) = (Rc::new(Cell::new(0)), Set::from_iter(files.iter().map(|it| it.0)));
        let counter = named.clone();
        s.world.set_filter(move |packet| {
            let count = match packet.request::<Ask>().filter(|_| packet.from.node == A) {
                Some(Ask { query: Query::Watch { inos: named, .. }, .. }) => {
                    named.iter().filter(|ino| inos.contains(ino)).count()
                }
                Some(Ask { query: Query::Stat { ino }, .. }) => inos.contains(&ino).into(),
                _ => 0,
            };
            counter.update(|it| it + count);
            Verdict::Pass
        });
        s.world.heal();
        s.world.sleep(KEEP_ALIVE_EVERY + 5 * SECOND).await;
        assert_eq!(s.a.write(files[0].0, files[0].1, 0, text("bad")).await, Err(Errno::IO));
        assert_eq!(named.get(), 0);
    });
}

/// What the daemon's ledger has for a file: its stakes, its told forfeits, and its locked and its fenced handles.
type Record = (Set<Stake>, Option<u32>, Vec<Handle>, Vec<Handle>);

fn record(client: &Client, ino: Ino) -> Record {
    let mut locked = client.handles_of(ino);
    locked.retain(|it| client.has_locked_through(*it) || client.lost_locks().contains_key(it));
    (client.stakes(ino), client.told_forfeits(ino), locked, client.fenced_handles(ino))
}

#[test]
fn a_record_that_follows_only_the_files_to_review_stays_true() {
    play(async |s| {
        let (client, mut records) = (s.a.client(), Map::<Ino, Record>::default());
        let (log, lock) = (s.quiet_file("log", text("")).await, s.quiet_file("l", text("")).await);
        let mut check = |step: &str| {
            let changed = client.take_files_to_review();
            records.extend(changed.into_iter().map(|ino| (ino, record(&client, ino))));
            for ino in [log, lock] {
                assert_eq!(*records.entry(ino).or_default(), record(&client, ino), "{step}");
            }
        };
        let writer = s.a.open(log, true).await.unwrap();
        let lockers = [s.a.open(lock, true).await.unwrap(), s.a.open(lock, true).await.unwrap()];
        check("open");
        s.a.write(log, writer, 0, text("one")).await.unwrap();
        check("write");
        s.world.sleep(3 * SECOND).await;
        check("commit");
        for (handle, mode) in [
            (0, LockMode::Shared),
            (0, LockMode::Unlock),
            (0, LockMode::Shared),
            (1, LockMode::Exclusive),
        ] {
            s.a.lock(lockers[handle], whole_file(1, mode), SECOND).await.unwrap();
            check("lock");
        }
        s.a.write(log, writer, 0, text("two")).await.unwrap();
        lose_lease(s).await;
        check("fence");
        assert_eq!(client.stakes(log), Set::from_iter([Stake::Writes, Stake::Fence]));
        for handle in [writer, lockers[1], lockers[0]] {
            assert_eq!(s.a.close(handle).await, Err(Errno::IO));
            check("close");
        }
        let reader = s.a.open(log, false).await.unwrap();
        client.review_later(log);
        check("reopen");
        assert_eq!(s.a.sync(reader).await, Err(Errno::IO));
        check("report");
        assert_eq!(client.stakes(log), Set::default());
    });
}
