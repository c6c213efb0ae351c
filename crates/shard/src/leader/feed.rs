//! Serves the [feed](baton_wire::feed) to its readers, and keeps it within its bound.

use std::{rc::Rc, time::Duration};

use baton_host::Time;
use baton_wire::{
    feed::{ANSWER_WITHIN, Batch, BeyondEnd, Event, Filter, Gap, Position, ReadFeed, WAIT},
    recovery::INDEX_LEAP,
    shard::Refusal,
};
use futures::{StreamExt, stream};

use super::{Leader, paths::Sight};
use crate::state::{Command, feed::Nanos};

/// The most that a shard's feed takes. A node has about five replicas, so theirs take at most a hundredth of its disk.
const BYTES_MAX: u64 = 64 << 20;
const BYTES_MIN: u64 = 64 << 10;
const DISK_SHARE: u64 = 500;
/// While the shard refuses to grow, the feed is this many times smaller.
const CRAMPED_SHARE: u64 = 4;
const TRIM_PAGES: usize = 256;

/// Readers that wait are answered at multiples of this on the wall clock. So they share the search for paths,
/// and each hears from all shards at about the same moment, which lets it put their events in order.
const ROUND: Duration = Duration::from_millis(50);
/// These bound how long one request holds up the shard, and the size of its answer.
const READ_PAGES: usize = 32;
const ANSWER_BYTES: usize = 256 << 10;
const PATHS_AT_ONCE: usize = 64;

impl Leader {
    pub async fn read_feed(
        self: Rc<Self>,
        ReadFeed { after, filter, waits, .. }: ReadFeed,
    ) -> Result<Result<Batch, BeyondEnd>, Refusal> {
        let (host, end) = (self.host(), || Position::end_of(self.group.applied()));
        let asked_at = host.now();
        if !waits || after.is_none_or(|after| after > end()) {
            host.timeout(WAIT, self.confirm()).await.map_err(|_| Refusal::Unavailable)??;
        }
        let mut batch = Batch { through: after.unwrap_or(end()), ..Batch::default() };
        if batch.through > end() {
            return Ok(Err(BeyondEnd));
        }
        while after.is_some() {
            let mut round_end = None;
            if waits {
                let has_news = || end() > batch.through || self.check().is_err();
                let left = asked_at + WAIT - host.now();
                if host.timeout(left, self.has_applied.until(has_news)).await.is_err() {
                    break;
                }
                round_end = Some(self.await_round().await);
            }
            self.check()?;
            self.fill(&mut batch, &filter, asked_at, round_end).await?;
            let has_news = !batch.events.is_empty() || !batch.gaps.is_empty() || batch.has_more;
            if !waits || has_news || host.now() >= asked_at + WAIT {
                break;
            }
        }
        self.check()?;
        batch.last_shard = self.map.get().shards.keys().next_back().copied().unwrap_or_default();
        Ok(Ok(batch))
    }

    async fn await_round(&self) -> Nanos {
        let (Nanos(now), round) = (self.host().wall_clock().into(), ROUND.as_nanos() as u64);
        let left = round - now % round;
        self.host().sleep(Duration::from_nanos(left)).await;
        Nanos(now.saturating_add(left))
    }

    /// Takes the batch as far as one request may.
    async fn fill(
        self: &Rc<Self>,
        batch: &mut Batch,
        filter: &Filter,
        asked_at: Time,
        round_end: Option<Nanos>,
    ) -> Result<(), Refusal> {
        let (records, after, host) = (self.records(), batch.through, self.host());
        let not_before = filter.not_before.map(Nanos::from).unwrap_or_default();
        let dropped = records.feed_head().dropped.filter(|(last, _)| *last > after);
        let missed = dropped.filter(|(_, time)| *time >= not_before);
        batch.gaps.extend(missed.map(|(_, time)| Gap::Dropped(time.into())));
        let mut stretch = records.events_after(after, not_before, READ_PAGES);
        batch.has_more = stretch.goes_on_after.is_some();
        let mut through = stretch.goes_on_after.unwrap_or(Position::end_of(self.group.applied()));
        // What caused a later event may have missed this round on another shard.
        let now = Nanos::from(host.wall_clock());
        let is_later = |time| round_end.is_some_and(|end| (end..=now).contains(&time));
        if let Some(first) = stretch.events.iter().position(|(_, time, _)| is_later(*time)) {
            through = Position(stretch.events[first].0.0 - 1);
            stretch.events.truncate(first);
        }

        let sights = stream::iter(stretch.events).map(async |(position, time, event)| {
            (position, time, self.sight_event(event, (position, time), filter, asked_at).await)
        });
        let (mut sights, mut bytes, mut unplaced) = (sights.buffered(PATHS_AT_ONCE), 0, None);
        let gathering = async {
            while let Some((position, time, sight)) = sights.next().await {
                match sight.ok().filter(|_| bytes < ANSWER_BYTES)? {
                    Sight::Shown(event) => {
                        bytes += size_of_paths(&event);
                        batch.events.push((position, event));
                    }
                    Sight::Unplaced => unplaced = Some(Gap::Unplaced(time.into())),
                    Sight::Unwanted => {}
                }
                batch.through = position;
            }
            Some(())
        };
        match host.timeout(asked_at + ANSWER_WITHIN - host.now(), gathering).await {
            Ok(Some(())) => batch.through = through,
            _ if batch.through == after => return Err(Refusal::Unavailable),
            _ => batch.has_more = true,
        }
        batch.gaps.extend(unplaced);
        // A refounding makes the indexes leap. That is no news if it came before all that is wanted or kept.
        let first = stretch.too_old.or(dropped.map(|(last, _)| last)).unwrap_or(after);
        if batch.through.index() / INDEX_LEAP > first.index() / INDEX_LEAP {
            batch.gaps.push(Gap::Recovered);
        }
        Ok(())
    }

    pub(super) async fn trim_feed(self: Rc<Self>) -> Result<(), Refusal> {
        loop {
            self.tick().await;
            self.paths.tidy(self.host().now());
            let bound = self.feed_bound();
            if self.records().feed_exceeds(bound) {
                // With some to spare, so that few entries are needed.
                let bytes = bound - bound / 16;
                while self.records().feed_exceeds(bytes) {
                    let pages = self.fitness.room.batch(self.shard, TRIM_PAGES);
                    self.propose(Command::TrimFeed { bytes, pages }).await?;
                }
            }
        }
    }

    fn feed_bound(&self) -> u64 {
        let map = self.map.get();
        let members = map.shards.get(&self.shard).into_iter().flat_map(|info| &info.seats.members);
        let disks = members.filter_map(|member| Some(map.nodes.get(&member.node)?.capacity));
        let share = disks.filter(|capacity| *capacity > 0).min().unwrap_or(u64::MAX) / DISK_SHARE;
        let bound = share.clamp(BYTES_MIN, BYTES_MAX);
        if self.fitness.room.may_grow(self.shard) { bound } else { bound / CRAMPED_SHARE }
    }
}

fn size_of_paths(event: &Event) -> usize {
    event.path.iter().chain(event.other.iter().flatten()).map(|name| name.0.len() + 1).sum()
}
