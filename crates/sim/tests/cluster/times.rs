//! The times that a mount has shown for buffered writes are the ones that the file keeps.

use baton_sim::name;
use baton_wire::{
    Ino,
    fs::{SetAttr, SetTime, Timestamp},
    shard::Submit,
};
use baton_world::Verdict;

use crate::script::*;

/// Seconds by which the writer's clock is ahead.
const SKEWS: [i64; 5] = [0, 1, -1, 86_400, -86_400];

fn mode(mode: u16) -> SetAttr {
    SetAttr { mode: Some(mode), ..SetAttr::default() }
}

async fn times(mount: &baton_sim::Mount, ino: Ino) -> (Timestamp, Timestamp) {
    mount.stat(ino).await.map(|attr| (attr.ctime, attr.mtime)).unwrap()
}

#[test]
fn close_leaves_the_times_that_stat_has_shown() {
    for skew in SKEWS {
        play(async |s| {
            s.world.jump_wall_clock(A, skew);
            let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
            s.a.write(ino, handle, 0, text("x")).await.unwrap();
            let shown = times(&s.a, ino).await;
            s.world.sleep(100 * MILLI).await;
            s.a.close(handle).await.unwrap();
            assert_eq!([times(&s.a, ino).await, times(&s.b, ino).await], [shown; 2], "{skew}");
        });
    }
}

#[test]
fn each_change_among_buffered_writes_advances_the_ctime_and_no_commit_moves_it() {
    for skew in SKEWS {
        play(async |s| {
            s.world.jump_wall_clock(A, skew);
            let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
            let mut last = times(&s.a, ino).await.0;
            for (place, step) in "wwswmswMswmwswMwsttwwsWWmswuwsM".chars().enumerate() {
                let mtime = Some(SetTime::To(Timestamp::default()));
                match step {
                    'w' => s.a.write(ino, handle, 0, text("x")).await,
                    'W' => s.a.write(ino, handle, 0, big(1)).await,
                    'm' => s.a.set_attr(ino, mode(0o600)).await,
                    'M' => s.b.set_attr(ino, mode(0o640)).await,
                    't' => s.a.truncate(ino, place as u64).await,
                    'u' => s.a.set_attr(ino, SetAttr { mtime, ..SetAttr::default() }).await,
                    _ => s.a.sync(handle).await,
                }
                .unwrap();
                let now = times(&s.a, ino).await.0;
                let is_right = if step == 's' { now == last } else { now > last };
                assert!(is_right, "skew {skew}, step {place} ({step}): {last:?} to {now:?}");
                last = now;
            }
        });
    }
}

#[test]
fn a_commit_whose_answer_is_late_is_counted_once() {
    for skew in SKEWS {
        play(async |s| {
            s.world.jump_wall_clock(A, skew);
            let (ino, handle) = s.a.create(ROOT, &name("f"), 0).await.unwrap();
            s.a.write(ino, handle, 0, text("x")).await.unwrap();
            s.b.set_attr(ino, mode(0o600)).await.unwrap();
            let (before, shown) = (times(&s.b, ino).await, times(&s.a, ino).await);
            s.intercept(Verdict::Hold, |it| it.to.node == A && it.reply::<Submit>().is_some());
            s.world.sleep(SECOND).await;
            assert_eq!([times(&s.b, ino).await, times(&s.a, ino).await], [shown; 2], "{skew}");
            assert!(shown.0 > before.0, "the other mount saw the size change, but not the ctime");
            s.release();
            s.a.close(handle).await.unwrap();
            assert_eq!(times(&s.a, ino).await, shown, "{skew}");
        });
    }
}
