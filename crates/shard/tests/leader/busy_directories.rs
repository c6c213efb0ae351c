//! Hundreds of mounts that write and rename frames in one directory.

use std::cell::Cell;

use baton_wire::{
    Ino,
    fs::{Kind, RenameMode},
    token::{Recall, Token},
};
use baton_world::Verdict;
use futures::future::{join, join_all};

use crate::{allocations::allocated_during, farm::*};

async fn crowd(farm: &Farm, size: usize) -> Vec<Mount> {
    join_all((0..size).map(|_| farm.mount())).await
}

async fn publish_frame(mount: &Mount, number: usize) -> Ino {
    let [draft, frame] = ["draft", "frame"].map(|it| format!("{it}-{}-{number}", mount.session));
    let ino = mount.make(ROOT, &draft, Kind::File).await.unwrap();
    mount.rename((ROOT, &draft), (ROOT, &frame), RenameMode::Replace).await.unwrap();
    ino
}

/// As after a change of leader, no mount has a token for the directory's permissions.
#[test]
fn the_work_for_a_crowd_that_comes_at_once_grows_only_with_its_size() {
    for is_looked_at in [false, true] {
        let work = [100, 400].map(|size| {
            let work = Cell::new(0);
            script(async |farm| {
                let mounts = crowd(&farm, size).await;
                let render = async |mount: &Mount| {
                    for number in 0..4 {
                        publish_frame(mount, number).await;
                        if is_looked_at {
                            mount.stat(ROOT).await.unwrap();
                        }
                    }
                };
                work.set(
                    allocated_during(async { _ = join_all(mounts.iter().map(render)).await }).await,
                );
            });
            work.get()
        });
        assert!(work[1] < 5 * work[0], "four times the mounts took {work:?}");
    }
}

#[test]
fn its_times_are_not_shown_while_one_mount_in_a_crowd_is_ahead() {
    script(async |farm| {
        let (mounts, viewers) = (crowd(&farm, 100).await, crowd(&farm, 50).await);
        join_all(mounts.iter().map(|it| publish_frame(it, 0))).await;
        let mut frames = Vec::new();
        for mount in &mounts {
            mount.catches_up.set(false);
            frames.push(publish_frame(mount, 1).await);
        }
        mounts[50].returns_tokens.set(false);
        let look = |viewer: Mount| farm.background(async move { viewer.stat(ROOT).await });
        let looks = Vec::from_iter(viewers.into_iter().map(look));
        farm.sleep(ms(1000)).await;
        assert!(looks.iter().all(|it| !it.is_done()));
        mounts[50].returns_tokens.set(true);
        assert!(
            join_all(looks.into_iter().map(Background::result)).await.iter().all(Result::is_ok)
        );
        for (mount, frame) in mounts.iter().zip(frames) {
            assert!(mount.recalled.borrow().contains(&Token::Inode(frame)));
        }
    });
}

#[test]
fn a_crowd_that_never_rests_does_not_keep_a_viewer_waiting() {
    script(async |farm| {
        let (mounts, viewer) = (crowd(&farm, 200).await, farm.mount().await);
        let is_over = Cell::new(false);
        let render = async |mount: &Mount| {
            for number in (0..).take_while(|_| !is_over.get()) {
                publish_frame(mount, number).await;
            }
        };
        let look = async {
            for _ in 0..5 {
                farm.sleep(ms(10)).await;
                let (_, took) = farm.timed(viewer.stat(ROOT)).await;
                assert!(took < ms(300), "{took:?}");
            }
            is_over.set(true);
        };
        join(join_all(mounts.iter().map(render)), look).await;
    });
}

/// farm-3. With hundreds of mounts, somebody is always looking.
#[test]
fn changes_go_on_while_a_viewer_waits_for_one_mount() {
    for lists in [false, true] {
        script(async |farm| {
            let (mounts, viewer) = (crowd(&farm, 50).await, farm.mount().await);
            join_all(mounts.iter().map(|it| publish_frame(it, 0))).await;
            for mount in &mounts {
                mount.catches_up.set(false);
                publish_frame(mount, 1).await;
            }
            mounts[0].returns_tokens.set(false);
            let look = farm.background(async move {
                match lists {
                    true => viewer.list(ROOT).await.len(),
                    false => viewer.stat(ROOT).await.map_or(0, |_| 1),
                }
            });
            farm.sleep(ms(10)).await;
            for mount in &mounts[2..20] {
                let (_, took) = farm.timed(publish_frame(mount, 2)).await;
                assert!(took < ms(50), "{took:?}");
                farm.sleep(ms(50)).await;
            }
            assert!(!look.is_done());
            mounts[0].returns_tokens.set(true);
            assert!(look.result().await > 0);
        });
    }
}

#[test]
fn a_viewer_is_answered_though_no_round_of_recalls_ends_within_a_hold() {
    script(async |farm| {
        let (mounts, viewer) = (crowd(&farm, 50).await, farm.mount().await);
        farm.set_filter(|packet| match packet.request::<Recall>() {
            Some(_) => Verdict::Delay(ms(310)),
            None => Verdict::Pass,
        });
        let is_over = Cell::new(false);
        let render = async |mount: &Mount| {
            mount.catches_up.set(false);
            for number in (0..).take_while(|_| !is_over.get()) {
                publish_frame(mount, number).await;
                farm.sleep(ms(100)).await;
            }
        };
        let look = async {
            farm.sleep(ms(3000)).await;
            farm.timeout(ms(3000), viewer.stat(ROOT)).await.unwrap().unwrap();
            is_over.set(true);
        };
        join(join_all(mounts.iter().map(render)), look).await;
    });
}
