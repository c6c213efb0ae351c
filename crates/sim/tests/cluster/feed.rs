//! The feed of changes: what it has, through faults, and what it shows to whom.

mod clocks;
mod outsiders;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use baton_feed::{Cursor, Error, News, Reader, Step};
use baton_host::race;
use baton_sim::{Cluster, Mount, name};
use baton_wire::{
    Ino, Level, NodeId, ShardId,
    feed::{Action, Event, Filter, Gap, Position},
    fs::{Entry, Kind, Name, RenameMode, SetAttr},
    rights::User,
};
use baton_world::DiskFaults;
use futures::future::{join, join_all};

use crate::script::*;

type Names = BTreeMap<(Ino, Name), Entry>;

fn below(path: &str) -> Filter {
    Filter { path: path.split_terminator('/').map(name).collect(), ..Filter::default() }
}

async fn reader(cluster: &Cluster, filter: Filter, start: Option<Cursor>, follows: bool) -> Reader {
    let link = (cluster.operator().clone(), cluster.council().clone());
    Reader::new(link, &cluster.map().await, filter, start, follows).await.unwrap()
}

/// Moves the cursor over the steps, and adds what they tell.
fn take(steps: Vec<Step>, cursor: &mut Cursor, told: &mut (Vec<Event>, Vec<Gap>)) {
    for Step { shard, through, news } in steps {
        cursor.advance(shard, through);
        match news {
            Some(News::Event(event)) => told.0.push(event),
            Some(News::Gap(gap)) => told.1.push(gap),
            _ => {}
        }
    }
}

pub async fn catch_up(
    cluster: &Cluster,
    filter: Filter,
    cursor: &mut Cursor,
) -> (Vec<Event>, Vec<Gap>) {
    let mut reader = reader(cluster, filter, Some(cursor.clone()), false).await;
    let mut told = Default::default();
    while let steps = reader.next().await.unwrap()
        && !steps.is_empty()
    {
        take(steps, cursor, &mut told);
    }
    told
}

fn line(event: &Event) -> String {
    let text = |path: &[Name]| {
        Vec::from_iter(path.iter().map(|it| it.0.escape_ascii().to_string())).join("/")
    };
    let other = event.other.as_ref().map(|it| format!(" {}", text(it))).unwrap_or_default();
    format!(
        "{:?} {}{}{other}",
        event.action,
        text(&event.path),
        if event.is_nameless { "/?" } else { "" }
    )
}

/// Sorted, since the leaders' clocks differ.
async fn audit(cluster: &Cluster, filter: Filter) -> Vec<String> {
    let (events, gaps) = catch_up(cluster, filter, &mut Cursor::default()).await;
    assert_eq!(gaps, []);
    let mut lines = Vec::from_iter(events.iter().map(line));
    lines.sort();
    lines
}

/// Each event must find the names as it would have left them, so none can be missing, repeated or out of order.
fn replay(events: &[Event]) -> Names {
    let mut names = Names::new();
    for event in events {
        let key = |path: &[Name]| (event.dir, path.last().unwrap().clone());
        let (here, entry) = (|| key(&event.path), event.entry);
        match event.action {
            Action::Create | Action::Link | Action::Restore => {
                assert_eq!(names.insert(here(), entry), None, "{event:?}")
            }
            Action::Remove | Action::MoveOut => {
                assert_eq!(names.remove(&here()), Some(entry), "{event:?}")
            }
            Action::Rename => {
                assert_eq!(
                    names.remove(&key(event.other.as_ref().unwrap())),
                    Some(entry),
                    "{event:?}"
                );
                names.insert(here(), entry);
            }
            Action::MoveIn => assert_ne!(names.insert(here(), entry), Some(entry), "{event:?}"),
            Action::Exchange => {
                assert!(names.insert(here(), entry).is_some_and(|old| old != entry), "{event:?}")
            }
            Action::Write | Action::Truncate | Action::Permissions | Action::Attributes => {}
        }
    }
    names
}

