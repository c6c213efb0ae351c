//! The operations that the table has a row for. Their caller owns none of the directories.

use std::time::Duration;

use baton_sim::{Mount, name};
use baton_wire::{
    Errno, Ino, ShardId,
    fs::{INLINE_MAX, Kind, Lock, LockFamily, LockMode, RenameMode, SetAttr, SetTime, Timestamp},
    token::Lasting,
};
use bytes::Bytes;
use futures::future::try_join_all;

use crate::meter::Meter;

const MINUTE: Duration = Duration::from_secs(60);
/// After this, what has changed may be cached again.
const SETTLE: Duration = Duration::from_secs(5);
/// How often each mount repeats a contended operation.
const TURNS: usize = 4;

/// Neither has the root.
const NEAR: ShardId = ShardId(2);
const FAR: ShardId = ShardId(3);

type Outcome<T = ()> = Result<T, Errno>;

fn inline() -> Bytes {
    Bytes::from_static(b"x")
}

fn chunk() -> Bytes {
    vec![1; 40_000].into()
}

fn whole_file(mode: LockMode) -> Lock {
    Lock { family: LockFamily::Range, owner: 1, pid: 1, mode, start: 0, end: u64::MAX }
}

pub async fn measure_all(meter: &Meter) -> Outcome {
    let open_to_all = SetAttr { mode: Some(0o777), ..SetAttr::default() };
    meter.mounts[2].set_attr(Ino::ROOT, open_to_all).await?;
    // The groups must have begun to doze.
    meter.cluster.world.sleep(MINUTE / 3).await;
    meter.measure_idling("a minute of idling", MINUTE).await;
    warm_up(meter).await?;
    one_mount(meter).await?;
    readers_and_storms(meter).await?;
    writers(meter).await?;
    lone_programs(meter).await
}

/// Gets past the costs of a new cluster. A store's first chunk takes a sync for the name of a segment,
/// a short log takes one whenever it grows, and numbers below 128 take a byte less.
async fn warm_up(meter: &Meter) -> Outcome {
    for shard in [NEAR, FAR] {
        let dir = meter.new_directory(&format!("warm-{shard}"), shard).await?;
        for file in 0..200 {
            let data = if file < 10 { vec![1; 100_000] } else { vec![1; 4000] };
            meter.mounts[2].put(dir, &name(&file.to_string()), 0, data.into()).await?;
        }
    }
    // For the checkpoint that frees the logs.
    meter.cluster.world.sleep(MINUTE).await;
    Ok(())
}

impl Meter {
    /// Directories land on any shard, and the length of their numbers on the wire depends on which.
    async fn new_directory(&self, called: &str, shard: ShardId) -> Outcome<Ino> {
        for attempt in 0..1000 {
            let called = name(&format!("{called}-{attempt}"));
            let dir = self.mounts[2].make(Ino::ROOT, &called, Kind::Dir, 0).await?;
            if dir.shard() == shard {
                return Ok(dir);
            }
        }
        panic!("no directory lands on shard {shard}");
    }

    /// Has every mount do this at once. It is told its place among them.
    async fn everywhere<T>(&self, work: impl AsyncFn(&Mount, usize) -> Outcome<T>) -> Outcome {
        let all = self.mounts.iter().enumerate().map(|(place, mount)| work(mount, place));
        try_join_all(all).await.map(drop)
    }
}

