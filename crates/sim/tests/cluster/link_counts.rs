//! Once anybody has seen a name come or go, the mount that changed it shows the new link count,
//! although its own call has not returned.

use baton_sim::name;
use baton_wire::{
    Errno, Role,
    fs::{Kind, RenameMode},
    shard::Submit,
};
use baton_world::Verdict;
use futures::future::join;

use crate::script::*;

#[derive(Clone, Copy, Debug)]
enum Change {
    Link,
    Unlink,
    Replace,
}

/// The file starts with the names `f` and `g`.
fn is_never_half_done(change: Change, lists: bool) {
    play(async |s| {
        let [g, new, other] = ["g", "new", "other"].map(name);
        let ino = s.quiet_file("f", text("f")).await;
        s.c.link(ino, ROOT, &g).await.unwrap();
        s.quiet_file("other", text("other")).await;
        assert_eq!(s.a.stat(ino).await.unwrap().nlink, 2);
        s.intercept(Verdict::Hold, |it| it.to.node == A && it.reply::<Submit>().is_some());
        let changing = async {
            match change {
                Change::Link => s.a.link(ino, ROOT, &new).await,
                Change::Unlink => s.a.remove(ROOT, &g, false).await,
                Change::Replace => {
                    s.a.rename((ROOT, &other), (ROOT, &g), RenameMode::Replace).await.map(drop)
                }
            }
        };
        let looking = async {
            s.world.sleep(100 * MILLI).await;
            let (changed, links) = if let Change::Link = change { (&new, 3) } else { (&g, 1) };
            let found = if lists {
                let entries = s.b.list(ROOT).await.unwrap();
                entries.iter().find(|(name, _)| name == changed).map(|(_, entry)| entry.ino)
            } else {
                s.b.lookup(ROOT, changed).await.unwrap()
            };
            assert_eq!(found == Some(ino), links == 3, "the change has been made");
            assert_eq!(s.a.stat(ino).await.unwrap().nlink, links, "{change:?}");
            s.release();
        };
        join(changing, looking).await.0.unwrap();
    });
}

#[test]
fn a_link_that_another_mount_has_listed() {
    is_never_half_done(Change::Link, true);
}

#[test]
fn a_link_that_another_mount_has_looked_up() {
    is_never_half_done(Change::Link, false);
}

#[test]
fn an_unlink_that_another_mount_has_listed() {
    is_never_half_done(Change::Unlink, true);
}

#[test]
fn an_unlink_that_another_mount_has_looked_up() {
    is_never_half_done(Change::Unlink, false);
}

#[test]
fn a_replacement_that_another_mount_has_listed() {
    is_never_half_done(Change::Replace, true);
}

#[test]
fn a_replacement_that_another_mount_has_looked_up() {
    is_never_half_done(Change::Replace, false);
}

#[test]
fn an_unlink_that_lets_another_mount_remove_the_directory() {
    play(async |s| {
        let [d, g] = ["d", "g"].map(name);
        let dir = s.c.make(ROOT, &d, Kind::Dir, 0).await.unwrap();
        let ino = s.c.make(dir, &name("f"), Kind::File, 0).await.unwrap();
        s.c.link(ino, ROOT, &g).await.unwrap();
        s.world.sleep(10_000 * MILLI).await;
        assert_eq!(s.a.lookup(dir, &name("f")).await.unwrap(), Some(ino));
        assert_eq!(s.a.stat(ino).await.unwrap().nlink, 2);
        s.intercept(Verdict::Hold, |it| it.to.node == A && it.reply::<Submit>().is_some());
        let looking = async {
            s.world.sleep(100 * MILLI).await;
            s.b.remove(ROOT, &d, true).await.unwrap();
            assert_eq!(s.a.stat(ino).await.unwrap().nlink, 1);
            s.release();
        };
        join(s.a.remove(dir, &name("f"), false), looking).await.0.unwrap();
    });
}