async fn tree(mount: &Mount) -> Names {
    let (mut names, mut dirs) = (Names::new(), vec![ROOT]);
    while let Some(dir) = dirs.pop() {
        for (name, entry) in mount.list(dir).await.unwrap() {
            dirs.extend((entry.kind == Kind::Dir).then_some(entry.ino));
            names.insert((dir, name), entry);
        }
    }
    names
}

/// Most calls fail, for few names are shared by all.
async fn churn(stage: &Stage, mount: &Mount, dirs: &RefCell<Vec<Ino>>, is_over: &Cell<bool>) {
    let mut rng = stage.world.rng();
    while !is_over.get() {
        let mut place = || (rng.pick(&dirs.borrow()), name(rng.pick(&["a", "b", "c", "d"])));
        let ((dir, one), (to, other)) = (place(), place());
        let to = if rng.chance(0.3) { dir } else { to };
        match rng.below(8) {
            0 if dirs.borrow().len() < 16 => {
                let made = mount.make(dir, &one, Kind::Dir, 0).await;
                dirs.borrow_mut().extend(made);
            }
            0 | 1 => _ = mount.put(dir, &one, rng.below(2) as u32, text("data")).await,
            2 => {
                if let Ok(Some(ino)) = mount.lookup(dir, &one).await {
                    _ = mount.link(ino, to, &other).await;
                }
            }
            3 => _ = mount.remove(dir, &one, false).await,
            4 => {
                let victim = mount.lookup(dir, &one).await;
                if mount.remove(dir, &one, true).await.is_ok() {
                    dirs.borrow_mut().retain(|it| victim != Ok(Some(*it)));
                }
            }
            5 => _ = mount.rename((dir, &one), (to, &other), RenameMode::Exchange).await,
            _ => _ = mount.rename((dir, &one), (to, &other), RenameMode::Replace).await,
        }
        stage.world.sleep(rng.duration(MILLI..40 * MILLI)).await;
    }
}

#[test]
fn replaying_the_feed_rebuilds_the_names_through_faults_snapshots_and_restarts_of_the_reader() {
    for seed in 0..4 {
        play_once(seed, async |stage| {
            let (dirs, is_over) = (RefCell::new(vec![ROOT]), Cell::new(false));
            let faults = async {
                let mut rng = stage.world.rng();
                for round in 0..8 {
                    stage.world.sleep(3 * SECOND).await;
                    let dir = rng.pick(&dirs.borrow());
                    let node = stage.leader_of(dir).await;
                    match round % 4 {
                        0 => stage.restart(node),
                        1 => {
                            stage.world.pause(node);
                            stage.world.sleep(6 * SECOND).await;
                            stage.world.resume(node);
                        }
                        2 => {
                            stage.world.power_cut(node);
                            stage.start(node);
                        }
                        _ => _ = stage.snapshots().await.take(&format!("s{round}")).await,
                    }
                }
                is_over.set(true);
            };
            let mounts = [&stage.a, &stage.b, &stage.c];
            let working =
                join(faults, join_all(mounts.map(|it| churn(stage, it, &dirs, &is_over))));
            let (mut cursor, mut told) = (Cursor::default(), Default::default());
            let following = async {
                let mut rng = stage.world.rng();
                loop {
                    let mut reader = reader(stage, below(""), Some(cursor.clone()), true).await;
                    for _ in 0..rng.below(100) {
                        take(reader.next().await.unwrap(), &mut cursor, &mut told);
                    }
                    // It may be stopped at any line.
                    let mut steps = reader.next().await.unwrap();
                    steps.truncate(steps.len() / 2);
                    take(steps, &mut cursor, &mut told);
                }
            };
            race(join(working, stage.world.sleep(MINUTE)), following).await;
            stage.world.sleep(20 * SECOND).await;
            let ((mut events, gaps), (rest, later_gaps)) =
                (told, catch_up(stage, below(""), &mut cursor).await);
            assert!(events.len() > 200 && events.len() > rest.len(), "{}", events.len());
            events.extend(rest);
            assert_eq!((gaps, later_gaps), (vec![], vec![]));
            let names = tree(&stage.a).await;
            assert_eq!(replay(&events), names);
            let is_far = |it: &Event| it.entry.ino.shard() != it.dir.shard();
            for action in [Action::MoveIn, Action::Exchange, Action::Remove, Action::Link] {
                assert!(events.iter().any(|it| it.action == action && is_far(it)), "{action:?}");
            }
            assert_eq!(replay(&catch_up(stage, below(""), &mut Cursor::default()).await.0), names);
            stage.heal_and_check(2 * MINUTE).await.unwrap();
        });
    }
}

