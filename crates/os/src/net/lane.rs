//! Lends a connection to a worker thread for as long as it has bulk to move.
//!
//! A worker never waits for a socket. It polls with the pump's waker, so when the socket has no more
//! to give or take it simply leaves, and the role's thread is woken when that changes. So a stalled
//! peer holds no thread, and an idle connection needs none (journal/decisions/speed/data-lanes.md).

use std::{
    io, mem,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Context, Waker},
};

use super::stream::{Progress, Stream};
use crate::pool::Pool;

/// A worker gives a connection back after this many turns. That lets others have the thread, and
/// bounds what is received for a role that is not listening.
const TURNS_MAX: usize = 16;

pub(super) struct Lane {
    stream: Mutex<Stream>,
    report: Mutex<Report>,
}

#[derive(Default)]
pub(super) struct Report {
    /// A worker has the stream, and will take at least one more turn.
    pub is_lent: bool,
    pub progress: Progress,
    pub error: Option<io::Error>,
    /// The pump has been woken since the worker's turn began, perhaps for what that turn missed.
    was_polled: bool,
    is_recalled: bool,
}

impl Lane {
    pub(super) fn new(stream: Stream) -> Arc<Self> {
        Arc::new(Self { stream: Mutex::new(stream), report: Mutex::default() })
    }

    /// The pump may use it only while it is not lent.
    pub(super) fn stream(&self) -> MutexGuard<'_, Stream> {
        self.stream.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn try_stream(&self) -> Option<MutexGuard<'_, Stream>> {
        self.stream.try_lock().ok()
    }

    pub(super) fn take_report(&self) -> Report {
        let mut report = self.report();
        let next = Report { is_lent: report.is_lent, was_polled: true, ..Report::default() };
        mem::replace(&mut report, next)
    }

    pub(super) fn lend(self: &Arc<Self>, workers: &Arc<Pool>, pump: Waker) {
        self.report().is_lent = true;
        let lane = self.clone();
        workers.run(Box::new(move || lane.work(&pump)));
    }

    /// True if the stream is back. If not, the pump is woken when it is.
    pub(super) fn recall(&self) -> bool {
        let mut report = self.report();
        report.is_recalled = true;
        !report.is_lent
    }

    fn work(&self, pump: &Waker) {
        for turns_left in (0..TURNS_MAX).rev() {
            self.report().was_polled = false;
            let mut stream = self.stream();
            let outcome = take_turn(&mut stream, &mut Context::from_waker(pump));
            let progress = mem::take(&mut stream.progress);
            drop(stream);

            let mut report = self.report();
            let is_done = matches!(outcome, Ok(false)) && !report.was_polled;
            let is_cut_short =
                report.is_recalled || outcome.is_err() || !is_done && turns_left == 0;
            let must_wake = is_cut_short || progress.is_urgent();
            report.progress.add(progress);
            report.error = outcome.err();
            report.is_lent = !is_done && !is_cut_short;
            drop(report);
            if must_wake {
                pump.wake_by_ref();
            }
            if is_done || is_cut_short {
                return;
            }
        }
    }

    fn report(&self) -> MutexGuard<'_, Report> {
        self.report.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Says whether the turn was used up in either direction.
fn take_turn(stream: &mut Stream, context: &mut Context<'_>) -> io::Result<bool> {
    Ok(stream.poll_send(context)?.is_ready() | stream.poll_receive(context)?.is_ready())
}
