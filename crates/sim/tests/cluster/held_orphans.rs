//! Files that are open but unlinked take room under their quota, until they are closed.

use baton_sim::name;
use baton_wire::{Errno, Ino};

use crate::{
    quotas::BIG,
    script::{A, ROOT, SECOND, Stage, big, play},
};

async fn room_for_three(stage: &Stage) -> Ino {
    let top = stage.mkdir(ROOT, "top").await;
    stage.limit(top, Some(3 * BIG + 1), None).await;
    top
}

#[test]
fn temporary_files_share_the_room_and_each_close_gives_its_part_back_at_once() {
    play(async |stage| {
        let (top, mut handles) = (room_for_three(stage).await, Vec::new());
        for expected in [Ok(()), Ok(()), Ok(()), Err(Errno::DQUOT)] {
            let (ino, handle) = stage.a.create(top, &name("temporary"), 0).await.unwrap();
            stage.a.remove(top, &name("temporary"), false).await.unwrap();
            assert_eq!(stage.a.write(ino, handle, 0, big(1)).await.map(drop), expected);
            handles.push(handle);
        }
        let far = stage.mkdir_elsewhere(top, "far").await;
        for (handle, label) in handles.into_iter().zip(["a", "b", "c"]) {
            stage.save(ROOT, label).await.unwrap();
            assert_eq!(stage.shift(ROOT, label, far).await, Err(Errno::DQUOT));
            stage.a.close(handle).await.unwrap();
            stage.shift(ROOT, label, far).await.unwrap();
        }
        stage.check_counts().await;
    });
}

#[test]
fn files_that_are_deleted_while_open_count_under_any_leader_until_their_node_dies() {
    play(async |stage| {
        let top = room_for_three(stage).await;
        for _ in 0..3 {
            stage.a.open(stage.save(top, "old").await.unwrap(), false).await.unwrap();
            stage.b.remove(top, &name("old"), false).await.unwrap();
        }
        let save = async |label: &str| stage.b.put(top, &name(label), 0, big(1)).await.map(drop);
        for victim in [stage.leader_of(top).await, A] {
            stage.world.sleep(30 * SECOND).await;
            assert_eq!(save(&victim.to_string()).await, Err(Errno::DQUOT));
            stage.world.kill(victim);
        }
        stage.world.sleep(30 * SECOND).await;
        save("new").await.unwrap();
    });
}
