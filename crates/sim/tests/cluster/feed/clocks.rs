//! Wall clocks decide neither an event's path nor who may see it.

use super::*;

const DAY: i64 = 86_400;

impl Stage {
    /// A directory, and one inside it whose shard has another leader.
    async fn nested_directories(&self, outer: &str, inner: &str) -> (Ino, Ino) {
        let show = self.open_directory(ROOT, outer).await;
        for _ in 0..100 {
            let shot = self.open_directory(show, inner).await;
            if self.leader_of(shot).await != self.leader_of(show).await {
                return (show, shot);
            }
            self.a.remove(show, &name(inner), true).await.unwrap();
        }
        panic!("directories do not spread over the leaders");
    }

    /// Runs the work while the wall clock of the directory's leader is ahead by this much.
    async fn with_clock_ahead(&self, dir: Ino, seconds: i64, work: impl Future<Output = ()>) {
        let leader = self.leader_of(dir).await;
        self.world.jump_wall_clock(leader, seconds);
        work.await;
        self.world.jump_wall_clock(leader, -seconds);
    }

    async fn make_and_remove_a_secret(&self, dir: Ino) {
        self.a.make(dir, &name("secret"), Kind::Fifo, 0).await.unwrap();
        self.a.remove(dir, &name("secret"), false).await.unwrap();
    }

    async fn assert_no_secret_is_shown(&self) {
        self.world.sleep(10 * SECOND).await;
        let (events, _) = catch_up(self, outsiders::view_of(""), &mut Cursor::default()).await;
        let lines = Vec::from_iter(events.iter().map(line));
        let is_shown = lines.iter().any(|it| it.contains("secret"));
        assert!(!is_shown, "an outsider is shown a closed directory's names: {lines:?}");
    }
}

#[test]
fn a_name_stays_hidden_though_its_shards_clock_was_ahead_of_the_closed_directorys() {
    play_once(0, async |s| {
        let (show, shot) = s.nested_directories("show", "shot").await;
        s.set_mode(show, 0o700).await;
        s.world.sleep(5 * SECOND).await;
        s.world.jump_wall_clock(s.leader_of(shot).await, 3);
        s.make_and_remove_a_secret(shot).await;
        s.set_mode(show, 0o755).await;
        s.assert_no_secret_is_shown().await;
    });
}

#[test]
fn a_name_stays_hidden_though_a_clock_was_behind_as_its_directory_was_opened() {
    play_once(0, async |s| {
        let show = s.open_directory(ROOT, "show").await;
        s.set_mode(show, 0o700).await;
        s.make_and_remove_a_secret(show).await;
        s.world.sleep(5 * SECOND).await;
        s.with_clock_ahead(show, -DAY, s.set_mode(show, 0o755)).await;
        s.assert_no_secret_is_shown().await;
    });
}

#[test]
fn a_watcher_misses_nothing_below_a_directory_that_moved_while_a_clock_was_ahead() {
    play_once(0, async |s| {
        let shot = s.open_directory(ROOT, "shot.new").await;
        s.with_clock_ahead(shot, DAY, s.move_name((ROOT, "shot.new"), (ROOT, "shot"))).await;
        s.world.sleep(MINUTE).await;
        let mut cursor = Cursor::default();
        catch_up(s, below("shot"), &mut cursor).await;
        s.a.make(shot, &name("frame"), Kind::Fifo, 0).await.unwrap();
        let (events, gaps) = catch_up(s, below("shot"), &mut cursor).await;
        let is_told = events.iter().any(|it| line(it) == "Create shot/frame") || !gaps.is_empty();
        assert!(is_told, "the watcher heard of neither the file nor a gap: {events:?}");
    });
}
