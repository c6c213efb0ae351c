//! When every mount changes one file that all have open, its leader's work grows as the mounts do.

use std::{cell::Cell, rc::Rc};

use baton_client::{Access, Handle};
use baton_sim::Mount;
use baton_wire::{
    Ino,
    fs::LockMode,
    shard::Query,
    timing::WINDOW,
    token::{InUse, Recall, Refresh},
};
use baton_world::{Envelope, Verdict, Weather};
use futures::future::join_all;

use crate::script::*;

async fn open_to_update(mount: &Mount, ino: Ino) -> Handle {
    mount.client().open(ino, Access { read: true, write: true, sync: false }).await.unwrap().1
}

/// Counts the packets that match from now on.
fn count(s: &Stage, matches: impl Fn(&Envelope) -> bool + 'static) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    s.world.set_filter(move |packet| {
        counter.update(|count| count + usize::from(matches(packet)));
        Verdict::Pass
    });
    count
}

fn is_refresh(packet: &Envelope) -> bool {
    packet.request::<Refresh>().is_some_and(|it| it.files[0].1 > 0)
}

/// Whether B's synced write of one byte has had A refreshed.
async fn refreshes_a(s: &Stage, (ino, writer): (Ino, Handle), offset: u64) -> bool {
    let refreshes = count(s, |packet| packet.to.node == A && is_refresh(packet));
    s.b.write(ino, writer, offset, text("x")).await.unwrap();
    s.b.sync(writer).await.unwrap();
    refreshes.get() > 0
}

/// A and B have a file of three bytes open to read and write. Gives B's handle.
async fn updated_file(s: &Stage) -> (Ino, Handle) {
    let ino = s.quiet_file("counter", text("old")).await;
    open_to_update(&s.a, ino).await;
    (ino, open_to_update(&s.b, ino).await)
}

#[test]
fn a_mount_whose_handles_all_write_is_refreshed_only_for_a_new_size() {
    play(async |s| {
        let file @ (ino, writer) = updated_file(s).await;
        assert!(!refreshes_a(s, file, 1).await);
        assert!(refreshes_a(s, file, 3).await);
        assert!(!refreshes_a(s, file, 3).await);
        // A may have been shown the size in between.
        s.b.truncate(ino, 3).await.unwrap();
        assert!(refreshes_a(s, file, 3).await);
        // An `fsync` answers for other mounts' changes too.
        let other = open_to_update(&s.c, ino).await;
        s.c.write(ino, other, 4, text("x")).await.unwrap();
        s.b.write(ino, writer, 0, text("x")).await.unwrap();
        s.world.pause(A);
        assert_eq!(s.world.timeout(SECOND / 2, s.b.sync(writer)).await, None);
    });
}

#[test]
fn a_handle_that_only_reads_ends_that_whether_it_is_opened_under_a_token_or_not() {
    for has_token in [false, true] {
        play(async |s| {
            let file @ (ino, _) = updated_file(s).await;
            assert!(!refreshes_a(s, file, 1).await);
            if has_token {
                s.world.sleep(5 * SECOND).await;
                s.a.stat(ino).await.unwrap();
            }
            let reader = Cell::new(None);
            let open = async { reader.set(s.a.open(ino, false).await.ok()) };
            assert_eq!(s.requests_of(&s.a, open).await == 0, has_token);
            assert!(refreshes_a(s, file, 1).await);
            assert!(refreshes_a(s, file, 1).await);
            s.a.close(reader.get().unwrap()).await.unwrap();
            refreshes_a(s, file, 1).await;
            assert!(!refreshes_a(s, file, 1).await);
        });
    }
}

#[test]
fn so_does_a_revocation_of_the_token_under_which_one_may_have_been_opened() {
    play(async |s| {
        let file @ (ino, _) = updated_file(s).await;
        assert!(!refreshes_a(s, file, 1).await);
        s.world.sleep(5 * SECOND).await;
        s.a.stat(ino).await.unwrap();
        s.a.open(ino, false).await.unwrap();
        let refreshes = Rc::new(Cell::new(0));
        let counter = refreshes.clone();
        s.world.set_filter(move |packet| {
            counter.update(|count| count + usize::from(packet.to.node == A && is_refresh(packet)));
            let names_files = packet
                .request::<baton_wire::shard::Ask>()
                .is_some_and(|it| matches!(it.query, Query::Watch { .. }));
            let is_lost =
                names_files || packet.request::<Recall>().is_some() && packet.to.node == A;
            if is_lost { Verdict::Drop } else { Verdict::Pass }
        });
        let write = async || {
            s.b.write(ino, file.1, 1, text("x")).await.unwrap();
            s.b.sync(file.1).await.unwrap();
        };
        s.within(5 * WINDOW, write()).await;
        // The leader hears from A again, but not yet of its open files.
        s.a.client().stat(ino).await.unwrap();
        refreshes.set(0);
        s.within(5 * WINDOW, write()).await;
        assert!(refreshes.get() > 0);
    });
}

