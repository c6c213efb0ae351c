//! Windows, leases, notices and fences.

use baton_sim::name;
use baton_wire::{
    Address, Errno, Role, SessionId,
    admin::{Evict, SetStanding},
    council::{Renew, WatchMap},
    fs::{Kind, Lock, LockFamily, LockMode},
    map::Standing,
    shard::{Ask, Change, Detour, Request, Submit},
    token::Recall,
};
use baton_world::{Envelope, Verdict};
use futures::{StreamExt, future::join, stream};

use crate::script::*;

/// The change that a mount sends in this packet, straight to a leader or by a detour.
fn change_in(packet: &Envelope) -> Option<Change> {
    match packet.request::<Detour>() {
        Some(Detour { request: Request::Submit(submit), .. }) => Some(submit.change),
        _ => packet.request::<Submit>().map(|submit| submit.change),
    }
}

#[test]
fn outside_its_window_a_mount_asks_the_shards_and_caches_nothing() {
    play(async |s| {
        let ino = s.quiet_file("f", text("old")).await;
        assert_eq!(s.a.lookup(ROOT, &name("f")).await, Ok(Some(ino)));
        s.intercept(Verdict::Drop, |packet| {
            packet.from.node == A && packet.to.role == Role::Council
        });
        // The window ends by the mount's own clock, which may be slow.
        s.world.sleep(baton_wire::timing::WINDOW + baton_wire::timing::DRIFT_MARGIN).await;
        s.intercept(Verdict::Hold, |packet| {
            let trusting =
                packet.from.node == A && packet.request::<Ask>().is_some_and(|ask| !ask.confirm);
            assert!(!trusting, "a mount outside its window must ask for confirmation");
            packet.from.node == A && packet.to.role == Role::Council
        });
        for _ in 0..3 {
            s.world.reset_counters();
            assert_eq!(s.within(10 * MILLI, s.a.lookup(ROOT, &name("f"))).await, Ok(Some(ino)));
            assert_eq!(s.world.counters().requests[&<Ask as baton_wire::Call>::METHOD], 1);
        }
    });
}

#[test]
fn a_mount_that_recalls_cannot_reach_loses_its_read_tokens_but_not_its_session() {
    play(async |s| {
        let ino = s.quiet_file("f", text("old")).await;
        let (own, handle) = s.a.create(ROOT, &name("own"), 0).await.unwrap();
        s.a.write(own, handle, 0, text("kept")).await.unwrap();
        s.world.sleep(5 * SECOND).await;
        assert_eq!(s.a.lookup(ROOT, &name("f")).await, Ok(Some(ino)));
        s.intercept(Verdict::Drop, |packet| {
            packet.to.node == A && packet.request::<Recall>().is_some()
        });

        s.within(4 * SECOND, s.b.remove(ROOT, &name("f"), false)).await.unwrap();
        assert!(s.map().await.sessions[&A].revocations > 0);
        assert_eq!(s.a.lookup(ROOT, &name("f")).await, Ok(None));
        s.world.sleep(20 * SECOND).await;
        assert_eq!((s.a.close(handle).await, s.expiries().await), (Ok(()), 0));
    });
}

#[test]
fn a_paused_daemons_kernel_never_serves_what_has_been_replaced() {
    play(async |s| {
        let ino = s.quiet_file("f", text("old")).await;
        assert_eq!(s.a.lookup(ROOT, &name("f")).await, Ok(Some(ino)));
        s.world.pause(A);
        assert_eq!(s.a.lookup(ROOT, &name("f")).await, Ok(Some(ino)), "the kernel answers alone");
        s.within(4 * SECOND, s.b.remove(ROOT, &name("f"), false)).await.unwrap();
        assert_eq!(s.world.timeout(SECOND, s.a.lookup(ROOT, &name("f"))).await, None);
    });
}

#[test]
fn a_mount_that_joins_after_an_election_does_not_believe_the_old_leader() {
    play(async |s| {
        s.quiet_file("f", text("old")).await;
        let old = s.leader_of(ROOT).await;
        s.world.pause_role(old, Role::Shard);
        s.b.remove(ROOT, &name("f"), false).await.unwrap();
        s.intercept(Verdict::Drop, move |packet| {
            packet.to.node == old
                && packet.to.role == Role::Shard
                && packet.from.role != Role::Mount
        });
        s.world.resume_role(old, Role::Shard);
        assert_eq!(s.mount(s.add(None)).lookup(ROOT, &name("f")).await, Ok(None));
    });
}

