//! However a session ends, nothing of it passes on while some shard could still apply its change.

use std::pin::pin;

use baton_host::race;
use baton_sim::name;
use baton_wire::{
    Address, Call, Ino, Level, NodeId, Role, SessionId,
    admin::{DeclareDead, Denied, Evict, SetStanding},
    council::{Leave, ReportCrash, WatchMap},
    fs::{Kind, LockMode},
    map::Standing,
    shard::Submit,
    timing::{CUT_OFF, LEASE},
};
use baton_world::{Envelope, Verdict};
use futures::future::join;

use crate::{
    script::*,
    trust::{ask_all, session_of, steal},
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    Silence,
    /// The mount hears of it, and joins again.
    Eviction,
    DeclaredDead,
    Rejoin,
    CrashReport,
    Leave,
    /// A transient mount leaves.
    Forgetting,
    Removal,
    /// `baton recover` gives the node up.
    Recovery,
}

/// A mount that has a lock on the root's shard, and a change for another shard that the network keeps.
struct Scene<'a> {
    stage: &'a Stage,
    session: SessionId,
    locked: Ino,
    dir: Ino,
    /// Of that other shard.
    leader: NodeId,
}

impl<'a> Scene<'a> {
    async fn set(s: &'a Stage, how: End) -> Self {
        let (dir, locked) = (s.far_directory().await, s.quiet_file("lock", text("")).await);
        s.until(|status| status.steady).await;
        let leaders @ [leader, _] = [s.leader_of(dir).await, s.leader_of(ROOT).await];
        assert_ne!(leader, leaders[1]);
        let node = match how {
            End::Forgetting => s.admit().await,
            End::Recovery => {
                let council = s.status().await.council_leader;
                (0..5).map(NodeId).find(|it| !leaders.contains(it) && *it != council).unwrap()
            }
            _ => A,
        };
        let mount = s.mount(node);
        let handle = mount.open(locked, true).await.unwrap();
        mount.lock(handle, whole_file(1, LockMode::Exclusive), SECOND).await.unwrap();
        mount.stat(dir).await.unwrap();
        s.intercept(Verdict::Hold, move |it| it.from.node == node && it.method() == Submit::METHOD);
        assert_eq!(
            s.world.timeout(MILLI, mount.make(dir, &name("late"), Kind::File, 0)).await,
            None
        );
        s.world.pause(node);
        assert_eq!(s.world.held().len(), 1);
        Self { stage: s, session: session_of(s, node).await, locked, dir, leader }
    }

    /// From now on the other shard's leader hears nothing from the council. At level 9 its whole node does not.
    async fn deafen_leader(&self) {
        let (leader, node) = (self.leader, self.session.node);
        let is_whole_node = self.stage.map().await.level < Level(10);
        let is_map = move |it: &Envelope| match is_whole_node {
            true => it.to.role == Role::Council && it.from.node != leader,
            false => it.to.role == Role::Shard && it.method() == WatchMap::METHOD,
        };
        self.stage.intercept(Verdict::Drop, move |it| {
            it.to.node == leader && is_map(it) || it.from.node == node && it.to.role == Role::Shard
        });
    }

    /// The other shard's leader is deafened just before.
    async fn end(&self, how: End) {
        let (s, session, node) = (self.stage, self.session, self.session.node);
        let supervisor = || {
            s.world.resume(node);
            steal(s, node, Role::Mount)
        };
        match how {
            End::Silence => s.world.sleep(LEASE - 2 * SECOND).await,
            End::Recovery => return self.give_up().await,
            _ => {}
        }
        self.deafen_leader().await;
        match how {
            End::Silence | End::Recovery => {}
            End::Eviction => {
                s.world.resume(node);
                s.ask(Evict { session }).await.unwrap();
            }
            End::DeclaredDead => {
                while s.ask(DeclareDead { node }).await == Err(Denied::InTouch) {
                    s.world.sleep(50 * MILLI).await;
                }
            }
            End::Rejoin => {
                s.world.resume(node);
                s.restart(node);
            }
            End::CrashReport => _ = ask_all(&supervisor(), &ReportCrash { session }).await,
            End::Leave | End::Forgetting => {
                let leave = Leave { session, is_purged: true, holds_nothing: false };
                ask_all(&supervisor(), &leave).await;
            }
            End::Removal => {
                s.world.resume(node);
                s.ask(SetStanding { node, standing: Standing::Removed }).await.unwrap();
            }
        }
    }

