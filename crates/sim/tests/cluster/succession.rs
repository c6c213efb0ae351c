//! A node that leads a shard goes, and its mount's window is still open.

use baton_sim::{Mount, name};
use baton_wire::{Errno, Ino, NodeId, Role, fs::RenameMode, timing::WINDOW};

use crate::script::*;

/// A directory and a manifest that every mount has been using, the leader's own included.
struct Farm {
    leader: NodeId,
    manifest: Ino,
}

impl Farm {
    async fn new(s: &Stage) -> Self {
        let manifest = s.quiet_file("manifest", text("")).await;
        let farm = Self { leader: s.leader_of(ROOT).await, manifest };
        for (round, mount) in [&s.mount(farm.leader), &s.a, &s.b].repeat(3).into_iter().enumerate()
        {
            farm.task(mount, &format!("frame-{round}")).await.unwrap();
            s.world.sleep(250 * MILLI).await;
        }
        farm.task(&s.mount(farm.leader), "last").await.unwrap();
        farm
    }

    async fn task(&self, mount: &Mount, frame: &str) -> Result<(), Errno> {
        let (temporary, frame) = (name(&format!("{frame}.tmp")), name(frame));
        mount.lookup(ROOT, &temporary).await?;
        mount.put(ROOT, &temporary, 0, text("pixels")).await?;
        mount.lookup(ROOT, &temporary).await?;
        mount.rename((ROOT, &temporary), (ROOT, &frame), RenameMode::Replace).await?;
        mount.lookup(ROOT, &name("manifest")).await?;
        let handle = mount.open(self.manifest, true).await?;
        mount.append(self.manifest, handle, text("x")).await?;
        mount.close(handle).await
    }
}

#[test]
fn work_on_contended_things_goes_on_as_soon_as_there_is_a_leader() {
    play(async |s| {
        let farm = Farm::new(s).await;
        s.world.kill(farm.leader);
        let work = async {
            farm.task(&s.a, "next").await?;
            s.b.remove(ROOT, &name("frame-8"), false).await
        };
        s.within(300 * MILLI, work).await.unwrap();
    });
}

#[test]
fn a_silent_death_is_noticed_soon_even_by_a_shard_that_has_long_been_idle() {
    play(async |s| {
        let ino = s.quiet_file("f", text("old")).await;
        s.world.sleep(20 * SECOND).await;
        let leader = s.leader_of(ROOT).await;
        s.world.pause_role(leader, Role::Shard);
        assert_eq!(s.within(500 * MILLI, s.b.get(ino)).await.unwrap(), b"old");
    });
}

#[test]
fn what_has_just_been_written_elsewhere_can_be_read_at_once() {
    play(async |s| {
        let ino = s.quiet_file("texture", text("old")).await;
        let leader = s.leader_of(ROOT).await;
        s.mount(leader).get(ino).await.unwrap();
        s.a.truncate(ino, 1).await.unwrap();
        s.world.kill(leader);
        assert_eq!(s.within(300 * MILLI, s.b.get(ino)).await.unwrap(), b"o");
    });
}

/// The old leader is alive, and neither it nor its mount knows that it has been replaced.
#[test]
fn the_straggler_is_shown_nothing_old_by_its_own_leader() {
    play(async |s| {
        let farm = Farm::new(s).await;
        let (straggler, next) = (s.mount(farm.leader), name("next"));
        let look =
            async || (straggler.lookup(ROOT, &next).await, straggler.stat(farm.manifest).await);
        assert_eq!(look().await.0, Ok(None));
        s.world.pause(farm.leader);
        s.world.isolate(&[farm.leader]);
        s.within(WINDOW - 500 * MILLI, farm.task(&s.a, "next")).await.unwrap();
        s.world.resume(farm.leader);
        assert_eq!(s.world.timeout(SECOND, straggler.lookup(ROOT, &next)).await, None);
        assert_eq!(s.world.timeout(MILLI, straggler.stat(farm.manifest)).await, None);
    });
}

#[test]
fn what_the_straggler_has_been_let_to_cache_waits_for_its_window() {
    play(async |s| {
        let farm = Farm::new(s).await;
        let (straggler, frame) = (s.mount(farm.leader), name("frame-8"));
        straggler.list(ROOT).await.unwrap();
        let ino = straggler.lookup(ROOT, &frame).await.unwrap().unwrap();
        straggler.stat(ino).await.unwrap();
        s.world.pause(farm.leader);
        assert_eq!(straggler.lookup(ROOT, &frame).await, Ok(Some(ino)), "the kernel answers alone");
        s.b.remove(ROOT, &frame, false).await.unwrap();
        assert_eq!(s.world.timeout(MILLI, straggler.lookup(ROOT, &frame)).await, None);
        assert_eq!(s.world.timeout(MILLI, straggler.stat(ino)).await, None);
    });
}

#[test]
fn a_second_straggler_is_waited_for() {
    play(async |s| {
        let farm = Farm::new(s).await;
        let frame = name("frame-8");
        let ino = s.a.lookup(ROOT, &frame).await.unwrap();
        s.world.pause(A);
        s.world.kill(farm.leader);
        assert_eq!(s.a.lookup(ROOT, &frame).await, Ok(ino), "the kernel answers alone");
        s.b.remove(ROOT, &frame, false).await.unwrap();
        assert_eq!(s.world.timeout(MILLI, s.a.lookup(ROOT, &frame)).await, None);
    });
}

/// Its kernel would take the old size for the offset of its next append.
#[test]
fn a_file_that_the_straggler_has_open_only_for_writing_waits_for_its_window() {
    play(async |s| {
        let Farm { leader, manifest } = Farm::new(s).await;
        s.mount(leader).open(manifest, true).await.unwrap();
        let handle = s.a.open(manifest, true).await.unwrap();
        s.a.append(manifest, handle, text("x")).await.unwrap();
        s.world.sleep(250 * MILLI).await;
        s.world.pause(leader);
        let mut work = std::pin::pin!(async {
            s.a.append(manifest, handle, text("x")).await?;
            s.a.close(handle).await
        });
        assert_eq!(s.world.timeout(WINDOW / 2, &mut work).await, None);
        work.await.unwrap();
    });
}

/// An append may take the kernel's size before a reload, and be served after it.
#[test]
fn an_end_that_the_straggler_has_missed_is_still_refused_after_a_reload() {
    play(async |s| {
        let Farm { leader, manifest } = Farm::new(s).await;
        s.world.sleep(250 * MILLI).await;
        let append = async |mount: &Mount| {
            let handle = mount.open(manifest, true).await.unwrap();
            let offset = mount.append(manifest, handle, text("x")).await.unwrap();
            mount.close_duplicate(handle).await.unwrap();
            offset + 1
        };
        let straggler = s.mount(leader);
        let old_end = append(&straggler).await;
        s.world.pause(leader);
        let new_end = s.within(WINDOW - 500 * MILLI, append(&s.a)).await;
        s.world.resume(leader);
        s.reload(leader, MILLI).await;
        assert_eq!(straggler.refuses_end(manifest, old_end).await, Ok(true));
        assert_eq!(straggler.refuses_end(manifest, new_end).await, Ok(false));
    });
}
