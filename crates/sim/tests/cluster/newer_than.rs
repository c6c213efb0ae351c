//! A change is dated later than all that came before it showed, as `make` and incremental backups assume.

use baton_sim::{Mount, name};
use baton_wire::{Ino, NodeId, fs::Timestamp};
use futures::future::join;

use crate::script::*;

async fn mtime(mount: &Mount, ino: Ino) -> Timestamp {
    mount.stat(ino).await.unwrap().mtime
}

#[test]
fn a_write_that_waits_for_a_dead_reader_is_newer_than_a_target_built_meanwhile() {
    play_once(0, async |s| {
        let source = s.quiet_file("status", text("frame1=todo")).await;
        s.a.get(source).await.unwrap();
        let writer = s.b.open(source, true).await.unwrap();
        s.world.kill(A);
        let patch = async {
            s.b.write(source, writer, 7, text("done")).await.unwrap();
            s.b.close(writer).await.unwrap();
        };
        let build = async {
            s.world.sleep(SECOND).await;
            let bytes = s.c.get(source).await.unwrap();
            s.c.put(ROOT, &name("report"), 0, bytes.into()).await.unwrap()
        };
        let ((), target) = join(patch, build).await;
        let is_current = s.c.get(target).await.unwrap() == b"frame1=done";
        let is_due = mtime(&s.c, source).await > mtime(&s.c, target).await;
        assert!(is_current || is_due, "a target of the old bytes seems up to date");
    });
}

#[test]
fn a_buffered_write_that_a_backup_has_not_seen_is_newer_than_that_backup() {
    play_once(0, async |s| {
        let scene = s.quiet_file("scene", text("version=1")).await;
        let saved = s.b.stat(scene).await.unwrap();
        s.world.sleep(5 * SECOND).await;
        let writer = s.a.open(scene, true).await.unwrap();
        s.a.write(scene, writer, 0, text("version=2\n")).await.unwrap();
        s.world.sleep(100 * MILLI).await;
        let stamp = s.b.put(ROOT, &name("stamp"), 0, text("")).await.unwrap();
        let is_seen = s.b.stat(scene).await.unwrap().ctime != saved.ctime;
        s.a.close(writer).await.unwrap();
        let is_due = s.b.stat(scene).await.unwrap().ctime >= mtime(&s.b, stamp).await;
        assert!(is_seen || is_due, "neither this backup nor the next has the change");
    });
}

#[test]
fn an_append_is_newer_than_its_nodes_last_write_though_the_leaders_clock_is_slow() {
    play_once(0, async |s| {
        (0..5).for_each(|node| s.world.jump_wall_clock(NodeId(node), -5));
        let source = s.quiet_file("source", text("one")).await;
        let target = s.a.put(ROOT, &name("target"), 0, text("one")).await.unwrap();
        s.world.sleep(100 * MILLI).await;
        let appender = s.a.open(source, true).await.unwrap();
        s.a.append(source, appender, text("two")).await.unwrap();
        s.a.close(appender).await.unwrap();
        let is_due = mtime(&s.a, source).await > mtime(&s.a, target).await;
        assert!(is_due, "an edited source is older than its target");
    });
}
