//! Only the last of overlapping appends waits for the mounts that just write to the file. Appends that
//! take turns borrow its token.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use baton_client::Handle;
use baton_sim::{Mount, name};
use baton_wire::{
    Ino, Level,
    shard::{Ask, Query},
    token::Refresh,
};
use baton_world::{Verdict, Weather};
use futures::future::{join, join_all};

use crate::script::*;

async fn holders(s: &Stage, count: usize) -> (Ino, Vec<(Mount, Handle)>) {
    let ino = s.quiet_file("log", text("")).await;
    let mut holders = Vec::new();
    for mount in Vec::from_iter((0..count).map(|_| s.mount(s.add(None)))) {
        let handle = mount.open(ino, true).await.unwrap();
        holders.push((mount, handle));
    }
    // The first append recalls their tokens, and the refresh after it finds that they only write.
    for (mount, handle) in &holders[..2] {
        mount.append_at_end(ino, *handle, text("x")).await.unwrap();
    }
    (ino, holders)
}

/// Bursts of appends, each followed at once by one that overlaps none.
async fn positions_are_true_after_each_burst(
    s: &Stage,
    count: usize,
    mut between: impl AsyncFnMut(u64),
) {
    let ((ino, holders), rng) = (holders(s, count).await, RefCell::new(s.world.rng()));
    let mut checked = 0;
    for round in 0..150 {
        let append = async |(mount, handle): &(Mount, Handle)| {
            if rng.borrow_mut().chance(0.7) {
                let pause = rng.borrow_mut().duration(Duration::ZERO..2 * MILLI);
                s.world.sleep(pause).await;
                mount.append_at_end(ino, *handle, text("x")).await.unwrap();
            }
        };
        join_all(holders.iter().map(append)).await;
        let (mount, handle) = &holders[rng.borrow_mut().below(count as u64) as usize];
        let (offset, supposed) = mount.append_at_end(ino, *handle, text("x")).await.unwrap();
        assert!(supposed.is_none_or(|it| it == offset), "round {round}: {supposed:?}, {offset}");
        checked += u32::from(supposed.is_some());
        between(round).await;
    }
    assert!(checked > 75, "the model knew only {checked} positions");
}

#[test]
fn an_append_that_overlaps_no_other_finds_the_true_end() {
    for count in [2, 3, 12] {
        play(async |s| positions_are_true_after_each_burst(s, count, async |_| {}).await);
    }
    play_at(Level(8), async |s| positions_are_true_after_each_burst(s, 3, async |_| {}).await);
}

#[test]
fn it_does_so_across_reloads_of_the_leader_and_of_an_appender() {
    play(async |s| {
        let reload = async |round| match round % 50 {
            10 => s.reload(s.leader_of(ROOT).await, SECOND).await,
            30 => s.reload(*s.nodes().last().unwrap(), SECOND).await,
            _ => {}
        };
        positions_are_true_after_each_burst(s, 4, reload).await
    });
}

#[test]
fn a_new_leader_knows_the_appenders_before_its_first_append() {
    play(async |s| {
        let (ino, holders) = holders(s, 2).await;
        let append =
            async |at: usize| holders[at].0.append_at_end(ino, holders[at].1, text("x")).await;
        append(0).await.and(append(1).await).unwrap();
        s.intercept(Verdict::Hold, |packet| {
            matches!(packet.request::<Ask>(), Some(Ask { query: Query::Open { .. }, .. }))
        });
        s.reload(s.leader_of(ino).await, SECOND).await;
        append(0).await.unwrap();
        assert!(holders[0].0.client().has_appender_elsewhere(ino));
        assert!(matches!(append(1).await, Ok((5, Some(5) | None))));
    });
}

#[test]
fn a_storm_of_appends_refreshes_few_of_those_that_only_write() {
    play_once(0, async |s| {
        let (ino, holders) = holders(s, 40).await;
        let refreshes = Rc::new(Cell::new(0));
        let counter = refreshes.clone();
        s.world.set_filter(move |packet| {
            counter.update(|count| count + usize::from(packet.request::<Refresh>().is_some()));
            Verdict::Pass
        });
        let append = async |(mount, handle): &(Mount, Handle)| {
            for _ in 0..20 {
                mount.append_at_end(ino, *handle, text("x")).await.unwrap();
            }
        };
        join_all(holders.iter().map(append)).await;
        assert!(refreshes.get() < 40 * 5, "{refreshes:?} refreshes");
    });
}

