//! Measuring how promptly this mount's thread is run, for the council to compare with the others.

use std::{collections::VecDeque, time::Duration};

use baton_wire::{Level, council::Lag};

use crate::Client;

/// The pauses between samples, in milliseconds. A thread under a CPU quota wakes as that is refilled, so one length
/// could end at a later refill every time. With the usual periods, each of these ends well before one.
const PAUSES: [u64; 4] = [117, 165, 121, 169];
/// The median of the samples of about this long counts...
const SPAN: Duration = Duration::from_millis(1200);
/// ...and of this many at least, so that a pause, however long, is outvoted.
const SAMPLES_MIN: usize = 3;
/// A thread that gets one part in this many of a CPU is busy, and not starved.
const BUSY_SHARE: u32 = 20;
/// A thread that is usually this late misses other roles' timeouts, whether or not it has been set aside.
const STARVED_FROM: Duration = Duration::from_millis(100);

impl Client {
    pub(crate) async fn measure_lag(self) {
        let host = &self.0.host;
        let mut samples = VecDeque::from([(host.now(), Lag::default()); SAMPLES_MIN]);
        for pause in PAUSES.map(Duration::from_millis).into_iter().cycle() {
            let (began, used) = (host.now(), host.cpu_time());
            host.sleep(pause).await;
            let (took, used) = (host.now() - began, host.cpu_time().saturating_sub(used));
            let is_busy = used * BUSY_SHARE > took;
            samples.push_back((host.now(), Lag { usual: took.saturating_sub(pause), is_busy }));
            while samples.len() > SAMPLES_MIN && host.now() - samples[0].0 > SPAN {
                samples.pop_front();
            }
            let mut delays = Vec::from_iter(samples.iter().map(|(_, it)| it.usual));
            let usual = *delays.select_nth_unstable((samples.len() - 1) / 2).1;
            let is_busy = samples.iter().filter(|(_, it)| it.is_busy).count() > samples.len() / 2;
            self.0.lag.set(Lag { usual, is_busy });
        }
    }

    /// Whether this mount is so short of CPU that a delay is likely to be its own.
    pub(crate) fn is_starved(&self) -> bool {
        self.0.lag.get().usual >= STARVED_FROM || self.0.map.get().is_slow(self.0.host.node())
    }

    pub(crate) fn lag(&self) -> Lag {
        if self.0.host.level().get() >= Level(9) { self.0.lag.get() } else { Lag::default() }
    }
}