async fn one_mount(meter: &Meter) -> Outcome {
    let [a, b, c, ..] = &meter.mounts[..] else { panic!("too few mounts") };
    let (f, g, replace) = (name("f"), name("g"), RenameMode::Replace);
    let dir = meter.new_directory("alone", NEAR).await?;
    meter.measure("first lookup", a.lookup(dir, &f)).await?;
    meter.measure("cached absence", a.lookup(dir, &g)).await?;
    let (ino, handle) = meter.measure("create", a.create(dir, &f, 0)).await?;
    meter.measure("buffered write", a.write(ino, handle, 0, inline())).await?;
    let set = SetAttr { mtime: Some(SetTime::To(Timestamp::default())), ..SetAttr::default() };
    meter.measure("set the mtime of buffered writes", a.set_attr(ino, set)).await?;
    let attr = b.stat(ino).await?;
    assert_eq!((attr.size, attr.mtime), (1, Timestamp::default()));
    a.close(handle).await?;
    let (s, l) = (name("s"), name("l"));
    let small = meter.measure("create, write inline, close", a.put(dir, &s, 0, inline())).await?;
    let large = meter.measure("create, write a chunk, close", a.put(dir, &l, 0, chunk())).await?;
    meter.measure("rename", a.rename((dir, &f), (dir, &g), replace)).await?;
    meter.measure("first read, inline", b.get(small)).await?;
    meter.measure("first read, chunk", b.get(large)).await?;
    meter.measure("cached read", b.get(large)).await?;
    meter.measure("cached stat", b.stat(large)).await?;
    meter.measure("truncate what another caches", a.truncate(large, 1)).await?;
    let handle = a.open(ino, true).await?;
    meter.measure("append", a.append(ino, handle, inline())).await?;
    meter.measure("lock", a.lock(handle, whole_file(LockMode::Exclusive), MINUTE)).await?;
    meter.measure("unlock", a.lock(handle, whole_file(LockMode::Unlock), MINUTE)).await?;
    a.close(handle).await?;
    meter.measure("unlink", a.remove(dir, &g, false)).await?;
    let far = meter.new_directory("far", FAR).await?;
    a.put(dir, &f, 0, inline()).await?;
    a.permissions(far).await?;
    meter.measure("rename across shards", a.rename((dir, &f), (far, &g), replace)).await?;
    let unseen = meter.new_directory("unseen", NEAR).await?;
    c.put(unseen, &g, 0, inline()).await?;
    meter.cluster.world.sleep(SETTLE).await;
    let walk = async { b.permissions(unseen).await.and(b.lookup(unseen, &g).await) };
    meter.measure("first walk through a directory", walk).await?;
    let full = a.put(dir, &f, 0, vec![1; INLINE_MAX].into()).await?;
    let chmod = SetAttr { mode: Some(0o600), ..SetAttr::default() };
    meter.measure("chmod 16 KiB that are inline", a.set_attr(full, chmod)).await?;
    meter.measure("rename them", a.rename((dir, &f), (dir, &g), replace)).await?;
    meter.measure("read them after that", a.get(full)).await?;
    meter.measure("unlink them", a.remove(dir, &g, false)).await
}

async fn readers_and_storms(meter: &Meter) -> Outcome {
    let (artist, scene, draft) = (&meter.mounts[0], name("scene"), name("draft"));
    let dir = meter.new_directory("assets", NEAR).await?;
    let ino = artist.put(dir, &scene, 0, chunk()).await?;
    let all_read = async || {
        let read = async |mount: &Mount, _| {
            mount.get(mount.lookup(dir, &scene).await?.ok_or(Errno::NOENT)?).await
        };
        meter.everywhere(read).await
    };
    let settle = async || meter.cluster.world.sleep(SETTLE).await;
    settle().await;
    meter.measure("all look up and read a new file", all_read()).await?;
    meter.measure("all read it again", all_read()).await?;
    let chmod = SetAttr { mode: Some(0o666), ..SetAttr::default() };
    meter.measure("storm: chmod what all cache", artist.set_attr(ino, chmod)).await?;
    settle().await;
    meter.measure("all read it after that", all_read()).await?;
    meter.measure("storm: announce a new owner", artist.announce(ino, Lasting::Owner)).await?;
    let overwrite = async {
        let handle = artist.open(ino, true).await?;
        artist.write(ino, handle, 0, chunk()).await?;
        artist.close(handle).await
    };
    meter.measure("storm: overwrite what all cache", overwrite).await?;
    settle().await;
    all_read().await?;
    let publish = async {
        artist.put(dir, &draft, 0, chunk()).await?;
        artist.rename((dir, &draft), (dir, &scene), RenameMode::Replace).await
    };
    meter.measure("storm: publish over what all cache", publish).await.map(drop)
}