#[test]
fn a_close_that_is_overtaken_still_waits_for_a_mount_that_has_begun_to_read() {
    play(async |s| {
        let (ino, holders) = holders(s, 3).await;
        let [(first, one), (second, other), (reader, _)] = &holders[..] else { unreachable!() };
        reader.open(ino, false).await.unwrap();
        reader.stall_refreshes();
        s.world.set_weather(Weather { delay: MILLI..MILLI, ..Weather::default() });
        let save = async {
            first.append(ino, *one, text("x")).await.unwrap();
            s.world.timeout(SECOND, first.close(*one)).await
        };
        let overtake = async {
            for _ in 0..5 {
                second.append(ino, *other, text("y")).await.unwrap();
            }
        };
        assert_eq!(join(save, overtake).await.0, None);
    });
}

#[test]
fn an_overtaken_close_waits_for_a_writer_that_has_missed_more_than_appends() {
    for truncates in [true, false] {
        play(async |s| {
            let (ino, holders) = holders(s, 3).await;
            let [(first, one), (second, other), (idle, _)] = &holders[..] else { unreachable!() };
            idle.stall_refreshes();
            s.world.set_weather(Weather { delay: MILLI..MILLI, ..Weather::default() });
            let save = async {
                match truncates {
                    true => first.truncate(ino, 0).await?,
                    false => first.write(ino, *one, 100, text("x")).await?,
                }
                first.close(*one).await
            };
            let overtake = async {
                for _ in 0..20 {
                    second.append(ino, *other, text("y")).await.unwrap();
                }
            };
            assert_eq!(join(s.world.timeout(SECOND, save), overtake).await.0, None);
        });
    }
}

/// What the kernel asks for an `open` with `O_APPEND`, a `write`, an `fsync` and a `close`.
async fn record(mount: &Mount, ino: Ino) {
    mount.lookup(ROOT, &name("log")).await.unwrap();
    mount.permissions(ino).await.unwrap();
    let handle = mount.open(ino, true).await.unwrap();
    mount.append(ino, handle, text("x")).await.unwrap();
    mount.sync(handle).await.unwrap();
    mount.close(handle).await.unwrap();
}

async fn shared_log(s: &Stage) -> Ino {
    let ino = s.quiet_file("log", text("")).await;
    s.world.set_weather(Weather { delay: MILLI..MILLI, ..Weather::default() });
    for mount in [&s.a, &s.b, &s.c].repeat(3) {
        record(mount, ino).await;
        s.world.sleep(10 * MILLI).await;
    }
    ino
}

#[test]
fn a_turn_at_a_shared_log_takes_two_requests_and_no_recall() {
    play(async |s| {
        let ino = shared_log(s).await;
        let recalls = s.c.client().shard_traffic().recalls;
        let turn = async {
            s.a.permissions(ino).await.unwrap();
            let handle = s.a.open(ino, true).await.unwrap();
            s.a.append(ino, handle, text("x")).await.unwrap();
            s.a.sync(handle).await.unwrap();
        };
        assert_eq!(s.requests_of(&s.a, turn).await, 2);
        assert_eq!(s.c.client().shard_traffic().recalls, recalls);
    });
}

#[test]
fn a_borrower_sees_anothers_append() {
    play(async |s| {
        let ino = shared_log(s).await;
        let size = s.a.permissions(ino).await.unwrap().size;
        let handle = s.a.open(ino, true).await.unwrap();
        assert!(s.a.client().cached_attr(ino).is_some());
        record(&s.b, ino).await;
        assert_eq!(s.a.stat(ino).await.unwrap().size, size + 1);
        assert_eq!(s.a.append(ino, handle, text("x")).await, Ok(size + 1));
    });
}

#[test]
fn a_borrower_that_has_finished_or_only_looked_delays_nobody_by_dying() {
    for only_looks in [false, true] {
        play(async |s| {
            let ino = shared_log(s).await;
            match only_looks {
                true => _ = s.a.permissions(ino).await.unwrap(),
                false => record(&s.a, ino).await,
            }
            s.world.sleep(if only_looks { 150 * MILLI } else { 10 * MILLI }).await;
            s.world.kill(A);
            s.within(100 * MILLI, record(&s.b, ino)).await;
        });
    }
}