/// I3. The shard hears of the expiry only from `b`, so the late change may come before `b`'s
/// answer or never, but not after it.
#[test]
fn a_request_that_knows_of_an_expiry_is_ordered_after_the_fence() {
    play(async |s| {
        s.intercept(Verdict::Hold, |packet| {
            packet.from.node == A && packet.request::<Submit>().is_some()
        });
        s.world.timeout(100 * MILLI, s.a.make(ROOT, &name("late"), Kind::File, 0)).await;
        let late = s.world.held();
        s.intercept(Verdict::Drop, |packet| {
            packet.from.role == Role::Shard && packet.request::<WatchMap>().is_some()
        });
        s.world.sleep(SECOND).await;
        s.restart(A);
        s.world.sleep(3 * SECOND).await;
        assert_eq!(s.expiries().await, 1);

        let deliver = async {
            s.world.sleep(SECOND).await;
            late.into_iter().for_each(|packet| s.world.inject(packet));
            s.world.sleep(SECOND).await;
            s.world.clear_filter();
        };
        let (seen, ()) = futures::future::join(s.b.lookup(ROOT, &name("late")), deliver).await;
        assert_eq!(s.c.lookup(ROOT, &name("late")).await, seen, "it landed after B had looked");
    });
}

#[test]
fn a_fence_fails_writers_and_lockers_for_good_and_spares_readers() {
    play(async |s| {
        let (ino, locked) =
            (s.quiet_file("f", text("old")).await, s.quiet_file("l", text("")).await);
        let (reader, writer) =
            (s.a.open(ino, false).await.unwrap(), s.a.open(ino, true).await.unwrap());
        let locker = s.a.open(locked, false).await.unwrap();
        s.a.lock(locker, whole_file(1, LockMode::Shared), SECOND).await.unwrap();
        s.a.write(ino, writer, 0, text("bad")).await.unwrap();
        s.world.isolate(&[A]);
        assert_eq!(s.within(13 * SECOND, s.b.get(ino)).await.unwrap(), b"old");
        s.world.heal();
        s.world.sleep(3 * SECOND).await;

        assert_eq!(s.a.read(reader, 0, 9).await.unwrap(), b"old");
        assert_eq!(s.a.read(locker, 0, 9).await, Err(Errno::IO));
        assert_eq!(s.a.write(ino, writer, 0, text("bad")).await, Err(Errno::IO));
        assert_eq!(s.a.close(writer).await, Err(Errno::IO));
        s.a.put(ROOT, &name("rejoined"), 0, text("new")).await.unwrap();
    });
}

#[test]
fn an_abandoned_write_cannot_land_after_the_unlock() {
    play(async |s| {
        let ino = s.quiet_file("f", text("old")).await;
        let handle = s.a.open(ino, true).await.unwrap();
        s.a.lock(handle, whole_file(1, LockMode::Exclusive), SECOND).await.unwrap();
        s.intercept(Verdict::Hold, |packet| {
            change_in(packet).is_some_and(|change| matches!(change, Change::Write { .. }))
        });
        assert_eq!(s.a.write(ino, handle, 0, text("bad")).await, Err(Errno::IO));
        s.a.lock(handle, whole_file(1, LockMode::Unlock), SECOND).await.unwrap();
        s.release();
        s.world.sleep(SECOND).await;
        assert_eq!((s.b.get(ino).await.unwrap(), s.expiries().await), (b"old".into(), 0));
    });
}

#[test]
fn a_renewal_that_was_delayed_opens_no_window() {
    play(async |s| {
        let ino = s.quiet_file("f", text("old")).await;
        assert_eq!(s.a.lookup(ROOT, &name("f")).await, Ok(Some(ino)));
        s.intercept(Verdict::Hold, |packet| {
            packet.to.node == A && packet.reply::<Renew>().is_some()
        });
        while s.world.held().is_empty() {
            s.world.sleep(MILLI).await;
        }
        s.world.pause(A);
        s.release();
        s.intercept(Verdict::Drop, |packet| packet.to.node == A);
        s.b.remove(ROOT, &name("f"), false).await.unwrap();
        s.world.resume(A);
        s.world.sleep(MILLI).await;
        assert_eq!(s.world.timeout(SECOND, s.a.lookup(ROOT, &name("f"))).await, None);
    });
}