async fn writers(meter: &Meter) -> Outcome {
    let first = &meter.mounts[0];
    let (frames, logs) =
        (meter.new_directory("frames", NEAR).await?, meter.new_directory("logs", NEAR).await?);
    let deliver = async |mount: &Mount, stem: String| {
        let (draft, frame) = (name(&format!("{stem}.tmp")), name(&stem));
        mount.lookup(frames, &draft).await?;
        // Chunks would go to stores that are chosen at random, and share their syncs by chance.
        mount.put(frames, &draft, 0, inline()).await?;
        mount.rename((frames, &draft), (frames, &frame), RenameMode::Replace).await
    };
    let deliver_first = async |mount: &Mount, place| deliver(mount, format!("{place}")).await;
    meter.measure("all deliver a file to one directory", meter.everywhere(deliver_first)).await?;
    let deliver_more = async |mount: &Mount, place| {
        for turn in 0..TURNS {
            deliver(mount, format!("{place}-{turn}")).await?;
        }
        Ok(())
    };
    let operation = format!("all deliver {TURNS} more to that busy directory");
    meter.measure(&operation, meter.everywhere(deliver_more)).await?;

    let log = first.put(logs, &name("manifest"), 0, inline()).await?;
    let append = async |mount: &Mount, _| {
        for _ in 0..TURNS {
            let handle = mount.open(log, true).await?;
            mount.append(log, handle, inline()).await?;
            mount.close(handle).await?;
        }
        Ok(())
    };
    let operation = format!("all open, append to and close one file {TURNS} times");
    meter.measure(&operation, meter.everywhere(append)).await?;
    assert_eq!(first.get(log).await?.len(), 1 + TURNS * meter.mounts.len());

    let record = async |mount: &Mount| {
        let log = mount.lookup(logs, &name("manifest")).await?.ok_or(Errno::NOENT)?;
        mount.permissions(log).await?;
        let handle = mount.open(log, true).await?;
        mount.append_at_end(log, handle, inline()).await?;
        mount.sync(handle).await?;
        mount.close(handle).await
    };
    let take_turns = async {
        for mount in meter.mounts[..4].iter().cycle().take(8) {
            record(mount).await?;
            // For the release, which nobody waits for.
            meter.cluster.world.sleep(Duration::from_millis(3)).await;
        }
        Outcome::Ok(())
    };
    meter.measure_roughly("8 turns to find, append to and sync a log", take_turns).await?;

    let counter = first.put(logs, &name("counter"), 0, vec![0].into()).await?;
    let increment = async |mount: &Mount, _| {
        let handle = mount.open(counter, true).await?;
        mount.lock(handle, whole_file(LockMode::Exclusive), MINUTE).await?;
        let value = mount.read(handle, 0, 1).await?[0];
        mount.write(counter, handle, 0, vec![value + 1].into()).await?;
        mount.lock(handle, whole_file(LockMode::Unlock), MINUTE).await?;
        mount.close(handle).await
    };
    let increments = meter.everywhere(increment);
    meter.measure_roughly("all increment a counter under one lock", increments).await?;
    assert_eq!(first.get(counter).await?, [meter.mounts.len() as u8]);
    Ok(())
}

/// Programs that have their files to themselves, or only read them, once they are under way.
async fn lone_programs(meter: &Meter) -> Outcome {
    let (mount, dir) = (&meter.mounts[0], meter.new_directory("copies", NEAR).await?);
    let copy = async |called| {
        let (ino, handle) = mount.create_without(0o077, dir, &name(called), 0).await?;
        mount.write(ino, handle, 0, inline()).await?;
        let (mtime, nothing) = (Some(SetTime::To(Timestamp::default())), SetAttr::default());
        mount.set_attr(ino, SetAttr { mtime, ..nothing }).await?;
        mount.set_attr(ino, SetAttr { gid: Some(1), ..nothing }).await?;
        mount.set_attr(ino, SetAttr { mode: Some(0o644), ..nothing }).await?;
        mount.close(handle).await.map(|()| ino)
    };
    let two = async { copy("first").await.and(copy("second").await) };
    let ino = meter.measure("copy two files with times, group and mode", two).await?;

    let handle = mount.open(ino, false).await?;
    let queries = async || {
        for mode in [LockMode::Shared, LockMode::Unlock].repeat(100) {
            mount.lock(handle, whole_file(mode), Duration::ZERO).await?;
        }
        Ok(())
    };
    let all = async { queries().await.and(mount.close(handle).await) };
    meter.measure("100 shared locks and unlocks, close", all).await?;

    let handle = mount.open(ino, true).await?;
    let flock = |mode| Lock { family: LockFamily::Flock, ..whole_file(mode) };
    let writes = async {
        mount.lock(handle, flock(LockMode::Exclusive), MINUTE).await?;
        for offset in 0..100 {
            mount.write(ino, handle, offset, inline()).await?;
        }
        mount.lock(handle, flock(LockMode::Unlock), MINUTE).await.and(mount.close(handle).await)
    };
    meter.measure("100 writes under an flock, close", writes).await?;

    let log = mount.put(dir, &name("log"), 0, inline()).await?;
    let handles = try_join_all(meter.mounts.iter().map(|it| it.open(log, true))).await?;
    let append = async |mount: &Mount, place: usize| {
        for _ in 0..TURNS {
            mount.append_at_end(log, handles[place], inline()).await?;
        }
        Ok(())
    };
    meter.everywhere(append).await?;
    meter.cluster.world.sleep(SETTLE).await;
    let operation = format!("all append {TURNS} times to a log that they hold");
    meter.measure_roughly(&operation, meter.everywhere(append)).await?;
    meter.cluster.world.sleep(SETTLE).await;
    let one = mount.append_at_end(log, handles[0], inline());
    meter.measure_roughly("one appends to that log", one).await.map(drop)
}
