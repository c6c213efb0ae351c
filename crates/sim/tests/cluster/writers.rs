//! A holder of a write token keeps its writes while others wait, unless it alone is what stands in the way.

use baton_sim::name;
use baton_wire::{
    NodeId, Role,
    shard::{Detour, Submit, VIA},
    timing::PATIENCE,
    token::RecallWrite,
};
use baton_world::{Envelope, Verdict};
use futures::future::{join, join3};

use crate::script::*;

/// The methods by which a transaction's participant learns its outcome.
const FINISH: u16 = 602;
const RESOLVE: u16 = 603;

fn is_change_by_a(packet: &Envelope) -> bool {
    packet.from.node == A
        && (packet.request::<Submit>().is_some() || packet.request::<Detour>().is_some())
}

#[test]
fn a_commit_that_waits_for_a_transaction_with_a_stalled_shard_keeps_its_token() {
    play(async |s| {
        let far = s.far_directory().await;
        let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
        s.a.write(ino, handle, 0, big(1)).await.unwrap();
        // The file's shard logs its intent, and then hears no more of the transaction.
        let is_outcome = |it: &Envelope| [FINISH, RESOLVE].contains(&(it.method() % VIA));
        s.intercept(Verdict::Drop, move |it| is_outcome(it) || is_change_by_a(it));
        let stall = async {
            s.world.sleep(SECOND).await;
            s.world.timeout(SECOND, s.c.link(ino, far, &name("g"))).await;
            s.intercept(Verdict::Drop, is_outcome);
            s.world.sleep(40 * SECOND).await;
            s.release();
        };
        let began = s.world.now();
        let sync = async { (s.a.sync(handle).await, s.world.now() - began) };
        let (read, (synced, took), ()) = join3(s.b.get(ino), sync, stall).await;
        assert_eq!(synced, Ok(()));
        assert!(took > 40 * SECOND, "the commit did not wait for the transaction");
        assert!(read.unwrap() == big(1));
    });
}

#[test]
fn a_holder_whose_answers_are_all_late_keeps_its_token() {
    play(async |s| {
        let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
        s.a.write(ino, handle, 0, big(1)).await.unwrap();
        s.world.set_filter(|it| match it.reply::<RecallWrite>() {
            Some(_) => Verdict::Delay(5 * SECOND),
            None if is_change_by_a(it) => Verdict::Drop,
            None => Verdict::Pass,
        });
        let mend = async {
            s.world.sleep(45 * SECOND).await;
            s.release();
        };
        assert!(join(s.b.get(ino), mend).await.0.unwrap() == big(1));
        assert_eq!(s.a.close(handle).await, Ok(()));
    });
}

#[test]
fn a_holder_keeps_its_writes_while_no_node_can_store_a_chunk() {
    play(async |s| {
        let stores = || (0..3).map(NodeId);
        let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
        stores().for_each(|node| s.world.pause_role(node, Role::Store));
        s.a.write(ino, handle, 0, big(1)).await.unwrap();
        s.world.timeout(2 * MINUTE, s.b.get(ino)).await;
        stores().for_each(|node| s.world.resume_role(node, Role::Store));
        s.world.sleep(30 * SECOND).await;
        assert_eq!(s.a.close(handle).await, Ok(()));
        assert!(s.b.get(ino).await.unwrap() == big(1));
    });
}

#[test]
fn a_hold_that_is_stuck_is_broken_and_loses_nothing() {
    play(async |s| {
        let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
        s.a.hold_for_good(ino).await.unwrap();
        s.a.write(ino, handle, 0, big(1)).await.unwrap();
        assert!(s.within(PATIENCE, s.b.get(ino)).await.unwrap() == big(1));
        s.a.write(ino, handle, 0, big(2)).await.unwrap();
        assert_eq!(s.a.close(handle).await, Ok(()));
    });
}

#[test]
fn a_reader_waits_for_minutes_behind_a_slow_upload() {
    play_once(0, async |s| {
        let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
        s.world.throttle(A, 4_000);
        s.a.write(ino, handle, 0, vec![1; 1 << 20].into()).await.unwrap();
        let began = s.world.now();
        let reader = s.b.open(ino, false).await.unwrap();
        assert_eq!(s.b.read(reader, (1 << 20) - 1, 1).await.unwrap(), [1]);
        assert!(s.world.now() - began > 3 * MINUTE, "the link was not slow enough");
    });
}
