//! Readers of a file whose change is waiting for a slow holder, or has only just got the write token.

use std::{cell::Cell, pin::pin, rc::Rc};

use baton_host::race;
use baton_sim::{Mount, name};
use baton_wire::{
    Call, Ino, Level, Role,
    council::{ReportCrash, WatchMap},
    fs::{RenameMode, SetAttr},
    shard::{Ask, Query, Submit},
    token::{InUse, Recall, Refresh},
};
use baton_world::Verdict;
use futures::future::join;

use crate::{
    script::*,
    trust::{ask_all, session_of, steal},
};

/// Makes a file that mount `a` holds, and is slow to give back.
async fn stuck_file(stage: &Stage) -> Ino {
    let file = stage.quiet_file("scene", text("old")).await;
    assert_eq!(stage.a.lookup(ROOT, &name("scene")).await, Ok(Some(file)));
    stage.intercept(Verdict::Hold, |it| it.to.node == A && it.request::<Recall>().is_some());
    file
}

async fn chmod(mount: &Mount, file: Ino) {
    mount.set_attr(file, SetAttr { mode: Some(0o600), ..SetAttr::default() }).await.unwrap()
}

/// Runs `look` again and again until `change` has returned. The slow holder answers after half a second.
async fn look_during(stage: &Stage, change: impl Future<Output = ()>, look: impl AsyncFn()) {
    let looks = async {
        for turn in 0.. {
            stage.world.sleep(MILLI).await;
            look().await;
            if turn == 500 {
                stage.release();
            }
        }
    };
    stage.within(5 * SECOND, race(change, looks)).await;
}

#[test]
fn readers_seldom_ask_while_a_change_waits_for_a_slow_holder_and_see_it_once_it_has_returned() {
    for level in [9, 8] {
        play_at(Level(level), async |stage| {
            let new = stage.c.put(ROOT, &name("draft"), 0, text("new")).await;
            let (file, reader, scene) = (stuck_file(stage).await, &stage.b, name("scene"));
            let replace = async {
                let draft = name("draft");
                stage.c.rename((ROOT, &draft), (ROOT, &scene), RenameMode::Replace).await.unwrap();
            };
            let looks = Cell::new(0);
            let look = async || {
                let found = reader.lookup(ROOT, &scene).await.unwrap().unwrap();
                let _ = (reader.xattrs(found).await, reader.get(found).await);
                looks.update(|looks| looks + u64::from(found == file));
            };
            let requests = stage.requests_of(reader, look_during(stage, replace, look)).await;
            assert!(looks.get() >= 100, "{looks:?}");
            assert_eq!(requests < looks.get() / 4, level == 9, "{requests} for {looks:?}");
            assert_eq!(reader.lookup(ROOT, &scene).await, new.map(Some));
        });
    }
}

#[test]
fn a_change_waits_out_the_leases_even_its_own_mounts() {
    for is_own in [false, true] {
        play(async |stage| {
            let file = stuck_file(stage).await;
            let (reader, writer) = (&stage.b, if is_own { &stage.b } else { &stage.c });
            let look = async || _ = reader.stat(file).await.unwrap();
            look_during(stage, chmod(writer, file), look).await;
            assert_eq!(reader.stat(file).await.unwrap().mode, 0o600);
        });
    }
}

#[test]
fn a_file_that_is_opened_under_a_lease_is_refreshed_before_the_writers_close_returns() {
    play(async |stage| {
        let (file, reader) = (stuck_file(stage).await, &stage.b);
        let mut write = pin!(async {
            let handle = stage.c.open(file, true).await.unwrap();
            stage.c.write(file, handle, 1, text("new")).await.unwrap();
            stage.c.close(handle).await.unwrap();
        });
        assert!(stage.world.timeout(300 * MILLI, &mut write).await.is_none());
        reader.stat(file).await.unwrap();
        let open = async { _ = reader.open(file, false).await.unwrap() };
        assert_eq!(stage.requests_of(reader, open).await, 0);
        let refreshes = reader.stall_refreshes();
        stage.release();
        assert!(stage.world.timeout(5 * SECOND, write).await.is_none());
        assert!(refreshes.get() > 0);
    });
}

/// The sweep finds the file closed, and so ends the watch that came with the lease.
#[test]
fn so_is_one_that_is_opened_under_a_lease_just_after_a_sweep_of_the_watchers() {
    play(async |stage| {
        let (file, reader) = (stuck_file(stage).await, &stage.b);
        let sweeps = Rc::new(Cell::new(0));
        let count = sweeps.clone();
        stage.world.set_filter(move |packet| {
            let is_sweep = packet.request::<Refresh>().is_some_and(|it| it.files[0].1 == 0);
            count.update(|count| count + u32::from(is_sweep));
            // A mount also names its lasting opens, but only once.
            match packet.request::<Ask>() {
                Some(Ask { query: Query::Watch { .. }, .. }) => Verdict::Drop,
                _ => Verdict::Pass,
            }
        });
        stage.c.put(ROOT, &name("other"), 0, text("x")).await.unwrap();
        while sweeps.take() == 0 {
            stage.world.sleep(MILLI).await;
        }
        stage.world.sleep(9 * SECOND).await;
        stage.a.stall_recalls();
        let handle = stage.c.open(file, true).await.unwrap();
        let write = async {
            stage.c.write(file, handle, 1, text("new")).await.unwrap();
            stage.c.close(handle).await.unwrap();
        };
        let open = async {
            stage.world.sleep(SECOND / 2).await;
            sweeps.take();
            while sweeps.get() == 0 {
                reader.stat(file).await.unwrap();
                stage.world.sleep(MILLI).await;
            }
            stage.world.sleep(MILLI).await;
            let open = async { _ = reader.open(file, false).await.unwrap() };
            assert_eq!(stage.requests_of(reader, open).await, 0);
            reader.stall_refreshes()
        };
        let (written, refreshes) = join(stage.world.timeout(20 * SECOND, write), open).await;
        assert!(written.is_none() && refreshes.get() > 0);
    });
}

