//! Where messages go, and what a panic does.

mod outlet;
mod throttle;

use std::{
    backtrace::Backtrace,
    io::{IsTerminal, Write, stderr},
};

use tracing_subscriber::{EnvFilter, layer::SubscriberExt, util::SubscriberInitExt};

use self::outlet::Outlet;

/// `EX_SOFTWARE`.
const PANICKED: i32 = 70;
/// What a shell reports for a death by `SIGPIPE`.
const UNREAD: i32 = 141;

/// Logs to standard error, at the level in `BATON_LOG` or else at this one.
pub fn start(default_level: &str) {
    let filter = EnvFilter::try_from_env("BATON_LOG").unwrap_or_else(|_| default_level.into());
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| Outlet);
    // Such errors are reported with `eprintln!`, which panics if standard error cannot be written.
    let subscriber = subscriber.log_internal_errors(false);
    let subscriber = subscriber.with_ansi(stderr().is_terminal()).finish();
    // A second call changes nothing.
    let _ = subscriber.with(throttle::Throttle::default()).try_init();
}

/// The same for a process that must go on whatever becomes of its log.
pub fn start_for_daemon() {
    Outlet::detach();
    start("info");
}

/// `println!` panics when its reader has gone, as in `baton status | head`. Leaving that to
/// `SIGPIPE` instead would let any peer that hangs up end the process.
pub fn end_quietly_when_unread() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let message = panic.payload_as_str().unwrap_or_default();
        if message.starts_with("failed printing to stdout: Broken pipe") {
            std::process::exit(UNREAD);
        }
        report(panic);
    }));
}

/// A role that has panicked has broken an invariant, and half a node is worse than none: the
/// cluster knows how to carry on without a dead one.
pub fn end_process_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        if baton_host::is_panic_contained() {
            return;
        }
        let thread = std::thread::current();
        let report = format!(
            "baton: stopping this node, because its {} thread {panic}\n\
             This is a bug; please report it. Nothing acknowledged is lost, and it is safe to \
             start the node again.\n{}\n",
            thread.name().unwrap_or("unnamed"),
            Backtrace::force_capture(),
        );
        let _ = Outlet.write_all(report.as_bytes());
        std::process::exit(PANICKED);
    }));
}
