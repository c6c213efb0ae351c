//! The tree's first access control list, and finding out that it has none.

use baton_sim::{Cluster, Mount, name};
use baton_wire::{
    Call, Errno, Ino, Level, Role,
    acl::{DEFAULT_LIST, DeclareAcls, DroppedAcls, Stage::*, SurveyAcls},
    admin::FinishUpgrade,
    fs::{Kind, XattrMode},
    premise::ACCESS_LIST,
    shard::Ask,
    snapshot::DropSnapshot,
    timing::{LEASE, WINDOW},
    transient::FORGET_AFTER,
};
use baton_world::Verdict;
use bytes::Bytes;
use futures::future::join;

use crate::script::{A, MILLI, MINUTE, ROOT, SECOND, play, play_at, play_once, text};

const MINIMAL: &[(u32, u32)] = &[(0x01, !0), (0x04, !0), (0x20, !0)];
const EXTENDED: &[(u32, u32)] = &[(0x01, !0), (0x02, 7), (0x04, !0), (0x10, !0), (0x20, !0)];

/// Each entry is a tag and an id, and grants everything.
async fn set(
    mount: &Mount,
    ino: Ino,
    kind: &'static [u8],
    list: &[(u32, u32)],
) -> Result<(), Errno> {
    let words = [2].into_iter().chain(list.iter().flat_map(|(tag, id)| [tag | 7 << 16, *id]));
    let value = Bytes::from_iter(words.flat_map(u32::to_le_bytes));
    mount.client().set_xattr(ino, kind.into(), Some(value), XattrMode::Any).await
}

pub async fn give_list(mount: &Mount, ino: Ino) -> Result<(), Errno> {
    set(mount, ino, ACCESS_LIST, EXTENDED).await
}

pub async fn stage_of(cluster: &Cluster) -> baton_wire::acl::Stage {
    cluster.map().await.acls.stage
}

async fn stage_after_survey(cluster: &Cluster) -> baton_wire::acl::Stage {
    cluster.ask(SurveyAcls).await;
    cluster.world.sleep(5 * SECOND).await;
    stage_of(cluster).await
}

fn may_cache(mount: &Mount) -> bool {
    mount.client().epoch_without_acls().is_some()
}

#[test]
fn the_first_list_waits_for_the_word_of_every_mount_and_of_none_that_joins_meanwhile() {
    play(async |stage| {
        assert!(may_cache(&stage.a));
        stage
            .intercept(Verdict::Drop, |it| it.method() == DroppedAcls::METHOD && it.from.node == A);
        let meanwhile = async {
            stage.world.sleep(2 * SECOND).await;
            let newcomer = stage.mount(stage.add(None));
            assert_eq!(newcomer.xattrs(ROOT).await, Ok(Vec::new()));
            assert!(!may_cache(&newcomer));
            assert_eq!(Vec::from_iter(stage.map().await.marked()), [A]);
            stage.reload(stage.status().await.council_leader, MILLI).await;
            stage.reload(A, MILLI).await;
            stage.world.sleep(SECOND).await;
            assert_eq!(stage_of(stage).await, Wanted);
            stage.release();
        };
        assert_eq!(join(give_list(&stage.b, ROOT), meanwhile).await.0, Ok(()));
        assert_eq!(stage_of(stage).await, Present);
    });
}

#[test]
fn it_waits_for_a_silent_mounts_session_to_end_and_is_then_set() {
    for kind in [ACCESS_LIST, DEFAULT_LIST] {
        play(async |stage| {
            stage.world.pause(A);
            let first = set(&stage.b, ROOT, kind, EXTENDED);
            assert_eq!(stage.within(2 * LEASE, first).await, Ok(()));
            assert!(!stage.map().await.is_mounted(A));
            assert!(!may_cache(&stage.b) && !may_cache(&stage.c));
            let far = stage.far_directory().await;
            assert_eq!(stage.within(SECOND, give_list(&stage.b, far)).await, Ok(()));
            stage.world.resume(A);
            assert_eq!(stage.a.client().lacks_acl_for_good(far).await, Ok(false));
            stage.world.sleep(5 * SECOND).await;
            assert_eq!(stage_of(stage).await, Present);
        });
    }
}

#[test]
fn it_outwaits_a_live_mount_however_slow() {
    play_once(0, async |stage| {
        stage
            .intercept(Verdict::Drop, |it| it.method() == DroppedAcls::METHOD && it.from.node == A);
        let meanwhile = async {
            stage.world.sleep(5 * MINUTE).await;
            stage.release();
        };
        assert_eq!(join(give_list(&stage.b, ROOT), meanwhile).await.0, Ok(()));
    });
}

#[test]
fn a_mount_that_is_out_of_touch_lets_its_kernel_cache_nothing_more() {
    play(async |stage| {
        let file = stage.quiet_file("f", text("")).await;
        stage.intercept(Verdict::Drop, |it| it.from.node == A && it.to.role == Role::Council);
        stage.world.sleep(WINDOW + SECOND).await;
        assert!(may_cache(&stage.a));
        assert_eq!(stage.a.client().lacks_acl_for_good(file).await, Ok(false));
    });
}

