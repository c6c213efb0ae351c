//! Expiries that a shard logs late or never, since their sessions have changed nothing there.

use baton_sim::name;
use baton_wire::{
    Call, Errno, Ino, Level, NodeId, Role, SessionId,
    admin::{DeclareDead, Denied},
    audit::Digest,
    council::{ReportCrash, WatchMap},
    fs::{Kind, LockMode},
    shard::Submit,
    timing::LEASE,
};
use baton_world::Verdict;
use futures::future::join;

use crate::{
    script::*,
    trust::{ask_all, session_of, steal},
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    Silence,
    CrashReport,
    DeclaredDead,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Leader {
    Stays,
    IsReloaded,
    /// And its successor's map is old.
    Dies,
}

impl Stage {
    async fn entries_of(&self, ino: Ino) -> u64 {
        let (leader, digest) = (self.leader_of(ino).await, Digest { shard: ino.shard() });
        self.operator().call(leader, &digest, SECOND).await.unwrap().unwrap().0
    }

    /// Its node has been paused.
    async fn end(&self, session: SessionId, how: End) {
        let node = session.node;
        match how {
            End::Silence => self.world.sleep(LEASE).await,
            End::CrashReport => {
                self.world.resume(node);
                ask_all(&steal(self, node, Role::Mount), &ReportCrash { session }).await;
            }
            End::DeclaredDead => {
                while self.ask(DeclareDead { node }).await == Err(Denied::InTouch) {
                    self.world.sleep(50 * MILLI).await;
                }
            }
        }
        while !self.map().await.has_settled_expiry(session) {
            self.world.sleep(10 * MILLI).await;
        }
    }

    /// Has a new mount send its first change, which the network keeps.
    async fn hold_first_change(&self, dir: Ino) -> SessionId {
        let node = self.admit().await;
        let mount = self.mount(node);
        mount.stat(dir).await.unwrap();
        // Until every node's map has its session.
        self.world.sleep(SECOND).await;
        self.intercept(Verdict::Hold, move |it| {
            it.from.node == node && it.method() == Submit::METHOD
        });
        assert!(
            self.world
                .timeout(MILLI, mount.make(dir, &name("late"), Kind::File, 0))
                .await
                .is_none()
        );
        self.world.pause(node);
        assert_eq!(self.world.held().len(), 1);
        session_of(self, node).await
    }

    /// Sends that change to every storage node, since any may lead by now.
    async fn deliver_first_change(&self) {
        for node in (0..5).map(NodeId) {
            let mut copy = self.world.held()[0].clone();
            copy.to.node = node;
            self.world.inject(copy);
        }
        self.world.sleep(200 * MILLI).await;
    }
}

async fn refuse_a_late_write(s: &Stage, end: End, leader: Leader) {
    let dir = s.far_directory().await;
    s.world.sleep(5 * SECOND).await;
    let (before, first_leader) = (s.entries_of(dir).await, s.leader_of(dir).await);
    let session = s.hold_first_change(dir).await;
    s.intercept(Verdict::Drop, move |it| {
        let is_map = it.method() == WatchMap::METHOD && it.to.role == Role::Shard;
        leader == Leader::Dies && is_map && it.to.node != first_leader
    });
    s.end(session, end).await;
    assert_eq!(s.b.lookup(dir, &name("late")).await, Ok(None));
    let is_logged = s.entries_of(dir).await > before;
    assert_eq!(is_logged, s.map().await.level < Level(9));
    match leader {
        Leader::Stays => {}
        Leader::IsReloaded => s.reload(first_leader, MILLI).await,
        Leader::Dies => s.world.kill(first_leader),
    }
    for round in 0..40 {
        if round == 30 {
            s.world.clear_filter();
        }
        s.deliver_first_change().await;
    }
    assert_eq!(s.leader_of(dir).await == first_leader, leader == Leader::Stays);
    assert_eq!(s.c.lookup(dir, &name("late")).await, Ok(None));
    s.c.make(dir, &name("late"), Kind::File, 0).await.unwrap();
}

#[test]
fn a_late_first_write_is_refused_by_a_shard_that_has_logged_nothing_of_the_expiry() {
    for end in [End::Silence, End::CrashReport, End::DeclaredDead] {
        for leader in [Leader::Stays, Leader::Dies] {
            println!("{end:?}, {leader:?}");
            play(async |s| refuse_a_late_write(s, end, leader).await);
        }
    }
}

#[test]
fn a_late_first_write_is_refused_after_a_reload() {
    play(async |s| refuse_a_late_write(s, End::Silence, Leader::IsReloaded).await);
}

#[test]
fn at_level_8_every_expiry_is_logged_at_once() {
    play_at(Level(8), async |s| refuse_a_late_write(s, End::Silence, Leader::Dies).await);
}

#[test]
fn a_mount_leaves_at_level_8_as_it_did() {
    play_at(Level(8), async |s| {
        let (node, before) = (s.admit().await, s.entries_of(ROOT).await);
        s.mount(node).stat(ROOT).await.unwrap();
        s.mount(node).stop().await;
        s.world.sleep(100 * MILLI).await;
        assert!(s.entries_of(ROOT).await >= before + 2);
    });
}

/// It was let in before its session expired, and has been waiting for a recall.
#[test]
fn a_first_write_that_waits_through_its_sessions_expiry_is_refused() {
    play(async |s| {
        let file = s.quiet_file("frame", text("old")).await;
        s.b.get(file).await.unwrap();
        let node = s.admit().await;
        let writer = s.mount(node);
        writer.stat(ROOT).await.unwrap();
        let (session, before) = (session_of(s, node).await, s.entries_of(file).await);
        s.intercept(Verdict::Hold, |it| it.to.node == NodeId(6) && it.from.role == Role::Shard);
        assert_eq!(
            s.world.timeout(5 * MILLI, writer.remove(ROOT, &name("frame"), false)).await,
            None
        );
        s.end(session, End::CrashReport).await;
        assert_eq!(s.entries_of(file).await, before);
        s.release();
        s.world.sleep(SECOND).await;
        assert!(s.entries_of(file).await > before);
        assert_eq!(s.c.get(file).await.unwrap(), b"old");
        assert_eq!(s.c.lookup(ROOT, &name("frame")).await, Ok(Some(file)));
    });
}

#[test]
fn a_dead_mounts_lock_ends_unasked_under_a_leader_that_has_never_heard_from_it() {
    play(async |s| {
        let dir = s.far_directory().await;
        let file = s.c.put(dir, &name("lock"), 0, text("")).await.unwrap();
        let (node, lock) = (s.admit().await, whole_file(1, LockMode::Exclusive));
        let holder = s.mount(node);
        let held = holder.open(file, false).await.unwrap();
        holder.lock(held, lock, SECOND).await.unwrap();
        s.world.pause(node);
        s.restart(s.leader_of(dir).await);
        s.world.sleep(LEASE + 5 * SECOND).await;
        let handle = s.b.open(file, false).await.unwrap();
        assert_eq!(s.b.test_lock(handle, lock).await, Ok(None));
        s.world.resume(node);
        s.world.sleep(SECOND).await;
        assert_eq!(holder.read(held, 0, 1).await, Err(Errno::IO));
    });
}

#[test]
fn a_dead_writers_file_is_free_soon_after_its_lease_though_nobody_is_nudged() {
    play(async |s| {
        let file = s.quiet_file("frame", text("old")).await;
        let node = s.admit().await;
        let writer = s.mount(node);
        writer.write(file, writer.open(file, true).await.unwrap(), 0, big(1)).await.unwrap();
        s.world.power_cut(node);
        assert_eq!(s.within(LEASE + 2 * SECOND, s.b.get(file)).await.unwrap(), b"old");
    });
}

#[test]
fn a_reader_that_has_left_delays_no_change_and_keeps_no_unlinked_file() {
    play(async |s| {
        let file = s.quiet_file("scene", big(1)).await;
        let reader = s.mount(s.admit().await);
        s.within(50 * MILLI, reader.get(file)).await.unwrap();
        reader.stop().await;
        s.within(200 * MILLI, s.a.remove(ROOT, &name("scene"), false)).await.unwrap();
        let visit = async {
            s.world.sleep(SECOND).await;
            let visitor = s.mount(s.admit().await);
            visitor.stat(ROOT).await.unwrap();
            visitor.stop().await;
        };
        join(visit, s.world.sleep(10 * SECOND)).await;
        assert_eq!(s.b.stat(file).await, Err(Errno::STALE));
    });
}