impl Stage {
    async fn open_directory(&self, parent: Ino, dir: &str) -> Ino {
        let ino = self.a.make(parent, &name(dir), Kind::Dir, 0).await.unwrap();
        self.set_mode(ino, 0o755).await;
        ino
    }

    async fn set_mode(&self, ino: Ino, mode: u16) {
        self.a.set_attr(ino, SetAttr { mode: Some(mode), ..SetAttr::default() }).await.unwrap();
    }

    async fn move_name(&self, (dir, from): (Ino, &str), (to_dir, to): (Ino, &str)) {
        self.a.rename((dir, &name(from)), (to_dir, &name(to)), RenameMode::Replace).await.unwrap();
    }
}

#[test]
fn an_event_keeps_the_path_that_it_had_after_its_directories_have_moved_and_gone() {
    play(async |s| {
        let (show, attic) =
            (s.open_directory(ROOT, "show").await, s.open_directory(ROOT, "attic").await);
        let shot = s.open_directory(show, "shot").await;
        let file = s.a.put(shot, &name("f"), 0, text("1")).await.unwrap();
        s.move_name((ROOT, "show"), (attic, "old")).await;
        s.a.truncate(file, 0).await.unwrap();
        s.move_name((shot, "f"), (attic, "g")).await;
        s.set_mode(file, 0o600).await;
        s.a.link(file, attic, &name("h")).await.unwrap();
        s.a.remove(attic, &name("g"), false).await.unwrap();
        s.a.remove(show, &name("shot"), true).await.unwrap();
        s.a.remove(attic, &name("old"), true).await.unwrap();
        s.world.sleep(MINUTE).await;
        s.a.truncate(file, 1).await.unwrap();
        assert_eq!(
            audit(s, below("show/shot/f")).await,
            ["Create show/shot/f", "MoveOut show attic/old", "Write show/shot/f"]
        );
        let expected = [
            "Create attic",
            "Link attic/h",
            "MoveIn attic/g attic/old/shot/f",
            "MoveIn attic/old show",
            "MoveOut attic/old/shot/f attic/g",
            "Permissions attic",
            "Permissions attic/g",
            "Remove attic/g",
            "Remove attic/old",
            "Remove attic/old/shot",
            "Truncate attic/?",
            "Truncate attic/old/shot/f",
        ];
        assert_eq!(audit(s, below("attic")).await, expected);
    });
}

#[test]
fn a_user_is_shown_only_the_names_that_they_could_find_both_then_and_now() {
    play(async |s| {
        let mut dirs = Vec::new();
        for (dir, mode) in
            [("open", 0o755), ("blind", 0o711), ("was", 0o700), ("is", 0o755), ("gone", 0o700)]
        {
            let ino = s.open_directory(ROOT, dir).await;
            s.set_mode(ino, mode).await;
            s.a.make(ino, &name("f"), Kind::Fifo, 0).await.unwrap();
            dirs.push(ino);
        }
        let [open, blind, was, is, gone] = dirs[..] else { unreachable!() };
        s.set_mode(was, 0o755).await;
        s.set_mode(is, 0o700).await;
        s.move_name((gone, "f"), (open, "out")).await;
        s.move_name((open, "f"), (is, "in")).await;
        s.move_name((blind, "f"), (blind, "secret")).await;
        s.a.remove(ROOT, &name("gone"), true).await.unwrap();
        let seen = async |path| {
            let user = Some(User { uid: 4321, groups: vec![4321] });
            let mut lines = audit(s, Filter { user, ..below(path) }).await;
            lines.retain(|line| line.contains('/'));
            lines
        };
        assert_eq!(seen("").await, ["Create open/f", "MoveIn open/out", "MoveOut open/f"]);
        assert_eq!(seen("blind/f").await, ["Create blind/f", "MoveOut blind/f"]);
        assert_eq!(seen("blind/secret").await, ["MoveIn blind/secret"]);
        for path in ["blind", "was/f", "is/f", "gone/f"] {
            assert_eq!(seen(path).await, [""; 0], "{path}");
        }
    });
}

