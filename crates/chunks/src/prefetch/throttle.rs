//! How fast prefetch may go: a token bucket for its cost, and a window that closes when fetches queue.

use std::time::Duration;

use baton_host::Time;

/// The bucket holds this long a share of the budget. So a new working set can come all at once, if there
/// is [credit](super::credit) for it.
const BURST: Duration = Duration::from_secs(512);
/// The most that is fetched at a time, and the least that a piece counts as.
pub const PIECE: usize = 256 << 10;
const PIECE_MIN: usize = 64 << 10;
/// The most whole pieces in flight.
const WINDOW_MAX: f32 = 8.0;
/// Beside a reader's fetch, whose answer would wait while those before it are decrypted and verified.
const WINDOW_BESIDE_READER: f32 = 2.0;
/// A fetch has queued if it takes this much longer than two round trips.
const QUEUEING: Duration = Duration::from_millis(2);
/// The window closes once so many in a row have. A queue on our way delays every fetch, as LEDBAT's filter assumes.
/// One that is late alone has met a distant or busy store, and among hundreds there always are some.
const LATE_IN_A_ROW: u32 = 3;
/// A new connection takes so many round trips more: two for its handshakes, and five for a piece in TCP's slow start.
/// Among hundreds of stores most are new at a job's start, and that must not pass for a queue.
const COLD_ROUND_TRIPS: u32 = 7;
/// If even one piece at a time queues, prefetch rests this many times as long as it was late.
const REST_FACTOR: u32 = 4;
const REST_MAX: Duration = Duration::from_secs(1);
/// After a fetch has queued, no piece goes beside a reader's for this long: that would queue behind it.
const CROWDED_FOR: Duration = Duration::from_secs(1);
/// The round trip is the least lower quartile of so many fetches in a row. The quickest of all may be from a store on
/// this machine or in its rack, beside which every other would seem to queue.
const BATCH: usize = 16;
/// After this long it is forgotten, in case the network has changed.
const ROUND_TRIP_FOR: Duration = Duration::from_secs(600);

pub struct Throttle {
    bytes_per_second: u64,
    bucket_full_at: Time,
    window: f32,
    in_flight: usize,
    late_in_a_row: u32,
    /// The pieces that were in flight then have been answered for already.
    halved_at: Time,
    rests_until: Time,
    crowded_until: Time,
    round_trip: Option<(Duration, Time)>,
    /// What the fetches of this batch took, quickest first.
    batch: Vec<Duration>,
}

impl Throttle {
    pub fn new(bytes_per_second: u64) -> Self {
        let (bucket_full_at, in_flight, halved_at, rests_until, round_trip) = Default::default();
        let window = 2.0;
        Self {
            bytes_per_second,
            bucket_full_at,
            window,
            in_flight,
            late_in_a_row: 0,
            halved_at,
            rests_until,
            crowded_until: Time::default(),
            round_trip,
            batch: Vec::new(),
        }
    }

    /// What a fetch from another node takes when nothing is in its way.
    pub fn round_trip(&self) -> Duration {
        self.round_trip.map_or_else(|| self.lower_quartile(), |(took, _)| took)
    }

    fn lower_quartile(&self) -> Duration {
        self.batch.get(self.batch.len().saturating_sub(1) / 4).copied().unwrap_or_default()
    }

    /// The most that can be fetched at once.
    pub fn burst_bytes(&self) -> u64 {
        self.bytes_per_second.saturating_mul(BURST.as_secs())
    }

    /// When the next piece may start, or `None` if one must end first.
    pub fn opens_at(&self) -> Option<Time> {
        self.opens_within(self.window)
    }

    /// The same while a reader waits for a fetch.
    pub fn opens_beside_reader_at(&self) -> Option<Time> {
        Some(self.opens_within(self.window.min(WINDOW_BESIDE_READER))?.max(self.crowded_until))
    }

    fn opens_within(&self, window: f32) -> Option<Time> {
        (self.in_flight + PIECE <= (window * PIECE as f32) as usize)
            .then(|| self.rests_until.max(self.bucket_full_at - BURST))
    }

    pub fn begin(&mut self, bytes: usize, now: Time) {
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        self.bucket_full_at = self.bucket_full_at.max(now) + cost;
        self.in_flight += bytes.clamp(PIECE_MIN, PIECE);
    }

    pub fn end(&mut self, bytes: usize) {
        self.in_flight -= bytes.clamp(PIECE_MIN, PIECE);
    }

    /// A fetch from another node, a reader's or our own, has just ended. Unless it `was_warm`, it may have needed a new connection.
    pub fn measured(&mut self, asked: Time, now: Time, was_warm: bool) {
        let took = now - asked;
        self.batch.insert(self.batch.partition_point(|other| *other < took), took);
        if self.batch.len() == BATCH {
            let new = self.lower_quartile();
            if self.round_trip.is_none_or(|(least, at)| new < least || now - at > ROUND_TRIP_FOR) {
                self.round_trip = Some((new, now));
            }
            self.batch.clear();
        }
        let round_trips = if was_warm { 2 } else { 2 + COLD_ROUND_TRIPS };
        let late = took.saturating_sub(self.round_trip() * round_trips + QUEUEING);
        if late.is_zero() {
            self.late_in_a_row = 0;
            self.window = WINDOW_MAX.min(self.window + 1.0 / self.window);
            return;
        }
        self.crowded_until = now + CROWDED_FOR;
        self.late_in_a_row = self.late_in_a_row.saturating_add(1);
        if self.late_in_a_row >= LATE_IN_A_ROW && asked >= self.halved_at {
            if self.window <= 1.0 {
                self.rests_until = now + REST_MAX.min(late * REST_FACTOR);
            }
            (self.window, self.halved_at) = ((self.window / 2.0).max(1.0), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_connections_round_trips_are_no_queue_but_it_can_meet_one() {
        for (round_trips, was_warm, has_queued) in
            [(8, false, false), (8, true, true), (12, false, true)]
        {
            let (mut throttle, round_trip) = (Throttle::new(1 << 20), Duration::from_millis(3));
            throttle.measured(Time(0), Time(0) + round_trip, true);
            for fetches in 1..=LATE_IN_A_ROW {
                throttle.measured(Time(0), Time(0) + round_trip * round_trips, was_warm);
                assert_eq!(
                    (throttle.window < 2.0, throttle.crowded_until > Time(0)),
                    (has_queued && fetches == LATE_IN_A_ROW, has_queued)
                );
            }
        }
    }
}
