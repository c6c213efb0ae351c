//! Truncating a file of more extents than one entry removes.

use baton_wire::{
    Ino,
    fs::{Data, Extent, Kind, SetAttr},
    shard::{Change, Query},
};

use crate::farm::{Farm, Mount, ROOT, ms, script_with};

const EXTENTS: u64 = 4000;

fn in_small_steps(body: impl AsyncFnOnce(Farm)) {
    script_with(baton_shard::Config { cut_max: 4, ..Default::default() }, body);
}

/// Makes a file that has every second byte.
async fn riddled(mount: &Mount) -> Ino {
    let ino = mount.make(ROOT, "riddled", Kind::File).await.unwrap();
    let extents = (0..EXTENTS).map(|n| Extent { offset: 2 * n, data: Data::Inline("x".into()) });
    let (extents, mtime) = (extents.collect(), Default::default());
    let write = Change::Write {
        ino,
        extents,
        mtime,
        times: None,
        token: None,
        release: false,
        strip: Default::default(),
        claim: None,
    };
    mount.submit(ino, write).await.unwrap();
    ino
}

async fn truncate(mount: Mount, ino: Ino, size: u64) {
    let set = SetAttr { size: Some(size), ..SetAttr::default() };
    mount.submit(ino, Change::SetAttr { ino, set }).await.unwrap();
}

#[test]
fn a_large_truncation_holds_up_its_own_file_and_no_other() {
    in_small_steps(async |farm| {
        let (mount, other) = (farm.mount().await, farm.mount().await);
        let ino = riddled(&mount).await;
        let truncation = farm.background(truncate(mount, ino, 10));
        farm.sleep(ms(20)).await;
        other.make(ROOT, "another", Kind::File).await.unwrap();
        assert!(!truncation.is_done());
        let attr = other.stat(ino).await.unwrap();
        assert_eq!((attr.size, attr.allocated), (10, 5));
        truncation.result().await;
    });
}

#[test]
fn no_old_byte_comes_back_when_the_leader_dies_during_a_truncation() {
    in_small_steps(async |farm| {
        let (mount, other) = (farm.mount().await, farm.mount().await);
        let ino = riddled(&mount).await;
        let truncation = farm.background(truncate(mount, ino, 0));
        farm.sleep(ms(20)).await;
        assert!(!truncation.is_done());
        farm.power_cut(other.leader(ino.shard()));
        other
            .submit(
                ino,
                Change::Grow { ino, size: 2 * EXTENTS, strip: Default::default(), from: 0 },
            )
            .await
            .unwrap();
        let answer = other.ask(ino, Query::Read { ino, offset: 0, len: u64::MAX }).await;
        let view = &answer.facts.views[0];
        assert_eq!((view.attr.size, view.attr.allocated), (2 * EXTENTS, 0));
        assert_eq!(view.layout.as_ref().unwrap().extents, []);
        truncation.result().await;
    });
}