#[test]
fn a_move_into_a_closed_directory_hides_the_earlier_names_below_it() {
    play(async |s| {
        let (open, vault) =
            (s.open_directory(ROOT, "open").await, s.open_directory(ROOT, "vault").await);
        let (proj, shelf) =
            (s.open_directory(open, "proj").await, s.open_directory(vault, "shelf").await);
        let inner = s.open_directory(proj, "inner").await;
        s.a.make(inner, &name("code"), Kind::Fifo, 0).await.unwrap();
        s.move_name((inner, "code"), (inner, "codename")).await;
        s.move_name((inner, "codename"), (open, "told")).await;
        s.set_mode(vault, 0o700).await;
        let seen = async |path, uid| {
            let user = Some(User { uid, groups: vec![uid] });
            let mut lines = audit(s, Filter { user, ..below(path) }).await;
            lines.retain(|line| line.contains("code") || line.contains("told"));
            lines
        };
        let all = seen("", 4321).await;
        assert_eq!(all.len(), 4, "{all:?}");
        s.move_name((open, "proj"), (shelf, "proj")).await;
        assert_eq!(seen("", 4321).await, ["MoveIn open/told"]);
        assert_eq!(seen("open/proj/inner/code", 4321).await, [""; 0]);
        s.set_mode(vault, 0o755).await;
        assert_eq!(seen("", 4321).await, all);
        // Its last place counts when it has gone.
        s.a.remove(proj, &name("inner"), true).await.unwrap();
        s.a.remove(shelf, &name("proj"), true).await.unwrap();
        assert_eq!(seen("", 4321).await, all);
        s.set_mode(vault, 0o711).await;
        assert_eq!(seen("", 4321).await, ["MoveIn open/told"]);
    });
}

#[test]
fn a_change_through_a_link_is_not_told_under_a_name_that_has_just_gone() {
    play(async |s| {
        let file = s.a.put(ROOT, &name("f"), 0, text("123")).await.unwrap();
        let mut number = 0;
        let (far, dir) = loop {
            let dir = format!("d{number}");
            let ino = s.open_directory(ROOT, &dir).await;
            if ino.shard() != file.shard() {
                break (ino, dir);
            }
            number += 1;
        };
        s.move_name((ROOT, "f"), (far, "f")).await;
        s.a.link(file, ROOT, &name("old")).await.unwrap();
        s.set_mode(file, 0o600).await;
        s.a.remove(far, &name("f"), false).await.unwrap();
        s.a.truncate(file, 2).await.unwrap();
        s.a.link(file, far, &name("f")).await.unwrap();
        s.a.truncate(file, 1).await.unwrap();
        s.a.make(far, &name("other"), Kind::Fifo, 0).await.unwrap();
        s.move_name((far, "other"), (far, "f")).await;
        s.set_mode(file, 0o644).await;
        let mut lines = audit(s, below(&dir)).await;
        lines.retain(|line| line.starts_with(['P', 'T']) && line.contains('/'));
        let expected = ["Permissions */?", "Permissions */f", "Truncate */?", "Truncate */f"];
        assert_eq!(lines, expected.map(|it| it.replace('*', &dir)));
        s.heal_and_check(MINUTE).await.unwrap();
    });
}

