//! A slow link costs time, and never an error.

use baton_sim::{Mount, name};
use baton_wire::Ino;
use bytes::Bytes;
use futures::future::join_all;

use crate::script::{A, MINUTE, ROOT, play_once};

const MIB: u64 = 1 << 20;
const SIZE: u64 = 16 * MIB;
/// A whole chunk takes longer than any timeout.
const RATE: u64 = 200_000;

fn content() -> Bytes {
    (0..SIZE).map(|at| (at % 251) as u8).collect()
}

async fn save(mount: &Mount, written: impl FnOnce(Ino)) -> Ino {
    let ((ino, handle), content) = (mount.create(ROOT, &name("f"), 0).await.unwrap(), content());
    for at in (0..SIZE).step_by(MIB as usize) {
        let piece = content.slice(at as usize..(at + MIB) as usize);
        mount.write(ino, handle, at, piece).await.unwrap();
    }
    written(ino);
    mount.close(handle).await.unwrap();
    ino
}

async fn assert_whole(mount: &Mount, ino: Ino) {
    let (handle, content) = (mount.open(ino, false).await.unwrap(), content());
    for at in (0..SIZE).step_by(MIB as usize) {
        let piece = mount.read(handle, at, MIB as u32).await.unwrap();
        assert!(piece == content[at as usize..(at + MIB) as usize]);
    }
}

#[test]
fn a_large_file_is_written_over_a_slow_link_while_another_node_waits_for_it() {
    play_once(0, async |stage| {
        stage.world.throttle(A, RATE);
        stage.world.reset_counters();
        // This recalls the write token, which must not be seized from a writer that is moving.
        let look = |ino| {
            let other = stage.b.clone();
            stage.world.spawn(async move { _ = other.stat(ino).await });
        };
        let ino = stage.within(10 * MINUTE, save(&stage.a, look)).await;
        let sent = stage.world.counters().bytes;
        assert!(sent < 5 * SIZE, "{} MiB were sent", sent / MIB);
        assert_whole(&stage.b, ino).await;
    });
}

#[test]
fn a_large_file_is_read_over_a_slow_link() {
    play_once(0, async |stage| {
        let ino = save(&stage.b, drop).await;
        stage.world.throttle(A, RATE);
        stage.within(10 * MINUTE, assert_whole(&stage.a, ino)).await;
    });
}

/// These come from the shard, which answers at once. It is the answers that queue.
#[test]
fn many_small_files_are_read_at_once_over_a_slow_link() {
    play_once(0, async |stage| {
        let (mut files, content) = (Vec::new(), Bytes::from(vec![1; 15_000]));
        for number in 0..200 {
            let file = name(&number.to_string());
            files.push(stage.b.put(ROOT, &file, 0, content.clone()).await.unwrap());
        }
        stage.world.throttle(A, RATE);
        let reads = join_all(files.into_iter().map(|ino| stage.a.get(ino)));
        for read in stage.within(MINUTE, reads).await {
            assert!(read.unwrap() == content);
        }
    });
}