#[test]
fn a_minority_fails_within_twenty_seconds_and_rejoins_by_itself() {
    play(async |s| {
        let leader = s.leader_of(ROOT).await;
        s.world.isolate(&[A, leader]);
        let made = s.within(20 * SECOND, s.a.make(ROOT, &name("minority"), Kind::File, 0)).await;
        assert_eq!(made, Err(Errno::IO));
        let ino = s.b.put(ROOT, &name("majority"), 0, big(1)).await.unwrap();
        s.world.heal();
        s.world.sleep(2 * SECOND).await;
        assert_eq!(s.a.get(ino).await.unwrap(), big(1));
        assert_eq!(s.a.lookup(ROOT, &name("minority")).await, Ok(None));
    });
}

#[test]
fn a_stalled_holder_of_twenty_thousand_files_overwrites_none_of_them() {
    const FILES: usize = 20_000;
    const AT_ONCE: usize = 256;
    play_once(0, async |s| {
        let mut dirs = Vec::new();
        for number in 0..64 {
            dirs.push(s.a.make(ROOT, &name(&format!("d{number}")), Kind::Dir, 0).await.unwrap());
        }
        let create =
            async |n: usize| s.a.create(dirs[n % 64], &name(&n.to_string()), 0).await.unwrap();
        let files: Vec<_> = stream::iter(0..FILES).map(create).buffer_unordered(64).collect().await;
        for (ino, handle) in &files {
            s.a.write(*ino, *handle, 0, text("stale")).await.unwrap();
        }
        s.world.pause(A);

        let resume_at = s.world.now() + 15 * SECOND;
        let rewrite = async |(ino, _): &_| {
            let handle = s.b.open(*ino, true).await.unwrap();
            s.b.write(*ino, handle, 0, text("new")).await.and(s.b.close(handle).await).unwrap();
        };
        s.within(15 * SECOND, stream::iter(&files).for_each_concurrent(AT_ONCE, rewrite)).await;
        s.world.sleep(resume_at - s.world.now()).await;
        s.world.resume(A);

        let check = async |(ino, handle): &_| {
            assert_eq!(s.a.close(*handle).await, Err(Errno::IO));
            assert_eq!(s.a.get(*ino).await.unwrap(), b"new");
        };
        stream::iter(&files).for_each_concurrent(AT_ONCE, check).await;
    });
}

#[test]
fn a_pause_of_five_seconds_costs_no_error() {
    play(async |s| {
        let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
        s.a.write(ino, handle, 0, big(1)).await.unwrap();
        s.world.pause(A);
        let resume = async {
            s.world.sleep(5 * SECOND).await;
            s.world.resume(A);
        };
        assert_eq!(futures::future::join(s.b.get(ino), resume).await.0.unwrap(), big(1));
        assert_eq!((s.a.close(handle).await, s.expiries().await), (Ok(()), 0));
    });
}

/// The old leader's followers are silent, so it cannot know that it has been replaced.
#[test]
fn a_deposed_council_leader_opens_no_window() {
    play(async |s| {
        let (ino, file) = (s.quiet_file("f", text("old")).await, name("f"));
        let old = s.status().await.council_leader;
        assert_eq!(s.a.lookup(ROOT, &file).await, Ok(Some(ino)));
        s.world.pause_role(old, Role::Council);
        s.intercept(Verdict::Drop, move |packet| {
            let ends = [packet.from, packet.to];
            let with_old = ends.iter().any(|end| (end.node, end.role) == (old, Role::Council));
            let with_a = ends.iter().any(|end| end.node == A);
            let is_local = packet.from.node == packet.to.node;
            with_old != with_a && !is_local
        });
        s.b.remove(ROOT, &file, false).await.unwrap();
        s.world.resume_role(old, Role::Council);
        for _ in 0..100 {
            assert_eq!(s.world.timeout(10 * MILLI, s.a.lookup(ROOT, &file)).await, None);
        }
    });
}

