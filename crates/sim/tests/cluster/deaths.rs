//! Deaths that somebody can vouch for: a supervisor, or an operator.

use std::time::Duration;

use baton_sim::name;
use baton_wire::{
    Ino, NodeId, Role,
    admin::{DeclareDead, Denied, Safety},
    council::ReportCrash,
    fs::LockMode,
    timing::WINDOW,
};

use crate::{
    script::*,
    trust::{ask_all, council_refuses, session_of, steal},
};

/// `A` has read the first file, and has a lock on the second.
async fn files_of_a(s: &Stage) -> (Ino, Ino) {
    let (scene, locked) =
        (s.quiet_file("scene", text("old")).await, s.quiet_file("f", text("")).await);
    s.a.get(scene).await.unwrap();
    let holder = s.a.open(locked, true).await.unwrap();
    s.a.lock(holder, whole_file(1, LockMode::Exclusive), SECOND).await.unwrap();
    (scene, locked)
}

async fn take_over(s: &Stage, (scene, locked): (Ino, Ino)) {
    s.b.truncate(scene, 0).await.unwrap();
    let rival = s.b.open(locked, true).await.unwrap();
    s.b.lock(rival, whole_file(2, LockMode::Exclusive), MINUTE).await.unwrap();
}

/// As `baton evict --dead` does.
async fn declare_dead(s: &Stage, node: NodeId) {
    while s.ask(DeclareDead { node }).await == Err(Denied::InTouch) {
        s.world.sleep(50 * MILLI).await;
    }
}

#[test]
fn nobody_waits_for_a_mount_whose_crash_has_been_reported() {
    play(async |s| {
        let (files, session) = (files_of_a(s).await, session_of(s, A).await);
        let supervisor = steal(s, A, Role::Mount);
        ask_all(&supervisor, &ReportCrash { session }).await;
        s.within(300 * MILLI, take_over(s, files)).await;
        assert!(!s.map().await.sessions[&A].has_left, "its read-only handles are still open");
    });
}

#[test]
fn a_report_ends_neither_another_nodes_session_nor_a_later_one() {
    play(async |s| {
        let (first, others) = (session_of(s, A).await, session_of(s, NodeId(6)).await);
        s.restart(A);
        s.world.sleep(5 * SECOND).await;
        let scene = s.quiet_file("scene", text("old")).await;
        s.mount(A).get(scene).await.unwrap();
        let supervisor = steal(s, A, Role::Mount);
        assert!(council_refuses(&supervisor, ReportCrash { session: others }).await);
        ask_all(&supervisor, &ReportCrash { session: first }).await;
        assert_eq!(s.expiries().await, 1);
        assert_eq!(s.world.timeout(SECOND, s.b.truncate(scene, 0)).await, None);
    });
}

#[test]
fn a_word_of_death_spares_the_lease_but_not_the_window() {
    play(async |s| {
        let files = files_of_a(s).await;
        assert_eq!(s.ask(DeclareDead { node: A }).await, Err(Denied::InTouch));
        assert_eq!(s.ask(DeclareDead { node: NodeId(77) }).await, Err(Denied::Unknown));
        // The word is wrong: it is only cut off, and serves from its cache until its window ends.
        s.world.isolate(&[A]);
        let began = s.world.now();
        futures::future::join(declare_dead(s, A), take_over(s, files)).await;
        let took = s.world.now() - began;
        assert!((WINDOW - 400 * MILLI..Duration::from_millis(2500)).contains(&took), "{took:?}");
        assert_eq!(s.world.timeout(100 * MILLI, s.a.stat(files.0)).await, None);
    });
}

#[test]
fn what_a_dead_machine_stored_is_rebuilt_at_once() {
    play(async |s| {
        let victim = s.add(Some("spare".into()));
        s.world.sleep(2 * MINUTE).await;
        let ino = s.mount(victim).put(ROOT, &name("frame"), 0, big(1)).await.unwrap();
        let holds_trios = async || {
            let map = s.map().await;
            map.trios.values().flat_map(|it| &it.members).any(|it| it.node == victim)
        };
        assert!(holds_trios().await);
        s.world.power_cut(victim);
        s.within(3 * SECOND, async {
            declare_dead(s, victim).await;
            while holds_trios().await {
                s.world.sleep(50 * MILLI).await;
            }
        })
        .await;
        s.within(20 * SECOND, s.until(|status| status.safety == Safety::Safe)).await;
        assert_eq!(s.b.get(ino).await.unwrap(), big(1));
    });
}
