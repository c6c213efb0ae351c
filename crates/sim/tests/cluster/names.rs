//! Names that are alike to a shard, and files that have lost theirs.

use baton_sim::name;
use baton_wire::{fs::Name, timing::ORPHAN_GRACE};

use crate::script::*;

/// An open bug: an entry's cookie is a hash with no key, and two entries cannot share one.
#[test]
fn two_names_with_one_hash_can_share_a_directory() {
    // After the start of XXH3's public secret, the next eight bytes count for nothing.
    let names: [&[u8]; 2] = [
        b"\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe00000001.beauty_pass.exr",
        b"\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe00000002.beauty_pass.exr",
    ];
    play_once(0, async |s| {
        for bytes in names {
            s.a.put(ROOT, &Name::new(bytes).unwrap(), 0, text("frame")).await.unwrap();
        }
        assert_eq!(s.b.list(ROOT).await.unwrap().len(), 2);
    });
}

#[test]
fn an_open_file_with_no_name_outlasts_a_long_absence_of_its_node() {
    play_once(0, async |s| {
        let ino = s.quiet_file("scene", big(1)).await;
        let handle = s.a.open(ino, false).await.unwrap();
        s.b.remove(ROOT, &name("scene"), false).await.unwrap();
        s.world.sleep(90 * SECOND).await;
        s.world.isolate(&[A]);
        s.world.sleep(ORPHAN_GRACE + MINUTE).await;
        s.world.heal();
        s.world.sleep(15 * SECOND).await;
        assert_eq!(s.a.read(handle, 0, 3).await, Ok(vec![1; 3]));
        s.world.sleep(ORPHAN_GRACE + MINUTE).await;
        assert!(s.b.stat(ino).await.is_ok(), "it went before its first keep-alive");
    });
}

#[test]
fn a_mount_that_has_left_keeps_no_orphan() {
    play_once(0, async |s| {
        let ino = s.quiet_file("scene", big(1)).await;
        s.a.open(ino, false).await.unwrap();
        s.b.remove(ROOT, &name("scene"), false).await.unwrap();
        s.world.sleep(10 * SECOND).await;
        s.a.stop().await;
        s.world.sleep(ORPHAN_GRACE + MINUTE).await;
        assert_eq!(s.b.get(ino).await, Err(baton_wire::Errno::STALE));
    });
}

#[test]
fn an_open_file_outlasts_an_absence_during_which_it_is_unlinked() {
    unlink_during_an_absence(3 * MINUTE, false);
}

/// No keep-alive has named the file yet.
#[test]
fn a_file_that_was_opened_just_before_an_absence_outlasts_it() {
    unlink_during_an_absence(SECOND, false);
}

#[test]
fn an_open_file_outlasts_an_absence_during_which_its_shard_changes_its_leader() {
    unlink_during_an_absence(3 * MINUTE, true);
}

/// An open bug: its mount had no time to name the file.
#[test]
fn a_file_that_was_opened_as_an_absence_began_outlasts_it() {
    unlink_during_an_absence(MILLI, false);
}

#[test]
fn a_dead_mount_keeps_no_room_for_a_file_that_it_had_closed() {
    play_once(0, async |s| {
        let ino = s.quiet_file("scene", big(1)).await;
        let handle = s.a.open(ino, false).await.unwrap();
        s.world.sleep(3 * MINUTE).await;
        s.a.close(handle).await.unwrap();
        s.world.sleep(15 * SECOND).await;
        s.world.kill(A);
        s.b.remove(ROOT, &name("scene"), false).await.unwrap();
        s.world.sleep(ORPHAN_GRACE + MINUTE).await;
        assert_eq!(s.b.get(ino).await, Err(baton_wire::Errno::STALE));
    });
}

fn unlink_during_an_absence(open_for: std::time::Duration, kills_leader: bool) {
    play_once(0, async |s| {
        let ino = s.quiet_file("scene", big(1)).await;
        let handle = s.a.open(ino, false).await.unwrap();
        s.world.sleep(open_for).await;
        s.world.isolate(&[A]);
        s.b.remove(ROOT, &name("scene"), false).await.unwrap();
        if kills_leader {
            s.world.sleep(MINUTE).await;
            s.world.kill(s.leader_of(ino).await);
        }
        s.world.sleep(ORPHAN_GRACE + MINUTE).await;
        s.world.heal();
        s.world.sleep(15 * SECOND).await;
        assert_eq!(s.a.read(handle, 0, 3).await, Ok(vec![1; 3]));
    });
}

#[test]
fn a_file_that_only_the_kernel_holds_outlasts_frequent_reloads() {
    play_once(0, async |s| {
        let ino = s.quiet_file("scene", big(1)).await;
        s.a.stat(ino).await.unwrap();
        s.a.hold_by_path(ino);
        s.b.remove(ROOT, &name("scene"), false).await.unwrap();
        for _ in 0..12 {
            s.world.sleep(84 * SECOND).await;
            s.reload(A, SECOND / 4).await;
        }
        s.a.stat(ino).await.unwrap();
    });
}
