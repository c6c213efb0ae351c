//! Logs the slow waits for other nodes, so that a stall can be traced to its cause afterwards.

use std::{
    cell::RefCell,
    fmt::{self, Write},
    time::Duration,
};

use baton_host::{Host, Map, Time};
use baton_wire::{Ino, NodeId};

const SLOW: Duration = Duration::from_millis(200);
/// Within this time of one line, another of its kind is logged only for a wait that is half as long again.
const QUIET_FOR: Duration = Duration::from_secs(5);

/// The last line of each kind: when, and for how long a wait.
#[derive(Default)]
pub struct SlowWaits(RefCell<Map<String, (Time, Duration)>>);

/// Takes the first word, and then stops the formatting. The rest may be large, and a user's.
#[derive(Default)]
struct FirstWord(String);

impl Write for FirstWord {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        let end = text.find(|it: char| !it.is_alphanumeric());
        self.0.push_str(&text[..end.unwrap_or(text.len())]);
        end.map_or(Ok(()), |_| Err(fmt::Error))
    }
}

impl SlowWaits {
    /// Call it as a wait ends. Its kind is the name of `what`'s type or variant. `scripts/farm` reads these lines.
    pub fn note(
        &self,
        host: &Host,
        began: Time,
        what: &dyn fmt::Debug,
        (ino, node): (Option<Ino>, Option<NodeId>),
    ) {
        let now = host.now();
        if now - began < SLOW {
            return;
        }
        let mut kind = FirstWord::default();
        let _stops_early = write!(kind, "{what:?}");
        if self.is_news(&kind.0, now - began, now) {
            let (by, ms) = (host.address().role, (now - began).as_millis());
            let (ino, awaited) = (ino.map(|it| it.0), node.map(|it| it.0));
            tracing::info!(?by, what = %kind.0, ino, awaited, ms, "a slow wait");
        }
    }

    fn is_news(&self, kind: &str, lasted: Duration, now: Time) -> bool {
        let mut lines = self.0.borrow_mut();
        let is_news = lines
            .get(kind)
            .is_none_or(|(at, last)| now - *at >= QUIET_FOR || lasted >= *last * 3 / 2);
        if is_news {
            lines.insert(kind.into(), (now, lasted));
        }
        is_news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kind_shows_nothing_of_a_request_but_its_name() {
        let mut kind = FirstWord::default();
        assert!(write!(kind, "{:?}", Some("secret")).is_err());
        assert_eq!(kind.0, "Some");
    }

    #[test]
    fn a_stream_of_like_waits_gets_few_lines_and_hides_no_longer_one() {
        let (waits, second) = (SlowWaits::default(), Duration::from_secs(1));
        let is_news =
            |kind, lasted, at| waits.is_news(kind, second * lasted, Time(0) + second * at);
        assert!(is_news("Stat", 1, 0) && !is_news("Stat", 1, 1) && is_news("Open", 1, 1));
        assert!(is_news("Stat", 2, 2) && !is_news("Stat", 2, 6) && is_news("Stat", 1, 7));
    }
}