/// The revocation is logged, and its leader dies before the mount has heard of it.
#[test]
fn a_notice_outlives_the_council_leader() {
    play(async |s| {
        let (ino, file) = (s.quiet_file("f", text("old")).await, name("f"));
        assert_eq!(s.a.lookup(ROOT, &file).await, Ok(Some(ino)));
        s.intercept(Verdict::Drop, |packet| packet.to.node == A);
        s.b.remove(ROOT, &file, false).await.unwrap();
        let (leader, shard_leader) = (s.status().await.council_leader, s.leader_of(ROOT).await);
        s.world.pause_role(leader, Role::Council);
        s.intercept(Verdict::Drop, |packet| {
            packet.to.node == A && packet.request::<Recall>().is_some()
        });
        s.world.sleep(3 * SECOND).await;
        assert_eq!(s.leader_of(ROOT).await, shard_leader, "a new term would void the token too");
        assert_eq!(s.a.lookup(ROOT, &file).await, Ok(None));
    });
}

#[test]
fn a_request_for_a_lock_that_is_never_answered_leaves_nothing_queued() {
    play(async |s| {
        let ino = s.quiet_file("f", text("")).await;
        let [waiter, holder, next] =
            [s.a.open(ino, true).await, s.b.open(ino, true).await, s.c.open(ino, true).await]
                .map(Result::unwrap);
        let lock = |owner| whole_file(owner, LockMode::Exclusive);
        s.b.lock(holder, lock(holder.0), MINUTE).await.unwrap();
        s.intercept(Verdict::Drop, |packet| packet.to.node == A && packet.from.role == Role::Shard);
        assert_eq!(s.a.lock(waiter, lock(waiter.0), MINUTE).await, Err(Errno::IO));
        s.release();
        s.a.close(waiter).await.and(s.b.close(holder).await).unwrap();
        assert_eq!(s.c.lock(next, lock(next.0), SECOND).await, Ok(()));
    });
}

/// Linux names a `flock`'s owner by an address that the next open is likely to get again.
fn flock() -> Lock {
    Lock { family: LockFamily::Flock, ..whole_file(1, LockMode::Exclusive) }
}

#[test]
fn the_late_unlock_of_a_closed_file_does_not_undo_the_next_lock() {
    play(async |s| {
        let ino = s.quiet_file("f", text("")).await;
        let [first, second, rival] =
            [s.a.open(ino, false).await, s.a.open(ino, false).await, s.b.open(ino, false).await]
                .map(Result::unwrap);
        s.a.lock(first, flock(), SECOND).await.unwrap();
        s.intercept(Verdict::Hold, |packet| {
            matches!(change_in(packet), Some(Change::Lock { lock, .. }) if lock.mode == LockMode::Unlock)
        });
        s.a.close(first).await.unwrap();
        s.world.sleep(10 * MILLI).await;
        let deliver = async {
            s.world.sleep(200 * MILLI).await;
            s.release();
        };
        assert_eq!(join(s.a.lock(second, flock(), MINUTE), deliver).await.0, Ok(()));
        s.world.sleep(SECOND).await;
        assert_eq!(s.b.lock(rival, flock(), SECOND).await, Err(Errno::INTR));
    });
}

#[test]
fn in_a_minority_a_lock_does_not_wait_for_ever_behind_a_closed_file() {
    play(async |s| {
        let ino = s.quiet_file("f", text("")).await;
        let [first, second] =
            [s.a.open(ino, false).await, s.a.open(ino, false).await].map(Result::unwrap);
        s.a.lock(first, flock(), SECOND).await.unwrap();
        s.world.isolate(&[A]);
        s.a.close(first).await.unwrap();
        s.world.sleep(10 * MILLI).await;
        assert_eq!(s.within(20 * SECOND, s.a.lock(second, flock(), MINUTE)).await, Err(Errno::IO));
    });
}

