//! A writer's `close` waits for the mounts that have the file open, and for no others.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use baton_sim::Mount;
use baton_wire::{
    Errno, Ino, NodeId,
    shard::{Ask, Query},
    timing::WINDOW,
    token::Refresh,
};
use baton_world::{Verdict, Weather};

use crate::script::*;

async fn append(mount: &Mount, ino: Ino) -> Result<(), Errno> {
    let handle = mount.open(ino, true).await?;
    mount.append(ino, handle, text("x")).await?;
    mount.close(handle).await
}

/// Counts the requests for a refresh that this node gets from now on.
fn count_refreshes(s: &Stage, node: NodeId) -> Rc<Cell<u32>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    s.world.set_filter(move |packet| {
        let is_refresh = packet.request::<Refresh>().is_some_and(|it| it.files[0].1 > 0);
        counter.update(|count| count + u32::from(is_refresh && packet.to.node == node));
        Verdict::Pass
    });
    count
}

#[test]
fn a_new_leader_refreshes_the_files_that_were_open_before_it() {
    play(async |s| {
        let ino = s.quiet_file("log", text("")).await;
        let reader = s.a.open(ino, false).await.unwrap();
        append(&s.b, ino).await.unwrap();
        s.world.kill(s.leader_of(ino).await);
        let refreshes = count_refreshes(s, A);
        append(&s.b, ino).await.unwrap();
        assert!(refreshes.get() > 0);

        s.a.close(reader).await.unwrap();
        append(&s.b, ino).await.unwrap();
        refreshes.set(0);
        append(&s.b, ino).await.unwrap();
        assert_eq!(refreshes.get(), 0, "a closed file is watched no longer");
    });
}

#[test]
fn a_dead_watcher_holds_up_its_file_for_one_window_and_no_other() {
    play(async |s| {
        let (ino, other) = (s.quiet_file("log", text("")).await, s.quiet_file("f", text("")).await);
        s.a.open(ino, false).await.unwrap();
        // Files that are being written lose their tokens.
        let writer = s.b.open(ino, true).await.unwrap();
        s.b.write(ino, writer, 0, text("new")).await.unwrap();
        s.b.sync(writer).await.unwrap();
        s.world.pause(A);
        s.b.write(ino, writer, 0, text("newer")).await.unwrap();
        assert_eq!(s.world.timeout(SECOND, s.b.sync(writer)).await, None);
        s.within(100 * MILLI, append(&s.c, other)).await.unwrap();
        s.within(WINDOW, s.b.sync(writer)).await.unwrap();
        s.b.write(ino, writer, 0, text("newest")).await.unwrap();
        s.within(100 * MILLI, s.b.sync(writer)).await.unwrap();
    });
}

#[test]
fn a_reader_that_is_lost_with_its_leader_is_waited_for() {
    play(async |s| {
        let ino = s.quiet_file("log", text("")).await;
        let leader = s.leader_of(ino).await;
        for mount in [&s.a, &s.b].repeat(3) {
            append(mount, ino).await.unwrap();
        }
        s.mount(leader).open(ino, false).await.unwrap();
        append(&s.a, ino).await.unwrap();
        s.world.kill(leader);
        assert_eq!(s.world.timeout(SECOND, append(&s.b, ino)).await, None);
    });
}

#[test]
fn a_mount_refreshes_its_many_open_files_a_few_at_a_time() {
    play(async |s| {
        for number in 0..200 {
            s.a.create(ROOT, &baton_sim::name(&number.to_string()), 0).await.unwrap();
        }
        let begun = s.a.stall_refreshes();
        s.world.kill(s.leader_of(ROOT).await);
        s.world.sleep(5 * SECOND).await;
        assert!((1..50).contains(&begun.get()), "{begun:?} at once");
    });
}

#[test]
fn appenders_that_take_turns_have_nothing_to_settle() {
    play(async |s| {
        let ino = s.quiet_file("log", text("")).await;
        s.world.set_weather(Weather { delay: MILLI..MILLI, ..Weather::default() });
        s.intercept(Verdict::Hold, |packet| {
            matches!(packet.request::<Ask>(), Some(Ask { query: Query::Settle { .. }, .. }))
        });
        for mount in [&s.a, &s.b, &s.c].repeat(3) {
            s.within(20 * MILLI, append(mount, ino)).await.unwrap();
        }
        for mount in [&s.a, &s.b, &s.c] {
            let handle = mount.open(ino, true).await.unwrap();
            mount.append(ino, handle, text("x")).await.unwrap();
            s.within(3 * MILLI, mount.sync(handle)).await.unwrap();
            s.within(MILLI, mount.close(handle)).await.unwrap();
        }
    });
}

/// None can be left out: its kernel would give its next append a wrong position (X12).
#[test]
fn a_close_beside_400_appenders_sends_each_the_new_size_in_one_round() {
    play_once(0, async |s| {
        let ino = s.quiet_file("log", text("")).await;
        let mounts = Vec::from_iter((0..400).map(|_| s.mount(s.add(None))));
        futures::future::try_join_all(mounts.iter().map(|it| it.open(ino, true))).await.unwrap();
        append(&s.a, ino).await.unwrap();
        let hop = MILLI / 10;
        s.world.set_weather(Weather { delay: hop..hop, ..Weather::default() });
        let sizes = Rc::<RefCell<Vec<_>>>::default();
        let sent = sizes.clone();
        s.world.set_filter(move |packet| {
            let refresh = packet.request::<Refresh>().filter(|it| it.files[0].1 > 0);
            sent.borrow_mut().extend(refresh.map(|it| it.attrs.first().map(|attr| attr.size)));
            Verdict::Pass
        });
        let handle = s.a.open(ino, true).await.unwrap();
        s.a.append(ino, handle, text("x")).await.unwrap();
        s.within(5 * hop, s.a.close(handle)).await.unwrap();
        assert_eq!(sizes.take(), [Some(2); 400]);
    });
}