async fn crowd(s: &Stage, size: usize) -> Vec<Mount> {
    let mounts = Vec::from_iter((0..size).map(|_| s.mount(s.add(None))));
    s.world.sleep(5 * SECOND).await;
    s.world.set_weather(Weather { delay: MILLI..MILLI, ..Weather::default() });
    mounts
}

#[test]
fn a_turn_at_a_lock_takes_three_round_trips_and_refreshes_no_waiter() {
    const MOUNTS: usize = 32;
    play(async |s| {
        let (ino, mounts) = (s.quiet_file("counter", text("\0")).await, crowd(s, MOUNTS).await);
        s.world.set_weather(Weather { delay: 10 * MILLI..10 * MILLI, ..Weather::default() });
        let handles = join_all(mounts.iter().map(|it| open_to_update(it, ino))).await;
        let increment = async |(mount, &handle): (&Mount, _)| {
            mount.lock(handle, whole_file(1, LockMode::Exclusive), MINUTE).await.unwrap();
            let (locked_at, value) = (s.world.now(), mount.read(handle, 0, 1).await.unwrap()[0]);
            mount.write(ino, handle, 0, vec![value + 1].into()).await.unwrap();
            mount.sync(handle).await.unwrap();
            mount.lock(handle, whole_file(1, LockMode::Unlock), MINUTE).await.unwrap();
            locked_at
        };
        let refreshes = count(s, is_refresh);
        let mut times = join_all(mounts.iter().zip(&handles).map(increment)).await;
        assert_eq!((s.c.get(ino).await.unwrap(), refreshes.get()), (vec![MOUNTS as u8], 0));
        times.sort();
        let mut turns = Vec::from_iter(times.windows(2).map(|it| it[1] - it[0]));
        turns.sort();
        assert!(turns[MOUNTS / 2] < 75 * MILLI, "a turn takes {:?}", turns[MOUNTS / 2]);
    });
}

/// As `baton-fuse` serves a write beside a reader on its own node.
#[test]
fn writers_that_hold_the_token_in_turn_share_their_refreshes_and_ask_nobody() {
    const MOUNTS: usize = 40;
    play(async |s| {
        let (ino, mounts) = (s.quiet_file("manifest", text("x")).await, crowd(s, MOUNTS).await);
        for mount in &mounts {
            mount.open(ino, false).await.unwrap();
        }
        let append = async |mount: &Mount| {
            let (client, handle) = (mount.client(), mount.open(ino, true).await.unwrap());
            let hold = client.hold(ino).await.unwrap();
            hold.lend_to(client.append(handle, text("x"))).await.unwrap();
            drop(hold);
            mount.close(handle).await.unwrap();
        };
        let questions =
            count(s, |packet| is_refresh(packet) || packet.request::<InUse>().is_some());
        join_all(mounts.iter().map(append)).await;
        assert_eq!(s.c.stat(ino).await.unwrap().size, 1 + MOUNTS as u64);
        assert!(questions.get() < 6 * MOUNTS, "{questions:?} questions");
    });
}

#[test]
fn each_release_of_the_write_token_lets_one_demand_into_the_log() {
    const MOUNTS: usize = 40;
    play(async |s| {
        let (ino, mounts) = (s.quiet_file("manifest", text("x")).await, crowd(s, MOUNTS).await);
        // An inode's number is its place in the log.
        let index = async |file| {
            let ino = s.c.put(ROOT, &baton_sim::name(file), 0, text("")).await.unwrap();
            ino.index() as usize
        };
        let before = index("before").await;
        join_all(mounts.iter().map(async |it| drop(it.client().hold(ino).await.unwrap()))).await;
        let entries = index("after").await - before;
        assert!((2 * MOUNTS..4 * MOUNTS).contains(&entries), "{entries} entries");
    });
}
