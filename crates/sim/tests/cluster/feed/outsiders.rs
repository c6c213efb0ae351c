//! What happens in a closed directory neither shows to other users nor holds their watches up.

use baton_world::Weather;

use super::*;

pub fn view_of(path: &str) -> Filter {
    Filter { user: Some(User { uid: 4321, groups: vec![4321] }), ..below(path) }
}

impl Stage {
    /// Gives the directory that is this many levels below a closed one.
    async fn closed_directory(&self, levels: usize) -> Ino {
        let mut dir = self.open_directory(ROOT, "closed").await;
        self.set_mode(dir, 0o700).await;
        for _ in 0..levels {
            dir = self.a.make(dir, &name("d"), Kind::Dir, 0).await.unwrap();
        }
        dir
    }

    /// The end of the feed.
    async fn present(&self) -> Cursor {
        let mut cursor = Cursor::default();
        catch_up(self, below(""), &mut cursor).await;
        cursor
    }
}

#[test]
fn a_file_that_was_linked_into_a_closed_directory_is_not_reported_where_it_came_from() {
    play_once(0, async |s| {
        let (incoming, closed) =
            (s.open_directory(ROOT, "incoming").await, s.closed_directory(0).await);
        let cut = s.a.put(incoming, &name("cut"), 0, text("first")).await.unwrap();
        s.a.link(cut, closed, &name("cut")).await.unwrap();
        s.a.remove(incoming, &name("cut"), false).await.unwrap();
        s.world.sleep(MINUTE).await;
        let mut cursor = s.present().await;
        s.b.truncate(cut, 1).await.unwrap();
        let (events, _) = catch_up(s, view_of(""), &mut cursor).await;
        assert!(events.is_empty(), "an outsider is told of a closed file: {events:?}");
    });
}

#[test]
fn a_deep_closed_directory_gives_another_directorys_watcher_no_gap() {
    play_once(0, async |s| {
        s.open_directory(ROOT, "incoming").await;
        let deep = s.closed_directory(260).await;
        let mut cursor = s.present().await;
        s.a.make(deep, &name("f"), Kind::Fifo, 0).await.unwrap();
        let (_, gaps) = catch_up(s, view_of("incoming"), &mut cursor).await;
        assert!(gaps.is_empty(), "an idle directory's watcher is told of a gap: {gaps:?}");
    });
}

/// Round trips take 8 ms.
#[test]
fn a_deep_closed_directory_does_not_stop_another_directorys_watcher() {
    play_once(0, async |s| {
        let incoming = s.open_directory(ROOT, "incoming").await;
        let parent = s.closed_directory(250).await;
        let mut deep = parent;
        for number in (0..100).map(|it| name(&format!("leaf{it}"))) {
            if deep.shard() != incoming.shard() {
                deep = s.a.make(parent, &number, Kind::Dir, 0).await.unwrap();
            }
        }
        let mut cursor = s.present().await;
        s.world.set_weather(Weather { delay: 4 * MILLI..5 * MILLI, ..Weather::default() });
        s.world.sleep(MINUTE).await;
        let mut watcher = reader(s, view_of("incoming"), Some(cursor.clone()), true).await;
        s.a.make(deep, &name("f"), Kind::Fifo, 0).await.unwrap();
        s.b.make(incoming, &name("cut"), Kind::Fifo, 0).await.unwrap();
        let hearing = async {
            let mut told: (Vec<Event>, _) = Default::default();
            while told.0.is_empty() {
                take(watcher.next().await.unwrap_or_default(), &mut cursor, &mut told);
            }
        };
        let heard = s.world.timeout(SECOND, hearing).await;
        assert!(heard.is_some(), "the watcher has heard nothing after a second");
    });
}
