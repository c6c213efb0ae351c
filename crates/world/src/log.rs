//! Stamps log lines with the virtual time, and with the node and role that is running.

use std::{cell::Cell, fmt};

use baton_wire::{Address, Level};
use tracing_subscriber::{
    EnvFilter,
    filter::dynamic_filter_fn,
    fmt::{format::Writer, layer, time::FormatTime},
    prelude::*,
};

/// Who is running.
#[derive(Clone, Copy)]
pub(crate) enum Speaker {
    Test,
    /// With its release.
    Role(Address, Level),
    /// A process that is being torn down. A real one would have no last words.
    Dead,
}

thread_local! {
    static STAMP: Cell<(u64, Speaker)> = const { Cell::new((0, Speaker::Test)) };
}

/// Returns the previous speaker.
pub(crate) fn stamp(now: u64, speaker: Speaker) -> Speaker {
    STAMP.replace((now, speaker)).1
}

/// Prints the logs that pass a filter such as `info,baton_shard=debug`. Only the first call in a
/// process has an effect.
pub fn show_logs(filter: &str) {
    let alive = dynamic_filter_fn(|_, _| !matches!(STAMP.get().1, Speaker::Dead));
    let lines = layer().with_timer(VirtualTime).with_ansi(false).with_test_writer();
    let subscriber = tracing_subscriber::registry().with(EnvFilter::new(filter));
    let _ = subscriber.with(lines.with_filter(alive)).try_init();
}

struct VirtualTime;

impl FormatTime for VirtualTime {
    fn format_time(&self, line: &mut Writer<'_>) -> fmt::Result {
        let (now, speaker) = STAMP.get();
        let who = match speaker {
            Speaker::Role(Address { node, role }, _) => format!("{node}/{role:?}"),
            Speaker::Test | Speaker::Dead => "-".into(),
        };
        write!(line, "{:11.6} {who:10}", now as f64 / 1e9)
    }
}
