//! Measuring how promptly this mount's thread is run, for the council to compare with the others.

use std::{collections::VecDeque, time::Duration};

use baton_wire::{
    Level,
    council::{Lag, Renew},
    timing::LEASE,
};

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
const SLACK_FACTOR: u32 = 4;
/// A leader that is dead must still be given up in time to find the next.
const SLACK_MAX: Duration = Duration::from_secs(LEASE.as_secs() / 4);

fn is_busy(took: Duration, used: Duration) -> bool {
    used * BUSY_SHARE > took
}

impl Client {
    pub(crate) async fn measure_lag(self) {
        let host = &self.0.host;
        let mut samples = VecDeque::from([(host.now(), Lag::default()); SAMPLES_MIN]);
        for pause in PAUSES.map(Duration::from_millis).into_iter().cycle() {
            let (began, used) = (host.now(), host.cpu_time());
            host.sleep(pause).await;
            let (took, used) = (host.now() - began, host.cpu_time().saturating_sub(used));
            let is_busy = is_busy(took, used);
            samples.push_back((host.now(), Lag { usual: took.saturating_sub(pause), is_busy }));
            while samples.len() > SAMPLES_MIN && host.now() - samples[0].0 > SPAN {
                samples.pop_front();
            }
            let mut delays = Vec::from_iter(samples.iter().map(|(_, it)| it.usual));
            let usual = *delays.select_nth_unstable((samples.len() - 1) / 2).1;
            let is_busy = samples.iter().filter(|(_, it)| it.is_busy).count() > samples.len() / 2;
            self.0.lag.set(Lag { usual, is_busy });
            self.0.map.council().set_slack(self.slack());
        }
    }

    /// How much longer to wait for an answer. Both it and the request wait their turn on this thread.
    pub(crate) fn slack(&self) -> Duration {
        let usual = self.0.lag.get().usual;
        if usual >= STARVED_FROM { SLACK_MAX.min(usual * SLACK_FACTOR) } else { Duration::ZERO }
    }

    /// Keeps the session, though not the window, if the next renewal has to wait long for its turn.
    pub(crate) fn renew_while_late(&self, renew: Renew) {
        let is_reported = self.0.host.level().get() >= Level(9);
        self.0.map.council().keep_alive(move |took, used| {
            let lag = Lag { usual: took, is_busy: is_busy(took, used) };
            Renew {
                lag: if is_reported && took > renew.lag.usual { lag } else { renew.lag },
                ..renew.clone()
            }
        });
    }

    /// Whether this mount is so short of CPU that a delay is likely to be its own.
    pub fn is_starved(&self) -> bool {
        // The mark outlasts the starvation, and only the council can take it away.
        let is_set_aside = self.0.map.get().is_slow(self.0.host.node()) && !self.0.map.is_cut_off();
        is_set_aside || self.0.lag.get().usual >= STARVED_FROM
    }

    pub(crate) fn lag(&self) -> Lag {
        if self.0.host.level().get() >= Level(9) { self.0.lag.get() } else { Lag::default() }
    }
}
