//! A mapping's stores through an outage, and who is told when they are dropped.

use baton_client::{Access, Handle};
use baton_sim::Mount;
use baton_wire::{
    Call, Errno, Ino, Level, Role,
    shard::{Detour, Submit},
};
use baton_world::{Envelope, Verdict};
use bytes::Bytes;
use futures::channel::oneshot;

use crate::script::*;

/// A handle whose file is mapped, as the kernel's adapter would use it.
struct Mapper<'a> {
    mount: &'a Mount,
    ino: Ino,
    handle: Handle,
}

impl<'a> Mapper<'a> {
    async fn of_new_file(s: &'a Stage) -> Self {
        let (ino, client) = (s.quiet_file("f", big(1)).await, s.a.client());
        // Only a first call waits for the mount to be made.
        s.a.stat(ino).await.unwrap();
        let handle = run_on(&s.a, async move {
            let access = Access { read: true, write: true, sync: false };
            let handle = client.open(ino, access).await.unwrap().1;
            client.claim_pages(ino, 0).await.unwrap();
            handle
        });
        Self { mount: &s.a, ino, handle: handle.await }
    }

    async fn write_back(&self, len: usize, before: u8, after: u8) -> Result<(), Errno> {
        let (client, handle) = (self.mount.client(), self.handle);
        let after = Bytes::from(vec![after; len]);
        run_on(self.mount, async move { client.patch(handle, 0, &vec![before; len], after).await })
            .await
    }

    async fn unmap(&self) {
        let (client, ino, handle) = (self.mount.client(), self.ino, self.handle);
        run_on(self.mount, async move { (client.disown(ino), client.release(handle).await) }).await;
    }

    async fn lose_stores(&self) {
        let (client, ino) = (self.mount.client(), self.ino);
        run_on(self.mount, async move { client.lose_writes(ino, Errno::NOSPC) }).await;
    }
}

async fn run_on<T: 'static>(mount: &Mount, work: impl Future<Output = T> + 'static) -> T {
    let (sender, outcome) = oneshot::channel();
    mount.host().spawn(async move { _ = sender.send(work.await) });
    outcome.await.unwrap()
}

fn is_change_of_a(packet: &Envelope) -> bool {
    packet.from.node == A && [Submit::METHOD, Detour::METHOD].contains(&packet.method())
}

#[test]
fn stores_outlast_an_outage_of_their_shard_or_of_the_council_in_their_order() {
    let outages: [fn(&Envelope) -> bool; 2] =
        [is_change_of_a, |it| it.to.role == Role::Council && it.from.node != it.to.node];
    for (is_lost, len) in outages.into_iter().flat_map(|it| [(it, 8), (it, big(0).len())]) {
        play(async |s| {
            let mapper = Mapper::of_new_file(s).await;
            s.intercept(Verdict::Drop, is_lost);
            s.world.sleep(15 * SECOND).await;
            assert_eq!(mapper.write_back(len, 1, 2).await, Ok(()), "the outage dropped a store");
            assert_eq!(s.within(MILLI, mapper.write_back(4, 2, 3)).await, Ok(()));
            assert_eq!(s.a.sync(mapper.handle).await, Err(Errno::IO));
            assert_eq!(s.a.read(mapper.handle, 0, 8).await, Err(Errno::IO));
            assert!(!s.a.client().save_all(), "a reload would drop them");
            s.release();
            s.world.sleep(5 * SECOND).await;
            s.a.sync(mapper.handle).await.unwrap();
            s.world.kill(A);
            assert_eq!(s.b.get(mapper.ino).await.unwrap()[..8], [3, 3, 3, 3, 2, 2, 2, 2]);
        });
    }
}

#[test]
fn a_later_write_on_any_mount_lands_after_kept_stores_though_the_file_has_been_closed() {
    for is_own in [false, true] {
        play(async |s| {
            let (mapper, writer) = (Mapper::of_new_file(s).await, if is_own { &s.a } else { &s.b });
            s.intercept(Verdict::Drop, is_change_of_a);
            mapper.write_back(8, 1, 2).await.unwrap();
            mapper.write_back(8, 2, 3).await.unwrap();
            mapper.unmap().await;
            let handle = writer.open(mapper.ino, true).await.unwrap();
            let write = writer.write(mapper.ino, handle, 1, text("w"));
            let mend = async { (s.world.sleep(5 * SECOND).await, s.release()) };
            futures::future::join(write, mend).await.0.unwrap();
            writer.close(handle).await.unwrap();
            assert_eq!(s.c.get(mapper.ino).await.unwrap()[..3], [3, b'w', 3]);
        });
    }
}

#[test]
fn kept_stores_end_with_their_session_and_are_reported_though_the_file_has_been_closed() {
    play(async |s| {
        let mapper = Mapper::of_new_file(s).await;
        s.intercept(Verdict::Drop, |it| (it.from.node == A) != (it.to.node == A));
        mapper.write_back(8, 1, 2).await.unwrap();
        mapper.unmap().await;
        s.release();
        s.world.sleep(5 * SECOND).await;
        let handle = s.a.open(mapper.ino, false).await.unwrap();
        assert_eq!(s.a.sync(handle).await, Err(Errno::IO));
        assert_eq!(s.a.get(mapper.ino).await.unwrap(), big(1));
    });
}

/// As when direct I/O dirties a page that has been yielded.
#[test]
fn stores_whose_pages_have_passed_on_are_dropped_and_hold_nobody_up() {
    play(async |s| {
        let mapper = Mapper::of_new_file(s).await;
        let (ino, rival) = (mapper.ino, s.b.client());
        s.b.open(ino, true).await.unwrap();
        run_on(&s.b, async move { drop(rival.claim_pages(ino, 0).await.unwrap()) }).await;
        mapper.write_back(8, 1, 2).await.unwrap();
        assert_eq!(s.within(5 * SECOND, s.a.sync(mapper.handle)).await, Err(Errno::IO));
        assert_eq!(s.within(SECOND, s.a.get(ino)).await.unwrap(), big(1));
    });
}

#[test]
fn each_other_mounts_fsync_fails_once_for_stores_that_a_live_mount_has_dropped() {
    for is_unmapped in [false, true] {
        play(async |s| {
            let mapper = Mapper::of_new_file(s).await;
            let (ino, reader) = (mapper.ino, s.b.open(mapper.ino, false).await.unwrap());
            let writer = s.c.open(ino, true).await.unwrap();
            s.c.write(ino, writer, 100, text("w")).await.unwrap();
            s.c.sync(writer).await.unwrap();
            s.intercept(Verdict::Drop, is_change_of_a);
            mapper.lose_stores().await;
            if is_unmapped {
                mapper.unmap().await;
            }
            let mend = async { (s.world.sleep(5 * SECOND).await, s.release()) };
            let synced = futures::future::join(s.b.sync(reader), mend).await.0;
            assert_eq!(synced, Err(Errno::IO), "fsync succeeded without the store");
            assert_eq!(s.c.sync(writer).await, Err(Errno::IO), "a writer was not told");
            s.b.sync(reader).await.unwrap();
            s.c.sync(writer).await.unwrap();
        });
    }
}

#[test]
fn a_cluster_at_level_9_is_sent_no_word_of_dropped_stores() {
    play_at(Level(9), async |s| {
        let mapper = Mapper::of_new_file(s).await;
        let lose = async { (mapper.lose_stores().await, s.world.sleep(SECOND).await).0 };
        assert_eq!(s.requests_of(&s.a, lose).await, 0);
    });
}
