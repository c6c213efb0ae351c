//! A copied file's times, owner and mode are each durable when their call returns, though the file is still open.

use baton_client::Handle;
use baton_sim::{Job, name};
use baton_wire::{
    Ino,
    fs::{Attr, SetAttr, SetTime, Timestamp},
    timing::LEASE,
};

use crate::script::*;

const GROUP: u32 = 7;
const LONG_AGO: Timestamp = Timestamp { secs: 1000, nanos: 0 };

fn chmod(mode: u16) -> SetAttr {
    SetAttr { mode: Some(mode), ..SetAttr::default() }
}

/// What `tar` does to a file before its `chmod`.
async fn unpack(s: &Stage, called: &str) -> (Ino, Handle) {
    let (ino, handle) = s.a.create_without(0o077, ROOT, &name(called), 0).await.unwrap();
    s.a.write(ino, handle, 0, text("x")).await.unwrap();
    let mtime = Some(SetTime::To(LONG_AGO));
    s.a.set_attr(ino, SetAttr { mtime, ..SetAttr::default() }).await.unwrap();
    s.a.set_attr(ino, SetAttr { gid: Some(GROUP), ..SetAttr::default() }).await.unwrap();
    (ino, handle)
}

/// A mount that has just seen one file copied must take no shortcut with the next.
pub async fn unpack_second(s: &Stage) -> (Ino, Handle) {
    s.a.close(unpack(s, "first").await.1).await.unwrap();
    unpack(s, "second").await
}

fn assert_unpacked(attr: Attr) {
    assert_eq!((attr.size, attr.mtime, attr.gid), (1, LONG_AGO, GROUP));
}

#[test]
fn another_mount_sees_what_the_copier_has_shown() {
    for by_name in [false, true] {
        play(async |s| {
            let (ino, _) = unpack_second(s).await;
            let shown = s.a.stat(ino).await.unwrap();
            assert_unpacked(shown);
            if by_name {
                s.b.lookup(ROOT, &name("second")).await.unwrap();
                assert!(!s.a.client().has_unsaved_writes(ino));
            }
            let seen = s.b.stat(ino).await.unwrap();
            assert_unpacked(seen);
            assert_eq!(seen.ctime, shown.ctime);
        });
    }
}

#[test]
fn a_later_change_lands_last_whichever_mount_makes_it() {
    for is_own in [false, true] {
        play(async |s| {
            let (ino, handle) = unpack_second(s).await;
            let set = SetAttr { gid: Some(9), ..chmod(0o2700) };
            let mount = if is_own { &s.a } else { &s.b };
            mount
                .set_attr(ino, SetAttr { mode: set.mode.filter(|_| is_own), ..set })
                .await
                .unwrap();
            s.a.close(handle).await.unwrap();
            assert_eq!(s.c.stat(ino).await.unwrap().gid, 9);
        });
    }
}

#[test]
fn a_chmod_outlives_its_node() {
    play(async |s| {
        let (ino, _) = unpack_second(s).await;
        s.a.set_attr(ino, chmod(0o640)).await.unwrap();
        s.world.kill(A);
        let attr = s.within(3 * SECOND, s.b.stat(ino)).await.unwrap();
        assert_eq!(attr.mode, 0o640);
        assert_unpacked(attr);
    });
}

#[test]
fn they_outlast_a_reload_and_the_death_of_the_leader() {
    for is_reload in [false, true] {
        play(async |s| {
            let leader = s.leader_of(ROOT).await;
            let (ino, handle) = unpack_second(s).await;
            if is_reload {
                s.reload(A, SECOND).await
            } else {
                s.world.kill(leader)
            }
            assert_unpacked(s.b.stat(ino).await.unwrap());
            s.a.close(handle).await.unwrap();
        });
    }
}

#[test]
fn a_chmod_after_a_lost_lease_finds_the_group_and_time_that_were_set() {
    play(async |s| {
        let (ino, _) = unpack_second(s).await;
        s.world.pause(A);
        s.world.sleep(2 * LEASE).await;
        s.b.stat(ino).await.unwrap();
        s.world.resume(A);
        s.world.sleep(3 * SECOND).await;
        s.a.set_attr(ino, chmod(0o2750)).await.unwrap();
        assert_unpacked(s.b.stat(ino).await.unwrap());
    });
}

#[test]
fn they_outlive_their_node_and_nobody_waits_for_it() {
    play(async |s| {
        let (ino, _) = unpack_second(s).await;
        s.world.kill(A);
        assert_unpacked(s.within(3 * SECOND, s.b.stat(ino)).await.unwrap());
    });
}

#[test]
fn a_snapshot_has_them() {
    play(async |s| {
        unpack_second(s).await;
        assert_unpacked(s.picture(s.take("open").await).await["/second"].attr);
    });
}

#[test]
fn copies_are_coherent_in_all_weathers() {
    run_in_all_weathers(Job::Copies);
}