#[test]
fn no_loan_follows_one_that_had_to_be_recalled_until_appends_have_taken_turns_for_a_while() {
    play(async |s| {
        let ino = shared_log(s).await;
        s.a.permissions(ino).await.unwrap();
        let handle = s.a.open(ino, true).await.unwrap();
        record(&s.b, ino).await;
        s.a.close(handle).await.unwrap();
        let is_lent = async |mount: &Mount| {
            s.world.sleep(300 * MILLI).await;
            mount.permissions(ino).await.unwrap();
            let is_lent = mount.client().cached_attr(ino).is_some();
            record(mount, ino).await;
            is_lent
        };
        let mut loans = Vec::new();
        for mount in [&s.c, &s.b].repeat(5) {
            loans.push(is_lent(mount).await);
        }
        assert!(loans.is_sorted() && !loans[4] && loans[9], "{loans:?}");
    });
}

#[test]
fn an_fsync_leaves_anothers_append_to_its_author_who_does_wait() {
    play(async |s| {
        let (ino, holders) = holders(s, 3).await;
        let [(first, one), (second, other), (idle, _)] = &holders[..] else { unreachable!() };
        let mut is_spared = false;
        idle.stall_refreshes();
        // One of them may meet a tick, at which the leader forgets who was last.
        for _ in 0..2 {
            let append = s.world.timeout(100 * MILLI, second.append_at_end(ino, *other, text("x")));
            let sync = async {
                s.world.sleep(10 * MILLI).await;
                s.world.timeout(10 * MILLI, first.sync(*one)).await
            };
            let (appended, synced) = join(append, sync).await;
            assert_eq!(appended, None);
            is_spared |= synced == Some(Ok(()));
        }
        assert!(is_spared);
    });
}

/// farm-3. Each gap used to cost a refresh of all that have the log open.
#[test]
fn appends_that_overlap_only_now_and_then_refresh_few_of_those_that_only_write() {
    play_once(0, async |s| {
        let ((ino, holders), rng) = (holders(s, 100).await, RefCell::new(s.world.rng()));
        s.world.set_weather(Weather { delay: MILLI..MILLI, ..Weather::default() });
        let refreshes = Rc::new(Cell::new(0));
        let counter = refreshes.clone();
        s.world.set_filter(move |packet| {
            counter.update(|count| count + usize::from(packet.request::<Refresh>().is_some()));
            Verdict::Pass
        });
        let append = async |(mount, handle): &(Mount, Handle)| {
            let pause = rng.borrow_mut().duration(Duration::ZERO..500 * MILLI);
            s.world.sleep(pause).await;
            mount.append_at_end(ino, *handle, text("x")).await.unwrap();
        };
        join_all(holders.iter().map(append)).await;
        assert!(refreshes.get() < 100 * 8, "{refreshes:?} refreshes");
    });
}

/// farm-3. Only a mount that might keep a path descriptor must be refreshed for every append.
#[test]
fn an_overtaken_append_waits_for_a_mount_that_looks_at_the_log_unless_it_is_opening_it_to_write() {
    for opens_to_write in [true, false] {
        play(async |s| {
            let (ino, holders) = holders(s, 3).await;
            let [(looker, handle), (first, one), (second, other)] = &holders[..] else {
                unreachable!()
            };
            looker.append_at_end(ino, *handle, text("x")).await.unwrap();
            looker.close(*handle).await.unwrap();
            // This uses up the loan that its append has earned. The next append then finds that it has the file closed.
            looker.stat(ino).await.unwrap();
            second.append_at_end(ino, *other, text("x")).await.unwrap();
            let client = looker.client();
            let appender =
                (client.is_shared_log(ino) && opens_to_write).then(|| client.expect_appender(ino));
            looker.stat(ino).await.unwrap();
            drop(appender);
            let node = looker.host().node();
            s.intercept(Verdict::Hold, move |packet| {
                packet.to.node == node && packet.request::<Refresh>().is_some()
            });
            s.world.set_weather(Weather { delay: MILLI..MILLI, ..Weather::default() });
            let save = s.world.timeout(200 * MILLI, first.append_at_end(ino, *one, text("x")));
            let overtake = async {
                for _ in 0..5 {
                    second.append(ino, *other, text("y")).await.unwrap();
                }
            };
            assert_eq!(join(save, overtake).await.0.is_some(), opens_to_write);
        });
    }
}