#[test]
fn a_watcher_hears_of_a_change_within_a_fifth_of_a_second_even_on_a_new_shard() {
    play_once(0, async |s| {
        let top = s.open_directory(ROOT, "top").await;
        let shards = s.map().await.shards.len() as u32;
        let (mut reader, heard) =
            (reader(s, below("top"), None, true).await, RefCell::new(Default::default()));
        let following = async {
            loop {
                let steps = reader.next().await.unwrap();
                take(steps, &mut Cursor::default(), &mut heard.borrow_mut());
            }
        };
        let working = async {
            (0..2).for_each(|number| _ = s.add(Some(format!("new-{number}"))));
            s.world.sleep(MINUTE).await;
            let mut is_any_new = false;
            for number in 0..30 {
                let dir = s.a.make(top, &name(&format!("d{number}")), Kind::Dir, 0).await.unwrap();
                s.b.make(dir, &name("f"), Kind::Fifo, 0).await.unwrap();
                s.b.make(ROOT, &name(&format!("other{number}")), Kind::Fifo, 0).await.unwrap();
                s.world.sleep(200 * MILLI).await;
                let (events, gaps) = heard.take();
                let expected = [format!("Create top/d{number}"), format!("Create top/d{number}/f")];
                assert_eq!(
                    (Vec::from_iter(events.iter().map(line)), gaps),
                    (expected.into(), vec![])
                );
                is_any_new |= dir.shard().0 >= shards;
            }
            assert!(is_any_new);
        };
        race(working, following).await;
    });
}

#[test]
fn the_feed_is_bounded_and_only_a_reader_that_has_fallen_behind_is_told_of_a_gap() {
    const DISK: u64 = 48 << 20;
    play_once(0, async |s| {
        for node in (0..5).map(NodeId) {
            s.world.set_disk_faults(node, DiskFaults { capacity: DISK, ..Default::default() });
        }
        s.world.sleep(20 * SECOND).await;
        let (mut prompt, long) = (Cursor::default(), name(&"n".repeat(250)));
        for _ in 0..8 {
            for _ in 0..50 {
                s.a.make(ROOT, &long, Kind::Dir, 0).await.unwrap();
                s.a.remove(ROOT, &long, true).await.unwrap();
            }
            s.world.sleep(SECOND).await;
            let (events, gaps) = catch_up(s, below(""), &mut prompt).await;
            assert_eq!((events.len(), gaps), (100, vec![]));
        }
        let (events, gaps) = catch_up(s, below(""), &mut Cursor::default()).await;
        assert!(matches!(gaps[..], [Gap::Dropped(time)] if time <= events[0].time), "{gaps:?}");
        assert!((100..DISK as usize / 500 / 250).contains(&events.len()), "{}", events.len());
        s.heal_and_check(MINUTE).await.unwrap();
    });
}

#[test]
fn an_event_whose_directorys_former_place_has_been_dropped_is_a_gap() {
    play_once(0, async |s| {
        for node in (0..5).map(NodeId) {
            s.world.set_disk_faults(node, DiskFaults { capacity: 48 << 20, ..Default::default() });
        }
        s.world.sleep(20 * SECOND).await;
        let (top, mut number) = (s.open_directory(ROOT, "old").await, 0);
        let inner = loop {
            let dir = s.open_directory(top, &format!("d{number}")).await;
            if dir.shard() != top.shard() {
                break dir;
            }
            number += 1;
        };
        s.world.sleep(SECOND).await;
        s.a.make(inner, &name("before"), Kind::Fifo, 0).await.unwrap();
        s.world.sleep(SECOND).await;
        s.move_name((ROOT, "old"), (ROOT, "new")).await;
        s.world.sleep(SECOND).await;
        s.a.make(inner, &name("after"), Kind::Fifo, 0).await.unwrap();
        let long = name(&"n".repeat(250));
        for _ in 0..400 {
            s.a.make(top, &long, Kind::Fifo, 0).await.unwrap();
            s.a.remove(top, &long, false).await.unwrap();
        }
        s.world.sleep(10 * SECOND).await;
        let (events, gaps) = catch_up(s, below(""), &mut Cursor::default()).await;
        let lines = Vec::from_iter(events.iter().filter(|it| it.dir == inner).map(line));
        assert_eq!(lines, [format!("Create new/d{number}/after")]);
        assert!(gaps.iter().any(|it| matches!(it, Gap::Unplaced(_))), "{gaps:?}");
        s.heal_and_check(MINUTE).await.unwrap();
    });
}