#[test]
fn a_link_that_keeps_another_mount_from_removing_the_directory() {
    play(async |s| {
        let [d, g] = ["d", "g"].map(name);
        let dir = s.c.make(ROOT, &d, Kind::Dir, 0).await.unwrap();
        let ino = s.c.make(dir, &name("f"), Kind::File, 0).await.unwrap();
        s.c.rename((dir, &name("f")), (ROOT, &g), RenameMode::Replace).await.unwrap();
        s.world.sleep(10_000 * MILLI).await;
        assert_eq!(s.a.stat(ino).await.unwrap().nlink, 1);
        s.intercept(Verdict::Hold, |it| it.to.node == A && it.reply::<Submit>().is_some());
        let looking = async {
            s.world.sleep(100 * MILLI).await;
            assert_eq!(s.b.remove(ROOT, &d, true).await, Err(Errno::NOTEMPTY));
            assert_eq!(s.a.stat(ino).await.unwrap().nlink, 2);
            s.release();
        };
        join(s.a.link(ino, dir, &g), looking).await.0.unwrap();
    });
}

#[test]
fn a_rename_that_another_mount_has_looked_up_shows_in_the_files_time() {
    play(async |s| {
        let [f, g] = ["f", "g"].map(name);
        let ino = s.quiet_file("f", text("f")).await;
        let before = s.a.stat(ino).await.unwrap().ctime;
        s.intercept(Verdict::Hold, |it| it.to.node == A && it.reply::<Submit>().is_some());
        let looking = async {
            s.world.sleep(100 * MILLI).await;
            assert_eq!(s.b.lookup(ROOT, &f).await.unwrap(), None);
            assert_ne!(s.a.stat(ino).await.unwrap().ctime, before);
            s.release();
        };
        join(s.a.rename((ROOT, &f), (ROOT, &g), RenameMode::Replace), looking).await.0.unwrap();
    });
}

/// The rename reaches the other replicas, but their leader never hears of that.
fn rename_while_cut_off(is_contended: bool) {
    play(async |s| {
        let [f, g] = ["f", "g"].map(name);
        let ino = s.quiet_file("f", text("f")).await;
        let leader = s.leader_of(ROOT).await;
        let mover = s.mount(leader);
        for (round, mount) in [&s.a, &s.b].repeat(3 * usize::from(is_contended)).iter().enumerate()
        {
            mount.make(ROOT, &name(&round.to_string()), Kind::File, 0).await.unwrap();
        }
        let before = mover.stat(ino).await.unwrap().ctime;
        s.intercept(Verdict::Hold, move |it| {
            it.to.node == leader && it.from.role == Role::Shard && it.from.node != leader
        });
        let looking = async {
            s.world.sleep(50 * MILLI).await;
            s.world.isolate(&[leader]);
            assert_eq!(s.b.lookup(ROOT, &f).await.unwrap(), None);
            let shown = s.world.timeout(MILLI, mover.stat(ino)).await;
            assert_ne!(shown.map(|attr| attr.unwrap().ctime), Some(before), "an old time");
        };
        baton_host::race(mover.rename((ROOT, &f), (ROOT, &g), RenameMode::Replace), looking).await;
    });
}

#[test]
fn a_rename_whose_mount_was_cut_off_with_the_leader_shows_in_the_files_time() {
    rename_while_cut_off(false);
}

#[test]
fn a_rename_shows_in_the_files_time_where_the_next_leader_does_not_wait() {
    rename_while_cut_off(true);
}

#[test]
fn an_unlink_that_another_mount_has_seen_in_the_directorys_time() {
    play(async |s| {
        let (f, ino) = (name("f"), s.quiet_file("f", text("f")).await);
        assert_eq!(s.a.lookup(ROOT, &f).await.unwrap(), Some(ino));
        // This takes the directory's own token, and leaves that of the name.
        s.c.make(ROOT, &name("g"), Kind::File, 0).await.unwrap();
        let before = s.b.stat(ROOT).await.unwrap().mtime;
        s.intercept(Verdict::Hold, |it| it.to.node == A && it.reply::<Submit>().is_some());
        let looking = async {
            s.world.sleep(100 * MILLI).await;
            assert_ne!(s.b.stat(ROOT).await.unwrap().mtime, before);
            assert_eq!(s.a.lookup(ROOT, &f).await.unwrap(), None);
            s.release();
        };
        join(s.a.remove(ROOT, &f, false), looking).await.0.unwrap();
    });
}