#[test]
fn a_new_council_leader_waits_for_the_kernel_of_a_mount_that_has_been_replaced_twice() {
    play(async |s| {
        let (ino, file) = (s.quiet_file("f", text("old")).await, name("f"));
        assert_eq!(s.a.lookup(ROOT, &file).await, Ok(Some(ino)));
        for _ in 0..2 {
            s.restart(A);
            s.world.sleep(20 * MILLI).await;
        }
        s.world.pause_role(s.status().await.council_leader, Role::Council);
        s.b.remove(ROOT, &file, false).await.unwrap();
        assert_eq!(s.a.lookup(ROOT, &file).await, Err(baton_sim::DISCONNECTED));
    });
}

#[test]
fn lost_writes_fail_an_fsync_on_any_descriptor_until_somebody_has_been_told() {
    play(async |s| {
        let (ino, clean) =
            (s.quiet_file("f", text("old")).await, s.quiet_file("c", text("")).await);
        let [earlier, writer, bystander] =
            [s.a.open(ino, false).await, s.a.open(ino, true).await, s.a.open(clean, false).await]
                .map(Result::unwrap);
        s.a.write(ino, writer, 0, text("new")).await.unwrap();
        s.world.pause(A);
        s.world.sleep(15 * SECOND).await;
        s.world.resume(A);
        s.world.sleep(SECOND).await;

        assert_eq!(s.a.get(ino).await.unwrap(), b"old", "a reader's close uses nothing up");
        let later = s.a.open(ino, false).await.unwrap();
        for handle in [later, earlier] {
            assert_eq!([s.a.sync(handle).await, s.a.sync(handle).await], [Err(Errno::IO), Ok(())]);
        }
        assert_eq!([s.a.sync(writer).await, s.a.sync(bystander).await], [Err(Errno::IO), Ok(())]);
    });
}

/// The kernel makes one reader of a page wait for another, so a system call may be many requests.
#[test]
fn in_a_minority_a_dozen_requests_in_a_row_fail_within_twenty_seconds() {
    play(async |s| {
        s.world.isolate(&[A]);
        let in_a_row = async {
            for _ in 0..12 {
                assert_eq!(s.a.lookup(ROOT, &name("f")).await, Err(Errno::IO));
            }
        };
        s.within(20 * SECOND, in_a_row).await;
    });
}

#[test]
fn an_evicted_mount_changes_nothing_though_neither_it_nor_the_shard_has_heard() {
    end_beyond_a_cut(Ending::Eviction, &[Role::Shard]);
}

#[test]
fn an_evicted_mount_changes_nothing_though_its_renewals_arrive_and_their_answers_do_not() {
    end_beyond_a_cut(Ending::Eviction, &[Role::Shard, Role::Mount]);
}

#[test]
fn a_removed_mount_changes_nothing_though_neither_it_nor_the_shard_has_heard() {
    end_beyond_a_cut(Ending::Removal, &[Role::Shard]);
}

#[derive(Clone, Copy)]
enum Ending {
    Eviction,
    Removal,
}

/// What these roles send to the council still gets through.
fn end_beyond_a_cut(ending: Ending, heard: &'static [Role]) {
    play(async move |s| {
        s.world.sleep(5 * SECOND).await;
        let ino = s.a.make(ROOT, &name("frame"), Kind::File, 0).await.unwrap();
        let incarnation = s.map().await.sessions[&A].incarnation;
        s.intercept(Verdict::Drop, move |packet| {
            let is_cut_off = |end: Address| end.node == A || end.role == Role::Shard;
            let is_heard = heard.contains(&packet.from.role) && packet.to.role == Role::Council;
            is_cut_off(packet.from) != is_cut_off(packet.to) && !is_heard
        });
        let end = async {
            match ending {
                Ending::Eviction => {
                    s.ask(Evict { session: SessionId { node: A, incarnation } }).await
                }
                Ending::Removal => {
                    s.ask(SetStanding { node: A, standing: Standing::Removed }).await
                }
            }
        };
        assert_eq!(s.within(15 * SECOND, end).await, Ok(()));
        let late = s.within(MINUTE, s.a.remove(ROOT, &name("frame"), false)).await;
        assert_eq!(late, Err(Errno::IO));
        s.release();
        assert_eq!(s.within(2 * MINUTE, s.b.lookup(ROOT, &name("frame"))).await, Ok(Some(ino)));
    });
}
