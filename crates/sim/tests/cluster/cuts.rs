//! One link is cut, one kind of message is lost or the disks crawl, and nobody gets an error for it.

use std::{cell::Cell, rc::Rc};

use baton_sim::name;
use baton_wire::{
    Errno, Ino, NodeId, Role,
    fs::{Kind, RenameMode},
    shard::{Answer, Detour, Refusal, Submit},
    store::ReadBlocks,
    timing::{CUT_OFF, PATIENCE},
};
use baton_world::{DiskFaults, Envelope, Verdict};
use futures::{StreamExt, future::join, stream};

use crate::script::*;

/// The answer that this packet brings to `A`, straight from a leader or by a detour.
fn answer_to_a(packet: &Envelope) -> Option<Result<Answer, Refusal>> {
    packet.reply::<Submit>().or(packet.reply::<Detour>()).filter(|_| packet.to.node == A)
}

/// A directory that is not led by the root's leader, and the two leaders.
async fn led_elsewhere(s: &Stage) -> (Ino, [NodeId; 2]) {
    s.world.sleep(5 * SECOND).await;
    for number in 0..100 {
        let dir = s.c.make(ROOT, &name(&format!("d{number}")), Kind::Dir, 0).await.unwrap();
        let leaders = [s.leader_of(ROOT).await, s.leader_of(dir).await];
        if leaders[0] != leaders[1] {
            return (dir, leaders);
        }
    }
    panic!("one node leads every shard");
}

#[test]
fn a_close_succeeds_however_long_the_releasing_commit_went_unanswered() {
    play(async |s| {
        let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
        s.a.write(ino, handle, 0, big(1)).await.unwrap();
        s.intercept(Verdict::Drop, |packet| answer_to_a(packet).is_some());
        let other = s.b.open(ino, true).await.unwrap();
        s.b.write(ino, other, 0, big(2)).await.and(s.b.close(other).await).unwrap();
        // Giving up on a later change must not cancel the commit either.
        assert_eq!(s.a.make(ROOT, &name("g"), Kind::File, 0).await, Err(Errno::IO));
        s.world.sleep(20 * SECOND).await;
        s.release();
        assert_eq!(s.a.close(handle).await, Ok(()));
        assert_eq!(s.c.get(ino).await.unwrap(), big(2), "the commit was applied twice");
    });
}

#[test]
fn a_close_succeeds_if_all_was_saved_before_the_token_was_seized() {
    play(async |s| {
        let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
        s.a.write(ino, handle, 0, big(1)).await.unwrap();
        s.intercept(Verdict::Drop, |packet| packet.to.node == A && packet.from.role == Role::Shard);
        s.world.sleep(SECOND).await;
        assert_eq!(s.b.get(ino).await.unwrap(), big(1));
        s.world.sleep(10 * SECOND).await;
        s.release();
        assert_eq!(s.a.close(handle).await, Ok(()));
    });
}

#[test]
fn a_commit_that_outlasts_its_chunks_stores_them_again() {
    play_once(0, async |s| {
        let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
        s.a.write(ino, handle, 0, big(1)).await.unwrap();
        s.intercept(Verdict::Drop, |packet| {
            packet.request::<Submit>().is_some() || packet.request::<Detour>().is_some()
        });
        s.world.sleep(8 * MINUTE).await;
        s.release();
        assert_eq!(s.a.close(handle).await, Ok(()));
        assert_eq!(s.b.get(ino).await.unwrap(), big(1));
    });
}

#[test]
fn transactions_go_round_a_cut_between_two_leaders() {
    for is_one_way in [false, true] {
        play(async |s| {
            let (far, [here, there]) = led_elsewhere(s).await;
            let (file, dir) = (name("f"), name("d"));
            let ino = s.a.put(ROOT, &file, 0, text("kept")).await.unwrap();
            match is_one_way {
                true => s.world.partition_one_way(&[there], &[here]),
                false => s.world.partition(&[here], &[there]),
            }
            let work = async {
                s.a.rename((ROOT, &file), (far, &file), RenameMode::Replace).await?;
                s.a.link(ino, far, &name("g")).await?;
                s.a.make(far, &dir, Kind::Dir, 0).await?;
                s.a.rename((far, &dir), (ROOT, &dir), RenameMode::Replace).await?;
                s.a.remove(ROOT, &dir, true).await?;
                s.b.lookup(far, &file).await
            };
            assert_eq!(s.within(4 * SECOND, work).await, Ok(Some(ino)));
            assert_eq!([s.leader_of(ROOT).await, s.leader_of(far).await], [here, there]);
        });
    }
}

#[test]
fn a_writer_that_its_leader_cannot_reach_is_recalled_and_loses_nothing() {
    play(async |s| {
        let (ino, handle) = s.a.create(ROOT, &name("log"), 0).await.unwrap();
        s.a.write(ino, handle, 0, text("one")).await.unwrap();
        s.world.partition(&[A], &[s.leader_of(ROOT).await]);
        assert_eq!(s.within(4 * SECOND, s.b.get(ino)).await.unwrap(), b"one");
        s.a.write(ino, handle, 3, text(" two")).await.unwrap();
        assert_eq!(s.a.close(handle).await, Ok(()));
        assert_eq!(s.b.get(ino).await.unwrap(), b"one two");
    });
}

#[test]
fn a_reader_that_its_leader_cannot_reach_is_purged() {
    play(async |s| {
        let ino = s.quiet_file("table", text("old")).await;
        let _reader = s.a.open(ino, false).await.unwrap();
        s.world.partition(&[A], &[s.leader_of(ino).await]);
        let writer = s.b.open(ino, true).await.unwrap();
        s.b.write(ino, writer, 0, text("new")).await.unwrap();
        assert_eq!(s.within(4 * SECOND, s.b.purge_others(ino)).await, Ok(()));
    });
}