#[test]
fn a_mount_that_has_left_or_vanished_holds_nothing_up_and_only_an_operators_declaration_lasts() {
    play_once(0, async |stage| {
        let vanisher = stage.admit().await;
        stage.mount(vanisher).stat(ROOT).await.unwrap();
        stage.world.kill(vanisher);
        stage.a.stop().await;
        stage.world.sleep(FORGET_AFTER + 2 * LEASE).await;
        assert!(stage.map().await.has_forgotten(vanisher));
        assert_eq!(stage.within(2 * SECOND, give_list(&stage.b, ROOT)).await, Ok(()));
        set(&stage.b, ROOT, ACCESS_LIST, MINIMAL).await.unwrap();
        stage.world.sleep(11 * MINUTE).await;
        assert_eq!(stage_of(stage).await, Absent);
        assert!(stage.ask(DeclareAcls::default()).await);
        stage.world.sleep(30 * MINUTE).await;
        assert_eq!(stage_of(stage).await, Declared);
        assert_eq!(give_list(&stage.b, ROOT).await, Ok(()));
    });
}

#[test]
fn a_minimal_list_and_a_call_that_fails_anyway_change_nothing() {
    play_once(0, async |stage| {
        let (file, before) = (stage.quiet_file("f", text("")).await, stage.map().await.acls);
        assert_eq!(set(&stage.b, file, ACCESS_LIST, MINIMAL).await, Ok(()));
        assert_eq!(set(&stage.b, ROOT, DEFAULT_LIST, MINIMAL).await, Ok(()));
        assert_eq!(set(&stage.b, file, DEFAULT_LIST, EXTENDED).await, Err(Errno::ACCES));
        assert_eq!(set(&stage.b, file, ACCESS_LIST, &EXTENDED[1..]).await, Err(Errno::INVAL));
        stage.b.make(ROOT, &name("heir"), Kind::Dir, 0).await.unwrap();
        assert_eq!(stage.map().await.acls, before);
    });
}

#[test]
fn a_tree_has_none_again_once_its_snapshots_have_none() {
    play_once(0, async |stage| {
        // More than one step of a search.
        for number in 0..300 {
            let file = stage.b.make(ROOT, &name(&format!("f{number}")), Kind::File, 0).await;
            stage.b.set_xattr(file.unwrap(), text("note")).await.unwrap();
        }
        let file = stage.quiet_file("last", text("")).await;
        give_list(&stage.b, file).await.unwrap();
        assert_eq!(stage_after_survey(stage).await, Present);
        let snapshot = stage.take("listed").await;
        set(&stage.b, file, ACCESS_LIST, MINIMAL).await.unwrap();
        assert_eq!(stage_after_survey(stage).await, Present);
        stage.ask(DropSnapshot(snapshot)).await;
        stage.world.sleep(11 * MINUTE).await;
        assert!(may_cache(&stage.a));
        assert_eq!(give_list(&stage.b, file).await, Ok(()));
    });
}

#[test]
fn that_a_busy_file_has_no_list_is_asked_once_and_forgotten_when_it_may_gain_one() {
    for is_absent in [false, true] {
        play_once(0, async |stage| {
            let file = stage.quiet_file("f", text("")).await;
            let lacks_list = async || stage.a.client().lacks_acl_for_good(file).await;
            stage.b.set_xattr(file, text("note")).await.unwrap();
            assert_eq!(lacks_list().await, Ok(true));
            stage.b.set_xattr(file, text("another")).await.unwrap();
            stage.intercept(Verdict::Drop, |it| it.method() == Ask::METHOD && it.from.node == A);
            assert_eq!(stage.within(MILLI, lacks_list()).await, Ok(true));
            stage.release();
            if is_absent {
                stage.world.pause(A);
                stage.world.sleep(2 * LEASE).await;
                assert!(
                    stage.ask(DeclareAcls { without: vec![A], without_forgotten: false }).await
                );
            }
            give_list(&stage.b, file).await.unwrap();
            stage.world.resume(A);
            assert_ne!(lacks_list().await, Ok(true));
        });
    }
}

#[test]
fn an_upgraded_tree_finds_out_whether_it_has_lists() {
    for (has_list, found) in [(false, Absent), (true, Present)] {
        play_at(Level(8), async |stage| {
            if has_list {
                give_list(&stage.b, stage.far_directory().await).await.unwrap();
            }
            Level::NEWEST.set_release();
            for node in stage.nodes() {
                stage.world.install(node, Level::NEWEST);
                stage.reload(node, MILLI).await;
                stage.world.sleep(SECOND).await;
            }
            assert!(!may_cache(&stage.a));
            stage.ask(FinishUpgrade(Level::NEWEST)).await.unwrap();
            stage.world.sleep(5 * SECOND).await;
            assert_eq!((stage_of(stage).await, may_cache(&stage.a)), (found, !has_list));
        });
    }
}

#[test]
fn a_page_brings_its_inodes_lists_which_are_dropped_with_their_tokens() {
    play_once(0, async |stage| {
        let mut files = Vec::new();
        for (label, default) in [("bare", MINIMAL), ("first", EXTENDED), ("second", EXTENDED)] {
            set(&stage.b, ROOT, DEFAULT_LIST, default).await.unwrap();
            files.push(stage.b.make(ROOT, &name(label), Kind::File, 0).await.unwrap());
        }
        stage.b.set_xattr(files[0], text("note")).await.unwrap();
        stage.world.sleep(10 * SECOND).await;
        stage.a.lookup(ROOT, &name("bare")).await.unwrap();
        let cached = |file| stage.a.client().cached_xattrs_for_access(file);
        assert_eq!(*cached(files[0]).unwrap(), []);
        let [first, second] = [files[1], files[2]].map(|file| cached(file).unwrap());
        assert!(std::rc::Rc::ptr_eq(&first, &second));
        assert_eq!(*first, stage.c.xattrs(files[1]).await.unwrap());
        for (changer, file) in [(&stage.a, files[1]), (&stage.b, files[2])] {
            set(changer, file, ACCESS_LIST, MINIMAL).await.unwrap();
            assert_eq!(*stage.a.client().xattrs_for_access(file).await.unwrap(), []);
        }
    });
}
