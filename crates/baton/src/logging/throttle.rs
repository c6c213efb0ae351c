//! Keeps any one kind of warning from filling the log.
//!
//! A peer can provoke a warning with every packet, and a program with every call. Left alone they
//! would fill a disk, or make the system's journal drop all of our lines alike.

use std::{
    collections::HashMap,
    io::{Write, stderr},
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

use tracing::{Event, Level, Subscriber, callsite::Identifier};
use tracing_subscriber::{Layer, layer::Context};

/// Each place in the code gets this many lines in a period.
const LINES_MAX: u64 = 50;
const PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Throttle(Mutex<HashMap<Identifier, Period>>);

struct Period {
    began: Instant,
    lines: u64,
}

impl Period {
    /// The new line's number in its period, from 1.
    fn count(&mut self, now: Instant) -> u64 {
        if now - self.began >= PERIOD {
            *self = Self { began: now, lines: 0 };
        }
        self.lines += 1;
        self.lines
    }
}

impl<S: Subscriber> Layer<S> for Throttle {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let about = event.metadata();
        if *about.level() > Level::WARN {
            return true;
        }
        let (now, mut periods) =
            (Instant::now(), self.0.lock().unwrap_or_else(PoisonError::into_inner));
        let line =
            periods.entry(about.callsite()).or_insert(Period { began: now, lines: 0 }).count(now);
        drop(periods);
        if line == LINES_MAX + 1 {
            let (place, seconds) = (about.target(), PERIOD.as_secs());
            let _ = writeln!(
                stderr(),
                "{place} repeats itself; leaving that line out for up to {seconds} s"
            );
        }
        line <= LINES_MAX
    }
}
