//! `fsync` on one mount, of what has been written on another.

use baton_sim::Mount;
use baton_wire::{Errno, Ino};

use crate::script::*;

/// Writes through a descriptor that stays open, once the earlier opens no longer count as contention.
async fn leave_in_buffer(s: &Stage, writer: &Mount, ino: Ino) {
    let handle = writer.open(ino, true).await.unwrap();
    s.world.sleep(5 * SECOND).await;
    writer.write(ino, handle, 0, big(1)).await.unwrap();
    assert_eq!(s.c.stat(ino).await.unwrap().size, 0);
}

#[test]
fn an_fsync_saves_what_another_mount_has_buffered() {
    for writes in [false, true] {
        play(async |s| {
            let ino = s.quiet_file("f", text("")).await;
            let handle = s.b.open(ino, writes).await.unwrap();
            leave_in_buffer(s, &s.a, ino).await;
            s.b.sync(handle).await.unwrap();
            s.world.kill(A);
            assert_eq!(s.c.get(ino).await.unwrap(), big(1));
        });
    }
}

#[test]
fn it_waits_until_every_kernel_shows_that() {
    for is_own in [false, true] {
        play(async |s| {
            let ino = s.quiet_file("f", text("")).await;
            let handle = s.b.open(ino, false).await.unwrap();
            s.c.open(ino, false).await.unwrap();
            leave_in_buffer(s, &s.a, ino).await;
            if is_own { &s.b } else { &s.c }.stall_refreshes();
            assert_eq!(s.world.timeout(5 * SECOND, s.b.sync(handle)).await, None);
        });
    }
}

/// A refresh would drop the pages of a mapping at each `msync`.
#[test]
fn a_mounts_own_writes_cost_its_kernel_no_refresh() {
    play(async |s| {
        let ino = s.quiet_file("f", text("old")).await;
        let (handle, refreshes) = (s.a.open(ino, true).await.unwrap(), s.a.stall_refreshes());
        for _ in 0..20 {
            s.a.append(ino, handle, text("x")).await.unwrap();
            s.within(SECOND, s.a.sync(handle)).await.unwrap();
        }
        assert_eq!(refreshes.get(), 0);
    });
}

#[test]
fn a_write_token_that_has_passed_on_vouches_for_nothing() {
    play(async |s| {
        let ino = s.quiet_file("f", text("")).await;
        let stale = s.a.open(ino, true).await.unwrap();
        s.a.write(ino, stale, 0, text("old")).await.unwrap();
        s.a.sync(stale).await.unwrap();
        s.intercept(baton_world::Verdict::Drop, |it| (it.from.node == A) != (it.to.node == A));
        let writer = s.b.open(ino, true).await.unwrap();
        s.b.write(ino, writer, 0, big(1)).await.unwrap();
        assert_eq!(s.a.sync(stale).await, Err(Errno::IO));
    });
}