#[test]
fn a_mount_that_its_leader_cannot_reach_goes_on_caching() {
    for is_one_way in [false, true] {
        play(async |s| {
            let leader = s.leader_of(ROOT).await;
            match is_one_way {
                true => s.world.partition_one_way(&[A], &[leader]),
                false => s.world.partition(&[A], &[leader]),
            }
            let ino = s.quiet_file("f", text("old")).await;
            assert_eq!(s.a.lookup(ROOT, &name("f")).await, Ok(Some(ino)));
            let asked = s.world.now();
            assert_eq!(s.a.get(ino).await.unwrap(), b"old");
            assert!(s.world.now() - asked < MILLI / 100, "it had to ask");

            s.within(100 * MILLI, s.b.remove(ROOT, &name("f"), false)).await.unwrap();
            assert_eq!(s.a.lookup(ROOT, &name("f")).await, Ok(None));
            assert_eq!(s.map().await.sessions[&A].revocations, 0);
        });
    }
}

#[test]
fn a_read_outlives_its_chunk_although_one_store_cannot_say_that_it_has_gone() {
    play(async |s| {
        let ino = s.quiet_file("f", big(1)).await;
        let (first, is_late) = (Cell::new(None), Rc::new(Cell::new(true)));
        let is_still_late = is_late.clone();
        s.intercept(Verdict::Drop, move |packet| {
            let Some(read) = packet.request::<ReadBlocks>() else { return false };
            let (chunk, store) = first.get().unwrap_or((read.blocks.chunk, packet.to.node));
            first.set(Some((chunk, store)));
            read.blocks.chunk == chunk && (is_still_late.get() || packet.to.node == store)
        });
        let replace = async {
            s.world.sleep(100 * MILLI).await;
            let handle = s.b.open(ino, true).await.unwrap();
            s.b.write(ino, handle, 0, big(2)).await.and(s.b.close(handle).await).unwrap();
            s.world.sleep(5 * SECOND).await;
            is_late.set(false);
        };
        assert_eq!(join(s.a.get(ino), replace).await.0.unwrap(), big(2));
    });
}

#[test]
fn waiting_behind_other_files_on_slow_disks_loses_nothing() {
    const FILES: usize = 5000;
    play_once(0, async |s| {
        let create = async |n: usize| s.a.create(ROOT, &name(&n.to_string()), 0).await.unwrap();
        let files: Vec<_> = stream::iter(0..FILES).map(create).buffered(64).collect().await;
        for node in (0..5).map(NodeId) {
            let latency = 200 * MILLI..200 * MILLI;
            s.world.set_disk_faults(node, DiskFaults { latency, ..DiskFaults::default() });
        }
        for (ino, handle) in &files {
            s.a.write(*ino, *handle, 0, text("kept")).await.unwrap();
        }
        s.world.sleep(SECOND).await;
        let (&[(closed, handle), (recalled, _)], start) =
            (files.last_chunk().unwrap(), s.world.now());
        let outcomes = join(s.a.close(handle), s.b.get(recalled)).await;
        assert_eq!(outcomes, (Ok(()), Ok(b"kept".into())));
        assert!(s.world.now() - start > PATIENCE, "the disks were not slow enough");
        assert_eq!(s.b.get(closed).await.unwrap(), b"kept");
    });
}

/// Mounts send nothing after `CUT_OFF` without the council, so a holder cannot be blamed.
#[test]
fn no_write_token_is_seized_while_the_council_is_away() {
    play(async |s| {
        let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
        s.intercept(Verdict::Drop, |packet| packet.from.node == A);
        s.a.write(ino, handle, 0, text("kept")).await.unwrap();
        (0..5).for_each(|node| s.world.pause_role(NodeId(node), Role::Council));
        s.world.timeout(CUT_OFF, s.b.get(ino)).await;
        s.release();
        s.world.sleep(30 * SECOND).await;
        (0..5).for_each(|node| s.world.resume_role(NodeId(node), Role::Council));
        s.world.sleep(5 * SECOND).await;
        assert_eq!((s.a.close(handle).await, s.expiries().await), (Ok(()), 0));
        assert_eq!(s.b.get(ino).await.unwrap(), b"kept");
    });
}

#[test]
fn an_unlinked_file_is_freed_though_its_leader_cannot_reach_a_mount() {
    play(async |s| {
        let ino = s.quiet_file("scratch", text("old")).await;
        let reader = s.b.open(ino, false).await.unwrap();
        s.world.partition(&[A], &[s.leader_of(ino).await]);
        s.c.remove(ROOT, &name("scratch"), false).await.unwrap();
        s.b.close(reader).await.unwrap();
        s.world.sleep(2 * MINUTE).await;
        assert_eq!(s.c.stat(ino).await, Err(Errno::STALE));
    });
}

#[test]
fn a_link_that_is_cut_one_way_holds_up_neither_requests_nor_recalls_for_long() {
    for is_from_leader in [true, false] {
        play(async |s| {
            let ino = s.quiet_file("f", text("old")).await;
            s.a.get(ino).await.unwrap();
            let ends = [[s.leader_of(ino).await], [A]];
            let [from, to] = if is_from_leader { ends } else { [ends[1], ends[0]] };
            s.world.partition_one_way(&from, &to);
            s.within(400 * MILLI, s.b.truncate(ino, 0)).await.unwrap();
            let file = name("new");
            let both = join(s.a.make(ROOT, &file, Kind::File, 0), s.a.truncate(ino, 1));
            let (file, cut) = s.within(400 * MILLI, both).await;
            assert!(file.is_ok() && cut.is_ok());
        });
    }
}
