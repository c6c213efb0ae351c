//! I2, I3, I6 and I7: fences, retries, and giving space back.

use std::{cell::RefCell, rc::Rc};

use baton_rpc::Rpc;
use baton_wire::{
    ChunkId, Errno, Ino, Role,
    fs::{ChunkRef, Data, Kind, SetAttr},
    shard::{Change, Condemn, Header, Query, Refusal, Submit},
    store::DeleteChunks,
    timing::{LEASE, ORPHAN_GRACE},
};

use crate::farm::*;

fn chunk(mount: &Mount, ino: Ino, seq: u64) -> ChunkRef {
    let trio = *mount.map.get().trios.keys().next().unwrap();
    ChunkRef { id: ChunkId { session: mount.session, seq, ino }, trio, len: 100_000 }
}

async fn append_chunk(mount: &Mount, chunk: ChunkRef) -> Result<(), Errno> {
    let ino = chunk.id.ino;
    mount
        .submit(ino, Change::Append { ino, data: Data::whole(chunk), strip: Default::default() })
        .await
        .map(drop)
}

/// Stands in for one of the chunk's stores.
fn store_of(farm: &Farm, mount: &Mount, chunk: ChunkRef) -> (Rpc, Rc<RefCell<Vec<ChunkId>>>) {
    let node = mount.map.get().trios[&chunk.trio].members[0].node;
    let (rpc, deleted) = (Rpc::new(farm.host(node, Role::Store)), Rc::<RefCell<Vec<_>>>::default());
    let list = deleted.clone();
    rpc.serve(move |_, delete: DeleteChunks| {
        list.borrow_mut().extend(delete.chunks.iter().map(|(_, id)| *id));
        async {}
    });
    (rpc, deleted)
}

#[test]
fn a_retry_gets_the_first_outcome_even_from_another_leader() {
    script(async |farm| {
        let (mount, shard) = (farm.mount().await, ROOT.shard());
        let ino = mount.make(ROOT, "log", Kind::File).await.unwrap();
        let (seq, change) = (
            mount.draw(shard),
            Change::Append { ino, data: Data::Inline("x".into()), strip: Default::default() },
        );
        let submit =
            Submit { header: mount.header(shard), seq, change, premises: Vec::new(), user: None };
        let first = mount.call(shard, &submit).await.unwrap();
        farm.kill(mount.leader(shard));
        let second = mount.call(shard, &submit).await.unwrap();
        assert!(second.stamp.term > first.stamp.term && second.outcome == first.outcome);
        assert_eq!(mount.stat(ino).await.unwrap().size, 1);
    });
}

#[test]
fn an_abandoned_change_is_cancelled_by_the_next() {
    script(async |farm| {
        let (mount, shard) = (farm.mount().await, ROOT.shard());
        let (seq, change) = (mount.draw(shard), create(ROOT, "late", Kind::File, false));
        let late =
            Submit { header: mount.header(shard), seq, change, premises: Vec::new(), user: None };
        mount.forget(shard, seq);
        mount.make(ROOT, "next", Kind::File).await.unwrap();
        farm.kill(mount.leader(shard));
        assert_eq!(mount.call(shard, &late).await.unwrap().outcome, Err(Errno::IO));
        assert_eq!(mount.look_up(ROOT, "late").await, None);
    });
}

#[test]
fn an_expired_writer_is_fenced_and_all_its_tokens_pass_on() {
    script(async |farm| {
        let (stalled, heir) = (farm.mount().await, farm.mount().await);
        let tokens = [stalled.open_new(ROOT, "a").await, stalled.open_new(ROOT, "b").await];
        stalled.renews.set(false);
        let (_, first) = farm.timed(heir.append(tokens[0].ino, "new")).await;
        let (_, second) = farm.timed(heir.append(tokens[1].ino, "new")).await;
        assert!((LEASE - ms(200)..LEASE + ms(1000)).contains(&first), "{first:?}");
        assert!(second < ms(100), "{second:?}");
        let stale = stalled.try_submit(ROOT, buffered_write(tokens[0], "old data", true)).await;
        assert_eq!(stale.unwrap_err(), Refusal::Fenced);
        assert_eq!(heir.stat(tokens[0].ino).await.unwrap().size, 3);
    });
}

#[test]
fn a_request_waits_until_the_expiries_that_it_knows_are_logged() {
    script(async |farm| {
        let (mount, doomed, shard) = (farm.mount().await, farm.mount().await, ROOT.shard());
        let (seq, change) = (mount.draw(shard), create(ROOT, "f", Kind::File, false));
        let submit = Submit {
            header: Header { expiry: 1, ..mount.header(shard) },
            seq,
            change,
            premises: Vec::new(),
            user: None,
        };
        let answer = farm.background(async move { mount.call(shard, &submit).await });
        farm.sleep(ms(2000)).await;
        assert!(!answer.is_done());
        doomed.renews.set(false);
        assert_eq!(answer.result().await.unwrap().expiry, 1);
    });
}

