//! A lock is passed on before its unlock is logged, and then the unlock is lost.

use baton_client::Handle;
use baton_sim::Mount;
use baton_wire::{
    Errno, Ino, NodeId, Role,
    fs::LockMode::{self, Exclusive, Shared, Unlock},
    shard::{Detour, Submit},
    timing::PATIENCE,
};
use baton_world::{Envelope, Verdict};
use futures::future::join;

use crate::script::*;

struct Party<'a> {
    mount: &'a Mount,
    handle: Handle,
}

impl Party<'_> {
    async fn lock(&self, mode: LockMode) -> Result<(), Errno> {
        self.mount.lock(self.handle, whole_file(1, mode), MINUTE).await
    }

    async fn try_lock(&self, mode: LockMode) -> Result<(), Errno> {
        self.mount.lock(self.handle, whole_file(1, mode), Default::default()).await
    }
}

/// The first party, which is on [`A`], has the lock.
async fn set_up(s: &Stage) -> (Ino, [Party<'_>; 3]) {
    let ino = s.quiet_file("f", text("old")).await;
    let open = async |mount| Party { mount, handle: Mount::open(mount, ino, true).await.unwrap() };
    let parties = [open(&s.a).await, open(&s.b).await, open(&s.c).await];
    parties[0].lock(Exclusive).await.unwrap();
    (ino, parties)
}

fn is_change_from_a(packet: &Envelope) -> bool {
    let is_change = packet.request::<Submit>().is_some() || packet.request::<Detour>().is_some();
    packet.from.node == A && is_change
}

fn is_replication_by(leader: NodeId, packet: &Envelope) -> bool {
    packet.from.node == leader && [packet.from.role, packet.to.role] == [Role::Shard; 2]
}

/// The heir gets the lock from a leader that dies with the unlock. No repeat of that gets through,
/// while `meanwhile` runs. Gives the outcome of the unlock's call.
async fn lose_unlock(
    s: &Stage,
    ino: Ino,
    [holder, heir]: [&Party<'_>; 2],
    meanwhile: impl Future<Output = ()>,
) -> Result<(), Errno> {
    let leader = s.leader_of(ino).await;
    let unlock = async {
        s.world.sleep(100 * MILLI).await;
        s.intercept(Verdict::Drop, move |packet| is_replication_by(leader, packet));
        holder.lock(Unlock).await
    };
    let inherit = async {
        s.within(150 * MILLI, heir.lock(Exclusive)).await.unwrap();
        s.world.kill_role(leader, Role::Shard);
        s.intercept(Verdict::Drop, is_change_from_a);
        meanwhile.await;
        s.release();
    };
    join(unlock, inherit).await.0
}

#[test]
fn the_heirs_own_unlock_is_not_overtaken_by_its_grant() {
    play(async |s| {
        let (ino, [a, b, c]) = set_up(s).await;
        let meanwhile = async {
            b.mount.write(ino, b.handle, 0, text("new")).await.unwrap();
            assert_eq!(c.try_lock(Shared).await, Err(Errno::AGAIN));
            let let_through = async {
                s.world.sleep(SECOND).await;
                s.release();
            };
            join(b.lock(Unlock), let_through).await.0.unwrap();
        };
        lose_unlock(s, ino, [&a, &b], meanwhile).await.unwrap();
        c.try_lock(Exclusive).await.unwrap();
        assert_eq!(c.mount.read(c.handle, 0, 3).await.unwrap(), b"new");
    });
}

#[test]
fn an_owner_whose_unlock_failed_does_not_find_the_lock_still_its_own() {
    play(async |s| {
        let (ino, [a, b, _]) = set_up(s).await;
        let outcome = lose_unlock(s, ino, [&a, &b], s.world.sleep(PATIENCE + 2 * SECOND)).await;
        assert_eq!(outcome, Err(Errno::IO));
        assert_eq!(a.try_lock(Exclusive).await, Err(Errno::AGAIN));
        b.lock(Unlock).await.unwrap();
        a.try_lock(Exclusive).await.unwrap();
    });
}

#[test]
fn a_holder_that_dies_with_its_unlock_leaves_the_lock_to_the_heir() {
    play(async |s| {
        let (ino, [a, b, c]) = set_up(s).await;
        let meanwhile = async {
            s.world.kill(A);
            for _ in 0..20 {
                assert_eq!(c.try_lock(Shared).await, Err(Errno::AGAIN));
                s.world.sleep(SECOND).await;
            }
        };
        lose_unlock(s, ino, [&a, &b], meanwhile).await.unwrap_err();
        b.lock(Unlock).await.unwrap();
        c.try_lock(Exclusive).await.unwrap();
    });
}

/// Otherwise the write could land behind the heir's read.
#[test]
fn a_holder_with_a_write_in_doubt_passes_nothing_on_early() {
    play(async |s| {
        let (ino, [a, b, _]) = set_up(s).await;
        s.intercept(Verdict::Drop, is_change_from_a);
        assert_eq!(a.mount.write(ino, a.handle, 0, text("new")).await, Err(Errno::IO));
        s.release();
        s.world.sleep(5 * SECOND).await;
        let leader = s.leader_of(ino).await;
        let unlock = async {
            s.world.sleep(100 * MILLI).await;
            s.intercept(Verdict::Hold, move |packet| is_replication_by(leader, packet));
            let let_through = async {
                s.world.sleep(100 * MILLI).await;
                s.release();
                s.world.now()
            };
            join(a.lock(Unlock), let_through).await.1
        };
        let inherit = async { b.lock(Exclusive).await.map(|()| s.world.now()) };
        let (logged_after, granted_at) = join(unlock, inherit).await;
        assert!(granted_at.unwrap() > logged_after);
    });
}