#[test]
fn a_lease_that_arrives_after_its_change_has_returned_is_not_used_again() {
    play(async |stage| {
        let (file, reader) = (stuck_file(stage).await, &stage.b);
        let mut change = pin!(chmod(&stage.c, file));
        assert!(stage.world.timeout(50 * MILLI, &mut change).await.is_none());
        let leases = Rc::new(Cell::new(0));
        let count = leases.clone();
        stage.world.set_filter(move |packet| match packet.reply::<Ask>() {
            Some(Ok(answer)) if !answer.facts.short_leases.is_empty() => {
                count.update(|count| count + 1);
                Verdict::Delay(80 * MILLI)
            }
            _ => Verdict::Pass,
        });
        let has_returned = Cell::new(false);
        let finish = async {
            stage.world.sleep(2 * MILLI).await;
            stage.world.release_held();
            change.await;
            has_returned.set(true);
        };
        let look = async {
            assert_ne!(reader.stat(file).await.unwrap().mode, 0o600);
            assert!(has_returned.get() && leases.get() == 1);
            assert_eq!(reader.stat(file).await.unwrap().mode, 0o600);
        };
        join(finish, look).await;
    });
}

/// A lease ends with no message, so its leader would never learn what the reader knew (I3).
#[test]
fn a_reader_that_hears_of_an_expiry_uses_no_lease_from_a_leader_that_had_not() {
    play(async |stage| {
        let crashing = stage.admit().await;
        stage.mount(crashing).stat(ROOT).await.unwrap();
        let (file, reader) = (stuck_file(stage).await, &stage.b);
        let (leader, session) = (stage.leader_of(file).await, session_of(stage, crashing).await);
        let mut change = pin!(chmod(&stage.c, file));
        assert!(stage.world.timeout(300 * MILLI, &mut change).await.is_none());
        stage.intercept(Verdict::Hold, move |it| {
            it.to.node == A && it.request::<Recall>().is_some()
                || (it.to.node, it.to.role, it.method()) == (leader, Role::Shard, WatchMap::METHOD)
        });
        reader.stat(file).await.unwrap();
        assert_eq!(stage.requests_of(reader, async { _ = reader.stat(file).await }).await, 0);
        ask_all(&steal(stage, crashing, Role::Mount), &ReportCrash { session }).await;
        stage.world.sleep(20 * MILLI).await;
        assert_eq!(stage.world.timeout(10 * MILLI, reader.stat(file)).await, None);
        stage.release();
        change.await;
    });
}

#[test]
fn no_lease_outlasts_its_leader() {
    for is_killed in [false, true] {
        play(async |stage| {
            let (file, reader) = (stuck_file(stage).await, &stage.b);
            let leader = stage.leader_of(file).await;
            let mut change = pin!(chmod(&stage.c, file));
            assert!(stage.world.timeout(300 * MILLI, &mut change).await.is_none());
            reader.stat(file).await.unwrap();
            stage.world.clear_filter();
            let end = async {
                if is_killed { stage.world.kill(leader) } else { stage.resign(leader).await }
            };
            let look = async {
                change.await;
                assert_eq!(reader.stat(file).await.unwrap().mode, 0o600);
            };
            stage.within(30 * SECOND, join(end, look)).await;
        });
    }
}

#[test]
fn a_rewrite_that_waited_for_its_token_makes_one_commit_of_its_writes_and_asks_no_reader_for_leave()
{
    play(async |stage| {
        let (file, writer) = (stuck_file(stage).await, &stage.c);
        let kept = stage.b.open(file, false).await.unwrap();
        let counts = Rc::new(Cell::new((0, 0)));
        let count = counts.clone();
        stage.world.set_filter(move |packet| {
            let is_write =
                packet.request::<Submit>().is_some_and(|it| it.change.rewrites().is_some());
            let is_question = packet.request::<InUse>().is_some();
            count.update(|it| (it.0 + u32::from(is_write), it.1 + u32::from(is_question)));
            let is_slow = packet.to.node == A && packet.request::<Recall>().is_some();
            if is_slow { Verdict::Delay(90 * MILLI) } else { Verdict::Pass }
        });
        let rewrite = async {
            let handle = writer.open(file, true).await.unwrap();
            for offset in 0..8 {
                writer.write(file, handle, offset * 3, text("new")).await.unwrap();
                stage.world.sleep(MILLI).await;
            }
            writer.sync(handle).await.and(writer.close(handle).await).unwrap();
        };
        look_during(stage, rewrite, async || _ = stage.b.read(kept, 0, 3).await.unwrap()).await;
        assert_eq!(counts.get(), (1, 0));
        assert_eq!(stage.b.get(file).await.unwrap(), b"new".repeat(8));
    });
}