#[test]
fn a_stream_of_writes_leaves_few_events_and_always_one_after_its_last() {
    play_once(0, async |s| {
        let ino = s.a.put(ROOT, &name("log"), 0, text("start")).await.unwrap();
        let mut cursor = Cursor::default();
        catch_up(s, below(""), &mut cursor).await;
        for _ in 0..20 {
            let handle = s.a.open(ino, true).await.unwrap();
            s.a.append(ino, handle, text("line")).await.unwrap();
            s.a.close(handle).await.unwrap();
            let (events, _) = catch_up(s, below(""), &mut cursor).await;
            assert_eq!(Vec::from_iter(events.iter().map(line)), ["Write log"]);
        }
        let all = audit(s, below("log")).await;
        assert!(all.len() <= 3, "{all:?}");
    });
}

#[test]
fn a_write_stays_on_record_if_the_next_comes_after_a_pause_or_a_snapshot() {
    play_once(0, async |s| {
        let (ino, handle) = s.a.create(ROOT, &name("scene"), 0).await.unwrap();
        s.a.close(handle).await.unwrap();
        let write = async || {
            let handle = s.a.open(ino, true).await.unwrap();
            s.a.write(ino, handle, 0, text("data")).await.unwrap();
            s.a.close(handle).await.unwrap();
            audit(s, below("scene")).await.iter().filter(|it| *it == "Write scene").count()
        };
        let snapshots = s.snapshots().await;
        assert_eq!(write().await, 1);
        s.world.sleep(3 * SECOND).await;
        assert_eq!([write().await, write().await], [2, 2]);
        snapshots.take("between").await.unwrap();
        assert_eq!([write().await, write().await], [3, 3]);
    });
}

#[test]
fn a_watcher_hears_when_a_directory_above_it_is_exchanged_with_a_file() {
    play_once(0, async |s| {
        let current = s.open_directory(ROOT, "current").await;
        s.open_directory(current, "frames").await;
        s.a.put(ROOT, &name("next"), 0, text("1")).await.unwrap();
        let mut cursor = Cursor::default();
        let mut news = async || {
            let (events, _) = catch_up(s, below("current/frames"), &mut cursor).await;
            Vec::from_iter(events.iter().map(line))
        };
        news().await;
        let (one, other) = (name("current"), name("next"));
        s.a.rename((ROOT, &one), (ROOT, &other), RenameMode::Exchange).await.unwrap();
        assert_eq!(news().await, ["Exchange current next"]);
    });
}

#[test]
fn a_restore_is_in_the_feed() {
    play_once(0, async |s| {
        let shot = s.open_directory(ROOT, "shot").await;
        let inner = s.open_directory(shot, "inner").await;
        s.a.put(inner, &name("f"), 0, text("1")).await.unwrap();
        let snapshot = s.snapshots().await.take("before").await.unwrap();
        s.restore(snapshot, "shot", "copy").await.unwrap();
        let (events, gaps) = catch_up(s, below(""), &mut Cursor::default()).await;
        assert_eq!((replay(&events), gaps), (tree(&s.b).await, vec![]));
        assert_eq!(
            events.iter().filter(|it| it.action == Action::Restore && it.author.is_none()).count(),
            3
        );
    });
}

#[test]
fn a_reader_is_refused_below_level_9_and_with_a_cursor_that_the_cluster_never_gave() {
    play_at(Level(8), async |s| {
        s.a.put(ROOT, &name("f"), 0, text("1")).await.unwrap();
        let link = (s.operator().clone(), s.council().clone());
        let refusal = Reader::new(link, &s.map().await, below(""), None, true).await.err();
        assert_eq!(refusal, Some(Error::NotRecorded(Level(8))));
    });
    Level::NEWEST.set_release();
    play_once(0, async |s| {
        let mut cursor = Cursor::default();
        cursor.advance(ShardId(1), Position(1 << 30));
        let outcome = reader(s, below(""), Some(cursor), true).await.next().await;
        assert_eq!(outcome.err(), Some(Error::ForeignCursor));
    });
}

#[test]
fn a_copiers_change_of_owner_is_told() {
    play(async |s| {
        let (_, handle) = crate::copied_attrs::unpack_second(s).await;
        s.a.close(handle).await.unwrap();
        let lines = audit(s, Filter::default()).await;
        assert!(lines.contains(&"Permissions second".into()), "{lines:?}");
    });
}