#[test]
fn an_orphan_lives_while_it_is_kept_alive_and_then_its_chunks_go() {
    script(async |farm| {
        let mount = farm.mount().await;
        let ino = mount.make(ROOT, "f", Kind::File).await.unwrap();
        let chunk = chunk(&mount, ino, 1);
        let (_store, deleted) = store_of(&farm, &mount, chunk);
        append_chunk(&mount, chunk).await.unwrap();
        mount.open.borrow_mut().push(ino);
        mount.remove(ROOT, "f", false).await.unwrap();

        farm.sleep(ORPHAN_GRACE / 10).await;
        mount.ask(ino, Query::KeepAlive { inos: vec![ino] }).await;
        farm.sleep(ORPHAN_GRACE - ms(5000)).await;
        assert_eq!(mount.stat(ino).await.unwrap().nlink, 0);
        assert_eq!(deleted.take(), []);

        farm.sleep(ms(10_000)).await;
        assert_eq!(mount.stat(ino).await, Err(Errno::STALE));
        assert_eq!(deleted.take(), [chunk.id]);
    });
}

#[test]
fn an_orphan_that_no_mount_has_open_goes_within_seconds() {
    script(async |farm| {
        let (mount, reader) = (farm.mount().await, farm.mount().await);
        let closed = mount.make(ROOT, "closed", Kind::File).await.unwrap();
        let open = mount.make(ROOT, "open", Kind::File).await.unwrap();
        let chunk = chunk(&mount, closed, 1);
        let (_store, deleted) = store_of(&farm, &mount, chunk);
        append_chunk(&mount, chunk).await.unwrap();
        reader.open.borrow_mut().push(open);
        for label in ["closed", "open"] {
            mount.remove(ROOT, label, false).await.unwrap();
        }
        farm.sleep(ms(10_000)).await;
        assert_eq!(deleted.take(), [chunk.id]);
        assert!(reader.stat(open).await.is_ok());
    });
}

#[test]
fn a_mount_that_is_cut_off_keeps_only_the_orphans_that_it_may_know() {
    script(async |farm| {
        let (mount, absent) = (farm.mount().await, farm.mount().await);
        let old = mount.make(ROOT, "old", Kind::File).await.unwrap();
        farm.isolate(&[absent.session.node]);
        mount.remove(ROOT, "old", false).await.unwrap();
        farm.sleep(LEASE * 2).await;
        let new = mount.make(ROOT, "new", Kind::File).await.unwrap();
        mount.remove(ROOT, "new", false).await.unwrap();
        farm.sleep(ms(90_000)).await;
        assert!(mount.stat(old).await.is_ok());
        assert_eq!(mount.stat(new).await, Err(Errno::STALE));
    });
}

#[test]
fn a_chunk_goes_only_when_its_last_extent_does() {
    script(async |farm| {
        let mount = farm.mount().await;
        let ino = mount.make(ROOT, "f", Kind::File).await.unwrap();
        let chunk = chunk(&mount, ino, 1);
        let (_store, deleted) = store_of(&farm, &mount, chunk);
        append_chunk(&mount, chunk).await.unwrap();
        mount
            .submit(ino, Change::Punch { ino, from: 10, to: 20, strip: Default::default() })
            .await
            .unwrap();
        for (size, gone) in [(15, vec![]), (0, vec![chunk.id])] {
            let set = SetAttr { size: Some(size), ..SetAttr::default() };
            mount.submit(ino, Change::SetAttr { ino, set }).await.unwrap();
            farm.sleep(ms(4000)).await;
            assert_eq!(deleted.take(), gone);
        }
    });
}

#[test]
fn a_condemned_chunk_can_never_be_committed() {
    script(async |farm| {
        let mount = farm.mount().await;
        let ino = mount.make(ROOT, "f", Kind::File).await.unwrap();
        let [named, stray, later] = [1, 2, 3].map(|seq| chunk(&mount, ino, seq));
        append_chunk(&mount, named).await.unwrap();
        let (store, _) = store_of(&farm, &mount, named);
        let condemn = Condemn { shard: ino.shard(), chunks: vec![named.id, stray.id] };
        let garbage = store.call(mount.leader(ino.shard()), &condemn, ms(1000)).await;
        assert_eq!(garbage, Ok(Ok(vec![stray.id])));
        assert_eq!(append_chunk(&mount, stray).await, Err(Errno::AGAIN));
        assert_eq!(append_chunk(&mount, later).await, Ok(()));
    });
}

#[test]
fn the_pages_of_a_dead_mount_that_has_changed_nothing_are_forfeit_unasked_under_a_later_leader() {
    script(async |farm| {
        let (mount, mapper) = (farm.mount().await, farm.mount().await);
        let ino = mount.make(ROOT, "canvas", Kind::File).await.unwrap();
        mapper.ask(ino, Query::Claim { ino, number: 1 }).await.outcome.unwrap();
        mapper.renews.set(false);
        farm.kill(mount.leader(ROOT.shard()));
        farm.sleep(LEASE * 2).await;
        let view = mount.ask(ino, Query::Stat { ino }).await.facts.views.remove(0);
        assert_eq!((view.is_mapped, view.forfeits.unwrap().count), (false, 1));
    });
}