    async fn give_up(&self) {
        let (s, lost) = (self.stage, [self.session.node]);
        s.world.kill(lost[0]);
        let recovery = s.recovery(&lost);
        let damage = recovery.assess().await.unwrap();
        self.deafen_leader().await;
        assert!(!s.map().await.has_expired(self.session));
        // The later steps wait for every survivor to have the map.
        let given_up = async {
            while s.map().await.nodes[&lost[0]].standing != Standing::Removed {
                s.world.sleep(10 * MILLI).await;
            }
        };
        race(recovery.carry_out(&damage), given_up).await;
        assert!(s.map().await.has_expired(self.session));
    }

    async fn take_lock(&self) {
        let heir = &self.stage.b;
        let handle = heir.open(self.locked, true).await.unwrap();
        heir.lock(handle, whole_file(2, LockMode::Exclusive), MINUTE).await.unwrap();
    }

    /// Delivers the change, and tells whether it was applied.
    async fn lands(&self) -> bool {
        let s = self.stage;
        s.world.inject(s.world.held()[0].clone());
        s.world.sleep(200 * MILLI).await;
        s.world.clear_filter();
        s.c.lookup(self.dir, &name("late")).await.unwrap().is_some()
    }
}

async fn hand_over_beside_a_deaf_shard(s: &Stage, how: End) {
    let scene = Scene::set(s, how).await;
    s.within(LEASE + CUT_OFF + 3 * SECOND, join(scene.end(how), scene.take_lock())).await;
    assert!(!scene.lands().await, "{how:?}: the change was applied after the lock had passed on");
}

macro_rules! no_change_follows_the_handover {
    ($($test:ident: $how:ident,)*) => {$(
        #[test]
        fn $test() {
            play(async |s| hand_over_beside_a_deaf_shard(s, End::$how).await);
        }
    )*};
}

no_change_follows_the_handover! {
    no_change_follows_the_handover_after_silence: Silence,
    no_change_follows_the_handover_after_an_eviction: Eviction,
    no_change_follows_the_handover_after_a_word_of_death: DeclaredDead,
    no_change_follows_the_handover_after_a_rejoin: Rejoin,
    no_change_follows_the_handover_after_a_crash_report: CrashReport,
    no_change_follows_the_handover_after_a_leave: Leave,
    no_change_follows_the_handover_after_a_transient_mounts_leave: Forgetting,
    no_change_follows_the_handover_after_a_removal: Removal,
    no_change_follows_the_handover_after_a_recovery: Recovery,
}

#[test]
fn nor_does_one_at_level_9_where_the_agents_speak_for_the_shards() {
    play_at(Level(9), async |s| hand_over_beside_a_deaf_shard(s, End::DeclaredDead).await);
}

#[test]
fn no_change_follows_the_return_of_a_removal() {
    play(async |s| {
        let scene = Scene::set(s, End::Silence).await;
        scene.end(End::Removal).await;
        assert!(!scene.lands().await);
    });
}

/// Each leader of the council lasts for less than the wait, and sessions keep ending.
#[test]
fn a_shard_that_never_answers_delays_a_handover_by_one_wait() {
    play(async |s| {
        let scene = Scene::set(s, End::Silence).await;
        scene.deafen_leader().await;
        s.mount(s.admit().await).stop().await;
        s.world.sleep(SECOND).await;
        scene.end(End::CrashReport).await;
        let mut handover = pin!(s.within(CUT_OFF + 4 * SECOND, scene.take_lock()));
        while s.world.timeout(3 * SECOND, &mut handover).await.is_none() {
            let leader = s.status().await.council_leader;
            s.world.pause_role(leader, Role::Council);
            s.mount(s.admit().await).stop().await;
            s.world.resume_role(leader, Role::Council);
        }
    });
}

/// The leader's node has been silent for as long as the mount, so the wait is over when the lease is.
#[test]
fn a_shard_that_is_cut_off_with_the_holder_adds_nothing_to_its_lease() {
    play(async |s| {
        let scene = Scene::set(s, End::Silence).await;
        let leader = scene.leader;
        s.intercept(Verdict::Drop, move |it| {
            let is_agent = |end: Address| (end.node, end.role) == (leader, Role::Council);
            is_agent(it.from) || is_agent(it.to)
        });
        s.within(LEASE + 3 * SECOND, scene.take_lock()).await;
        assert!(!scene.lands().await);
    });
}
